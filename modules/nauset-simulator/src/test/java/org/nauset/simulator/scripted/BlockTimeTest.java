package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.simulator.crypto.ClusterKeys;

/** Wrong clocks and stalls. */
class BlockTimeTest {
    private static final long YEAR_MILLIS = 365L * 86_400_000;

    private static final String LARGE_PAYLOAD = "x".repeat(30_000);

    /** The true times, by sequence number. */
    private final List<Long> submissionMillis = new ArrayList<>();

    private ScriptedCluster cluster = new ScriptedCluster(_ -> {});

    @Test
    void clocksThatJumpAheadInTurnLeaveBlockTimeCorrect() {
        for (int index = 0; index < 3; index++) {
            cluster.getValidator(index).setWallOffsetMillis(YEAR_MILLIS);
            cluster.runFor(2000);
            cluster.getValidator(index).setWallOffsetMillis(0);
        }

        long submittedMillis = submitInstruction();

        assertThat(waitForReceiptMillis()).isBetween(submittedMillis - 100, getTrueMillis());
    }

    @Test
    void instructionSubmittedDuringAStallIsNotDatedBeforeItExisted() {
        cluster.pauseRounds();
        cluster.runFor(5000);

        long submittedMillis = submitToEveryValidator();
        cluster.resumeRounds();

        assertThat(waitForReceiptMillis()).isBetween(submittedMillis, getTrueMillis());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void repeatedStallsMisdateNoInstruction(int roundsBetweenStalls) {
        long round = cluster.pauseRounds();
        for (int stallIndex = 1; stallIndex <= 10; stallIndex++) {
            cluster.runFor(4000);
            submitToEveryValidator();
            cluster.limitRounds(round + (long) stallIndex * roundsBetweenStalls);
        }
        assertThat(cluster.getStatus(0).nextPosition())
                .as("entries between the stalls")
                .isPositive();
        cluster.resumeRounds();

        assertAllReceiptsAreTimely();
    }

    @Test
    void timeAdvancesAtOnceAfterAStallAlthoughItsBacklogFillsEveryUnit() {
        int envelopeBytes = UnitPayload.getFramedBytes(cluster.signInstructions(0, LARGE_PAYLOAD));
        cluster = new ScriptedCluster(script -> {
            script.maxPayloadBytes = LARGE_PAYLOAD.length();
            script.maxUnitBytes = 3 * envelopeBytes;
        });
        cluster.pauseRounds();
        for (int sequence = 0; sequence < 4 * 3 * 8; sequence++) {
            cluster.submitEnvelope(sequence % 4, cluster.signInstructions(sequence, LARGE_PAYLOAD));
        }
        cluster.runFor(30_000);
        long resumedMillis = getTrueMillis();
        long height = cluster.getStatus(0).lastSignedRound() + 3;

        cluster.resumeRounds();

        cluster.waitForHeight(height);
        assertThat(cluster.readBlocks(0, height).getLast().getHeader().timestampMillis())
                .isGreaterThanOrEqualTo(resumedMillis);
    }

    @Test
    void firstReceiptAfterALongOutageHasTheCurrentTime() {
        cluster.waitForHeight(10);
        List<Integer> indexes = cluster.listRunningIndexes();
        indexes.forEach(cluster::stopValidator);
        indexes.forEach(index -> cluster.getValidator(index).setWallOffsetMillis(YEAR_MILLIS));
        indexes.forEach(cluster::startValidator);
        cluster.waitUntilAll("the restart", status -> status.phase() == CoreStatus.Phase.ACTIVE);

        long submittedMillis = submitToEveryValidator();

        assertThat(waitForReceiptMillis() - YEAR_MILLIS).isBetween(submittedMillis - 100, getTrueMillis());
    }

    @Test
    void instructionIsOrderedWhenAllClocksDisagree() {
        cluster.listRunningIndexes()
                .forEach(index -> cluster.getValidator(index).setWallOffsetMillis((2 - index) * YEAR_MILLIS));

        submitInstruction();

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(10)))
                .hasSize(1);
    }

    @Test
    void instructionIsOrderedWhileItsValidatorsClockAlternates() {
        cluster.waitForHeight(10);
        cluster.getValidator(0).setWallOffsetMillis(YEAR_MILLIS);
        submitInstruction();

        for (int unitIndex = 0; unitIndex < 10; unitIndex++) {
            long round = cluster.getStatus(0).lastSignedRound();
            cluster.waitUntil("the next unit", () -> cluster.getStatus(0).lastSignedRound() > round);
            cluster.getValidator(0).setWallOffsetMillis(unitIndex % 2 == 0 ? 0 : YEAR_MILLIS);
        }

        assertThat(cluster.getStatus(0).nextPosition()).isOne();
    }

    /** Block time is the third highest timestamp, which is the slow validator's. */
    @ParameterizedTest
    @CsvSource({"1500, 0", "2800, 0", "2000, 5000"})
    void slowValidatorAndWrongClockMisdateNoInstruction(long delayMillis, long stallMillis) {
        submitBesideASlowValidator(delayMillis, stallMillis);

        assertAllReceiptsAreTimely();
    }

    /** The f highest indexes have wrong clocks, and the f below them are disconnected, as after a transport timeout. */
    @ParameterizedTest
    @CsvSource({"4, 1000", "4, 20000", "7, 1000", "7, 20000"})
    void disconnectedValidatorsAndWrongClocksMisdateNoInstruction(int validatorCount, long outageMillis) {
        startCluster(validatorCount);
        int faultBound = (validatorCount - 1) / 3;
        for (int index = validatorCount - faultBound; index < validatorCount; index++) {
            cluster.getValidator(index).setWallOffsetMillis(-YEAR_MILLIS);
            cluster.stopValidator(index - faultBound);
        }
        cluster.runFor(outageMillis);

        for (int index = 0; index < 20; index++) {
            cluster.runFor(300);
            submitToValidator(index % 2 == 0 ? 0 : validatorCount - 1);
        }
        cluster.runFor(2000);

        assertAllReceiptsAreTimely();
    }

    /** A host that is short of CPU: its units are late, and then absent for longer than any envelope waits. */
    @Test
    void slowValidatorThatFreezesAndWrongClockMisdateNoInstruction() {
        startCluster(4);
        submitBesideASlowValidator(2000, 0);

        cluster.getValidator(2).changePauseCount(1);
        for (int index = 0; index < 40; index++) {
            cluster.runFor(250);
            submitToValidator(index % 2 == 0 ? 0 : 3);
        }
        cluster.getValidator(2).changePauseCount(-1);
        cluster.runFor(4000);

        assertAllReceiptsAreTimely();
    }

    @Test
    void passedDeadlineExpiresBesideAStoppedValidatorAndAWrongClock() {
        startCluster(4);
        cluster.getValidator(3).setWallOffsetMillis(-YEAR_MILLIS);
        cluster.stopValidator(2);
        cluster.runFor(10_000);

        submitWithDeadline(0, getTrueMillis() - 2000);

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(20)))
                .singleElement()
                .matches(Entry::isExpiry);
    }

    @Test
    void correctedJumpOfAMajorityExpiresNoFutureDeadline() {
        startCluster(4);
        List.of(0, 1, 2).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(YEAR_MILLIS));
        cluster.runFor(2000);
        List.of(0, 1, 2).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(0));
        cluster.runFor(20_000);

        submitWithDeadline(0, getTrueMillis() + 60_000);

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(20)))
                .extracting(Entry::isExpiry)
                .as("isExpiry")
                .containsExactly(false);
    }

    @Test
    void stepOfAllClocksMovesBlockTimeAheadByAtMostAMinuteAndItsDuration() {
        startCluster(4);
        cluster.pauseRounds();
        cluster.runFor(30_000);
        setAllWallOffsets(YEAR_MILLIS);
        cluster.resumeRounds();
        cluster.runFor(5000);
        new ScriptedChanges(cluster).changeCommittee(proposal -> proposal);
        cluster.runFor(5000);

        submitInstruction();

        assertThat(waitForReceiptMillis() - getTrueMillis()).isBetween(60_000L, 80_000L);
    }

    @Test
    void correctedErrorsAtEarlierStartsDoNotRaiseTheLimitOfAStep() {
        startCluster(4);
        for (int index = 0; index < 3; index++) {
            cluster.stopValidator(index);
            cluster.getValidator(index).setWallOffsetMillis(YEAR_MILLIS);
            cluster.startValidator(index);
            cluster.runFor(2000);
            cluster.getValidator(index).setWallOffsetMillis(0);
            cluster.runFor(1000);
        }
        setAllWallOffsets(YEAR_MILLIS);
        cluster.runFor(2000);

        submitInstruction();

        assertThat(waitForReceiptMillis() - getTrueMillis()).isBetween(60_000L, 65_000L);
    }

    @Test
    void restartWhileBlockTimeIsAheadKeepsALimitOnTheNextStep() {
        startCluster(4);
        setAllWallOffsets(YEAR_MILLIS);
        cluster.runFor(30_000);
        setAllWallOffsets(0);
        restartAfterAnOutage(1000);
        setAllWallOffsets(YEAR_MILLIS);
        cluster.runFor(2000);

        submitInstruction();

        assertThat(waitForReceiptMillis() - getTrueMillis()).isBetween(60_000L, 150_000L);
    }

    /** To the validators, this is the correction of clocks that were behind since their start. */
    @Test
    void blockTimeReachesALastingStepOfAllClocks() {
        startCluster(4);
        setAllWallOffsets(70_000);
        cluster.runFor(11_000);

        long submittedMillis = submitInstruction();

        assertThat(waitForReceiptMillis() - 70_000).isBetween(submittedMillis - 1000, getTrueMillis());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void correctionOfClocksThatWereBehindBlockTimeMisdatesNoInstruction(boolean restartsValidators) {
        startCluster(4);
        setAllWallOffsets(-YEAR_MILLIS);
        if (restartsValidators) {
            restartAfterAnOutage(100_000);
        } else {
            cluster.runFor(1000);
            cluster.pauseRounds();
            cluster.runFor(100_000);
            cluster.resumeRounds();
            cluster.runFor(1000);
        }
        setAllWallOffsets(0);
        cluster.runFor(1000);

        submitToFirstAndLastValidator();

        assertAllReceiptsAreTimely();
    }

    @Test
    void longSuspendOfAllHostsMisdatesNoInstruction() {
        startCluster(4);

        suspendHosts(4, 600_000);
        submitToFirstAndLastValidator();

        assertAllReceiptsAreTimely();
    }

    /** Three of seven clocks are more than f, and no majority. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void minorityOfClocksThatAreAheadLeavesBlockTimeCorrect(boolean stopsCorrectClocks) {
        startCluster(7);
        if (stopsCorrectClocks) {
            List.of(1, 2).forEach(cluster::stopValidator);
        }
        List.of(4, 5, 6).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(YEAR_MILLIS));
        cluster.runFor(20_000);

        long submittedMillis = submitInstruction();
        cluster.runFor(3000);

        assertThat(waitForReceiptMillis()).isBetween(submittedMillis - 1000, getTrueMillis() + 1000);
    }

    /**
     * Of seven clocks, two stay ahead, like those of f liars. Validator 4 stops while its clock is ahead, and only then does the
     * clock of validator 3 jump, so that four clocks are never ahead at once.
     */
    @Test
    void clockOfAStoppedValidatorConfirmsNoLaterJump() {
        startCluster(7);
        List.of(4, 5, 6).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(YEAR_MILLIS));
        cluster.runFor(2000);
        cluster.stopValidator(4);
        cluster.getValidator(4).setWallOffsetMillis(0);
        cluster.runFor(20_000);
        cluster.getValidator(3).setWallOffsetMillis(YEAR_MILLIS);
        cluster.runFor(2000);
        List.of(3, 5, 6).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(0));

        long submittedMillis = submitInstruction();

        assertThat(waitForReceiptMillis()).isBetween(submittedMillis - 1000, getTrueMillis() + 1000);
    }

    @Test
    void pastJumpOfAMajorityLetsNoMinorityMoveBlockTimeAfterAStall() {
        startCluster(7);
        List.of(3, 4, 5, 6).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(10_000));
        cluster.runFor(2000);
        List.of(3, 4, 5, 6).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(0));
        cluster.runFor(15_000);
        List.of(4, 5, 6).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(YEAR_MILLIS));
        cluster.pauseRounds();
        cluster.runFor(8000);
        cluster.resumeRounds();

        long blockMillis =
                cluster.waitForIdenticalBlocks(12).getLast().getHeader().timestampMillis();

        assertThat(blockMillis).isLessThanOrEqualTo(getTrueMillis() + 1000);
    }

    @Test
    void epochThatStartsAheadOfAllClocksDelaysNoInstruction() {
        startCluster(4);
        cluster.listRunningIndexes()
                .forEach(index -> cluster.getValidator(index).setWallOffsetMillis(-YEAR_MILLIS));
        cluster.runFor(5000);
        cluster.restartAllValidators();
        cluster.runFor(5000);

        submitInstruction();
        cluster.runFor(500);

        assertThat(cluster.getStatus(0).nextPosition()).isOne();
    }

    /** To the other validators, this is a drift of both their wall clocks and their monotonic clocks. */
    @Test
    void timestampsFollowAMajorityOfClocksThatFallsBehind() {
        startCluster(7);
        cluster.runFor(10_000);
        List.of(0, 1, 2, 3).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(-5000));
        cluster.runFor(2000);

        long round = cluster.pauseRounds();

        assertThat(cluster.getHeaders(round).values())
                .hasSize(7)
                .allMatch(header -> header.timestampMillis() <= getTrueMillis() - 5000 + 1000);
    }

    @ParameterizedTest
    @ValueSource(longs = {3800, 4000, 4800, 10_000})
    void validatorWithADelayOfOverThreeSecondsMisdatesNoInstruction(long delayMillis) {
        startCluster(4);
        submitBesideASlowValidator(delayMillis, 0);

        assertAllReceiptsAreTimely();
    }

    /** The transport disconnects a frozen validator after 3 s. */
    @ParameterizedTest
    @ValueSource(longs = {2000, 2800})
    void slowValidatorThatDisconnectsAndWrongClockMisdateNoInstruction(long delayMillis) {
        startCluster(4);
        submitWhileASlowValidatorStops(delayMillis);

        assertAllReceiptsAreTimely();
    }

    @ParameterizedTest
    @ValueSource(longs = {2000, 2800})
    void outageBeforeASlowValidatorDisconnectsBesideAWrongClockMisdatesNoInstruction(long delayMillis) {
        startCluster(4);
        restartAfterAnOutageBesideASlowValidator(delayMillis);
        submitWhileASlowValidatorStops(delayMillis);

        assertAllReceiptsAreTimely();
    }

    @Test
    void outageBesideADelayOfOverFourSecondsAndAWrongClockMisdatesNoInstruction() {
        startCluster(4);
        restartAfterAnOutageBesideASlowValidator(4800);
        submitBesideASlowValidator(4800, 0);

        assertAllReceiptsAreTimely();
    }

    @Test
    void restartBesideAStoppedValidatorAndAWrongClockMisdatesNoInstruction() {
        submitAfterARestartBesideAStoppedValidator(0, -YEAR_MILLIS);

        assertAllReceiptsAreTimely();
    }

    @Test
    void outageBesideAStoppedValidatorAndAWrongClockMisdatesNoInstruction() {
        submitAfterARestartBesideAStoppedValidator(10_000, -YEAR_MILLIS);

        assertAllReceiptsAreTimely();
    }

    /** A clock that is less far behind than the outage is long may be correct (journal/bugs/outage-block-time.md). */
    @Test
    void outageWithoutAMajorityOfCorrectClocksDatesAnInstructionEarlyByAtMostTheOffset() {
        submitAfterARestartBesideAStoppedValidator(10_000, -5000);

        assertThat(waitForReceiptMillis()).isBetween(submissionMillis.getFirst() - 5000 - 1000, getTrueMillis());
        assertThat(cluster.waitForIdenticalBlocks(1))
                .extracting(block -> block.getHeader().timestampMillis())
                .isSorted();
    }

    /** Two clocks are ahead and one is correct, so no majority is wrong. */
    @ParameterizedTest
    @ValueSource(longs = {0, -900})
    void outageBesideAStoppedValidatorLetsNoMinorityMoveBlockTime(long skewMillis) {
        startBesideAStoppedValidator(skewMillis);
        List.of(0, 1).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(YEAR_MILLIS));
        cluster.runFor(5000);
        restartAfterAnOutage(0);
        restartAfterAnOutage(10_000);

        long submittedMillis = submitInstruction();

        assertThat(waitForReceiptMillis()).isBetween(submittedMillis - 1000, getTrueMillis() + 1000);
    }

    /** By the monotonic clock, the stopped validator's correct clock is then behind. */
    @Test
    void suspendBesideAStoppedValidatorLetsNoMinorityMoveBlockTime() {
        startCluster(4);
        List.of(0, 1).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(YEAR_MILLIS));
        cluster.runFor(4000);
        cluster.stopValidator(2);
        cluster.runFor(2000);
        suspendHosts(2, 3000);
        cluster.runFor(2000);

        long submittedMillis = submitInstruction();

        assertThat(waitForReceiptMillis()).isBetween(submittedMillis - 1000, getTrueMillis() + 1000);
    }

    /** Block time leads by 10 s, as it can after a drift too, so the correct clock is behind it. */
    @Test
    void smallLeadBesideAStoppedValidatorLetsNoMinorityMoveBlockTimeFurther() {
        startBesideAStoppedValidator(10_000);
        List.of(0, 1).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(YEAR_MILLIS));
        cluster.runFor(2000);
        cluster.getValidator(3).setWallOffsetMillis(0);
        cluster.runFor(2000);

        submitInstruction();

        assertThat(waitForReceiptMillis()).isLessThanOrEqualTo(getTrueMillis() + 11_000);
    }

    /** A full unit shows only its timestamp, which may still be that of before the outage. */
    @Test
    void unitsWithoutClockFramesLetNoMinorityMoveBlockTimeAfterAnOutage() {
        cluster = new ScriptedCluster(script -> script.maxUnitEnvelopes = 1);
        cluster.waitForHeight(10);
        cluster.stopValidator(2);
        List.of(0, 1).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(YEAR_MILLIS));
        cluster.runFor(2000);
        IntStream.range(0, 200).forEach(_ -> submitToValidator(3));
        for (int suspendIndex = 0; suspendIndex < 10; suspendIndex++) {
            cluster.runFor(330);
            suspendHosts(4, 10_000);
        }

        long blockMillis =
                cluster.waitForIdenticalBlocks(12).getLast().getHeader().timestampMillis();

        assertThat(blockMillis).isLessThanOrEqualTo(getTrueMillis() + 1000);
    }

    @Test
    void clockThatIsBehindConfirmsNoJumpWhileAllValidatorsAreConnected() {
        startCluster(4);
        cluster.getValidator(3).setWallOffsetMillis(-YEAR_MILLIS);
        List.of(0, 1).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(YEAR_MILLIS));
        cluster.runFor(5000);

        long submittedMillis = submitInstruction();

        assertThat(waitForReceiptMillis()).isBetween(submittedMillis - 1000, getTrueMillis() + 1000);
    }

    @Test
    void instructionIsOrderedWhileItsValidatorsClockKeepsJumpingAhead() {
        cluster.waitForHeight(10);
        cluster.getValidator(0).setWallOffsetMillis(YEAR_MILLIS);
        submitInstruction();

        for (int jumpCount = 2; jumpCount < 30; jumpCount++) {
            cluster.runFor(50);
            cluster.getValidator(0).setWallOffsetMillis(jumpCount * YEAR_MILLIS);
        }

        assertThat(cluster.getStatus(0).nextPosition()).isOne();
    }

    /** The monotonic clock of a suspended host stands still. Two of four such hosts stop the cluster. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void suspendedHostsMisdateNoInstruction(int hostCount) {
        startCluster(4);
        cluster.runFor(5000);

        suspendHosts(hostCount, 20_000);
        submitToFirstAndLastValidator();

        assertAllReceiptsAreTimely();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -YEAR_MILLIS})
    void suspendedHostsBesideAStoppedValidatorMisdateNoInstruction(long wallOffsetMillis) {
        startBesideAStoppedValidator(wallOffsetMillis);

        suspendHosts(2, 20_000);
        submitToFirstAndLastValidator();

        assertAllReceiptsAreTimely();
    }

    @Test
    void queuedInstructionWhoseDeadlinePassesOnASuspendedHostExpires() {
        startCluster(4);
        cluster.runFor(5000);
        cluster.pauseRounds();
        cluster.listRunningIndexes().forEach(index -> submitWithDeadline(index, getTrueMillis() + 4000));

        suspendHosts(4, 20_000);
        cluster.resumeRounds();

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(12)))
                .hasSize(4)
                .allMatch(Entry::isExpiry);
    }

    @ParameterizedTest
    @ValueSource(longs = {-5000, -YEAR_MILLIS})
    void correctedBackwardJumpBesideAStoppedValidatorAndAWrongClockLeavesNoLag(long wallOffsetMillis) {
        startCluster(4);
        List.of(0, 3).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(wallOffsetMillis));
        cluster.runFor(2000);
        cluster.stopValidator(2);
        cluster.runFor(10_000);

        cluster.getValidator(0).setWallOffsetMillis(0);
        submitToFirstAndLastValidator();

        assertAllReceiptsAreTimely();
    }

    /** With slow rounds, the last block's time is seconds old when the next epoch starts. */
    @ParameterizedTest
    @ValueSource(longs = {-3000, -YEAR_MILLIS})
    void epochChangesBesideAStoppedValidatorAndAWrongClockMisdateNoInstruction(long wallOffsetMillis) {
        startBesideAStoppedValidator(wallOffsetMillis);
        ScriptedChanges changes = new ScriptedChanges(cluster);

        for (int changeIndex = 0; changeIndex < 2; changeIndex++) {
            cluster.delayDeliveries(_ -> 400);
            changes.changeCommittee(proposal -> proposal.setAbsentMembers(List.of(2)));
            cluster.delayDeliveries(_ -> 0);
            changes.waitForVoters(0, 1, 3);
            submitToFirstAndLastValidator();
        }

        assertAllReceiptsAreTimely();
    }

    @ParameterizedTest
    @ValueSource(longs = {YEAR_MILLIS, -YEAR_MILLIS})
    void epochChangesBesideAMinorityOfWrongClocksLeaveBlockTimeCorrect(long wallOffsetMillis) {
        startCluster(7);
        List.of(4, 5, 6).forEach(index -> cluster.getValidator(index).setWallOffsetMillis(wallOffsetMillis));
        List<Long> leadsMillis = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage message) {
                leadsMillis.add(message.unit().getHeader().timestampMillis() - getTrueMillis());
            }
        });
        ScriptedChanges changes = new ScriptedChanges(cluster);
        for (int changeIndex = 0; changeIndex < 4; changeIndex++) {
            changes.changeCommittee(proposal -> proposal);
            changes.waitForVoters(0, 1, 2, 3, 4, 5, 6);
        }

        long submittedMillis = submitInstruction();
        cluster.runFor(3000);

        assertThat(waitForReceiptMillis()).isBetween(submittedMillis - 1000, getTrueMillis() + 1000);
        assertThat(Collections.max(leadsMillis)).isLessThanOrEqualTo(1000);
    }

    /** In the last two cases a lag lasts, and so would a wait for it. */
    @ParameterizedTest
    @CsvSource({"1800, " + -YEAR_MILLIS, "10000, " + -YEAR_MILLIS, "10000, -2800", "10000, -10000"})
    void outageBesideAStoppedValidatorAndAWrongClockDelaysNoInstruction(long outageMillis, long wallOffsetMillis) {
        submitAfterARestartBesideAStoppedValidator(outageMillis, wallOffsetMillis);

        submitInstruction();
        cluster.runFor(500);

        assertThat(cluster.getStatus(0).nextPosition()).isEqualTo(2);
    }

    /** The stopped validator's last unit reaches validator 0 only after the partition. */
    @ParameterizedTest
    @ValueSource(longs = {60, 2000})
    void lateUnitOfAStoppedValidatorAndAWrongClockMisdateNoInstruction(long stopMillis) {
        startCluster(4);
        cluster.getValidator(3).setWallOffsetMillis(-YEAR_MILLIS);
        cluster.runFor(3000);
        cluster.dropDeliveries(delivery -> delivery.sender() == 0 || delivery.recipient() == 0);
        cluster.runFor(stopMillis);
        cluster.stopValidator(2);
        cluster.runFor(18_000);
        cluster.dropDeliveries(_ -> false);

        for (int index = 0; index < 20; index++) {
            cluster.runFor(300);
            submitToValidator(index % 2);
        }
        cluster.runFor(4000);

        assertAllReceiptsAreTimely();
    }

    @Test
    void silentValidatorAndWrongClockDelayAnInstructionByUnderThreeSeconds() {
        cluster.getValidator(3).setWallOffsetMillis(-YEAR_MILLIS);
        cluster.stallOutput(2, 1);
        cluster.runFor(5000);

        submitInstruction();
        cluster.runFor(2700);

        assertThat(cluster.getStatus(0).nextPosition()).isOne();
    }

    @Test
    void timeAdvancesAfterAStallAlthoughOneEnvelopeFillsEachUnit() {
        cluster = new ScriptedCluster(script -> script.maxUnitEnvelopes = 1);
        cluster.pauseRounds();
        for (int index = 0; index < 3 * 100; index++) {
            submitToValidator(1 + index % 3);
        }
        cluster.runFor(600_000);

        long submittedMillis = submitInstruction();
        cluster.resumeRounds();

        assertThat(cluster.waitForIdenticalBlocks(12))
                .filteredOn(block -> block.entries().stream().anyMatch(entry -> entry.sequence() == 300))
                .singleElement()
                .matches(block -> block.getHeader().timestampMillis() >= submittedMillis - 1000);
    }

    @Test
    void queuedInstructionWhoseDeadlinePassesInAnOutageExpires() {
        cluster.pauseRounds();
        submitWithDeadlinesAndWait();

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(12)))
                .hasSize(4)
                .allMatch(Entry::isExpiry);
    }

    /** Its checkpoint may have existed before the outage, so no protocol can withdraw it (journal/bugs/k12-final-after-deadline.md). */
    @Test
    void instructionInAUnitWhoseDeadlinePassesInAnOutageIsDatedWithinItsDeadlineOrExpires() {
        cluster.limitRounds(cluster.pauseRounds() + 3);
        long deadlineMillis = getTrueMillis() + 4000;

        submitWithDeadlinesAndWait();

        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(12);
        assertThat(ScriptedCluster.listEntries(blocks)).hasSize(4).anyMatch(entry -> !entry.isExpiry());
        for (CertifiedBlock block : blocks) {
            assertThat(block.entries())
                    .allMatch(entry -> entry.isExpiry() == (block.getHeader().timestampMillis() > deadlineMillis));
        }
    }

    private void startCluster(int validatorCount) {
        cluster = new ScriptedCluster(script -> script.validatorCount = validatorCount);
        cluster.waitForHeight(10);
    }

    private void setAllWallOffsets(long offsetMillis) {
        cluster.listRunningIndexes()
                .forEach(index -> cluster.getValidator(index).setWallOffsetMillis(offsetMillis));
    }

    private void submitWithDeadlinesAndWait() {
        for (int index = 0; index < 4; index++) {
            submitWithDeadline(index, getTrueMillis() + 4000);
        }
        cluster.runFor(8000);
        cluster.resumeRounds();
    }

    /** The validator's index is also the sequence number. */
    private void submitWithDeadline(int index, long deadlineMillis) {
        Envelope envelope = Envelope.createUnsigned(
                        new EnvelopeHeader(
                                WireFormat.NEWEST,
                                EntryKind.INSTRUCTION,
                                false,
                                cluster.getGateway().computeId()),
                        index,
                        List.of(ScriptedCluster.encodeText("pay")),
                        List.of(Attributes.NONE.withDeadlineMillis(deadlineMillis)))
                .copyWithSignature(
                        cluster.getSigningContext(), cluster.keys.gatewayKeys().getFirst());
        cluster.submitEnvelope(index, cluster.recordSigned(cluster.getGateway(), envelope));
    }

    private void submitBesideASlowValidator(long delayMillis, long stallMillis) {
        cluster.getValidator(3).setWallOffsetMillis(-YEAR_MILLIS);
        cluster.delayDeliveries(delivery -> delivery.sender() == 2 ? delayMillis : 0);
        cluster.runFor(5000);
        cluster.limitRounds(stallMillis > 0 ? 0 : Long.MAX_VALUE);
        for (int index = 0; index < 20; index++) {
            cluster.runFor(Math.max(100, stallMillis / 20));
            submitToValidator(index % 2 == 0 ? 0 : 3);
        }
        cluster.resumeRounds();
        cluster.runFor(4000);
    }

    private void submitWhileASlowValidatorStops(long delayMillis) {
        submitBesideASlowValidator(delayMillis, 0);

        cluster.stopValidator(2);
        for (int index = 0; index < 40; index++) {
            cluster.runFor(250);
            submitToValidator(index % 2 == 0 ? 0 : 3);
        }
        cluster.runFor(4000);
    }

    private void restartAfterAnOutageBesideASlowValidator(long delayMillis) {
        cluster.getValidator(3).setWallOffsetMillis(-YEAR_MILLIS);
        cluster.delayDeliveries(delivery -> delivery.sender() == 2 ? delayMillis : 0);
        restartAfterAnOutage(10_000);
    }

    private void submitAfterARestartBesideAStoppedValidator(long outageMillis, long wallOffsetMillis) {
        startBesideAStoppedValidator(wallOffsetMillis);
        restartAfterAnOutage(outageMillis);
        submitInstruction();
        cluster.runFor(3000);
    }

    /** Validator 2 stops, and the clock of validator 3 has wallOffsetMillis. */
    private void startBesideAStoppedValidator(long wallOffsetMillis) {
        startCluster(4);
        cluster.getValidator(3).setWallOffsetMillis(wallOffsetMillis);
        cluster.stopValidator(2);
        cluster.runFor(10_000);
    }

    private void suspendHosts(int hostCount, long suspendedMillis) {
        List<Integer> indexes =
                cluster.listRunningIndexes().stream().limit(hostCount).toList();
        indexes.forEach(index -> cluster.getValidator(index).changePauseCount(1));
        cluster.runFor(suspendedMillis);
        for (int index : indexes) {
            cluster.getProcess(index).omitMonotonicTime(suspendedMillis);
            cluster.getValidator(index).changePauseCount(-1);
        }
    }

    private void submitToFirstAndLastValidator() {
        for (int index = 0; index < 20; index++) {
            submitToValidator(index % 2 == 0 ? 0 : 3);
            cluster.runFor(50);
        }
        cluster.runFor(3000);
    }

    private void restartAfterAnOutage(long outageMillis) {
        List<Integer> indexes = cluster.listRunningIndexes();
        indexes.forEach(cluster::stopValidator);
        cluster.runFor(outageMillis);
        indexes.forEach(cluster::startValidator);
        cluster.runFor(10_000);
    }

    /** Returns the true time. */
    private long submitInstruction() {
        submitToValidator(0);
        return getTrueMillis();
    }

    private void submitToValidator(int index) {
        cluster.submitEnvelope(index, cluster.signInstructions(submissionMillis.size(), "pay"));
        submissionMillis.add(getTrueMillis());
    }

    private void assertAllReceiptsAreTimely() {
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(12);
        assertThat(ScriptedCluster.listEntries(blocks)).hasSameSizeAs(submissionMillis);
        for (CertifiedBlock block : blocks) {
            block.entries()
                    .forEach(entry -> assertThat(block.getHeader().timestampMillis())
                            .isGreaterThanOrEqualTo(submissionMillis.get((int) entry.sequence()) - 1000));
        }
    }

    /** Only the head's envelopes are in the first block after a stall, and any validator may create the head. */
    private long submitToEveryValidator() {
        cluster.listRunningIndexes().forEach(this::submitToValidator);
        return getTrueMillis();
    }

    private long waitForReceiptMillis() {
        return cluster.waitForIdenticalBlocks(12).stream()
                .filter(block -> !block.entries().isEmpty())
                .findFirst()
                .orElseThrow()
                .getHeader()
                .timestampMillis();
    }

    private long getTrueMillis() {
        return ClusterKeys.GENESIS_TIMESTAMP_MILLIS
                + cluster.simulation.getContext().getNowMicros() / 1000;
    }
}
