package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.MessageVerifier;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.WithholdingReport;
import org.nauset.consensus.port.CoreTuning;
import org.nauset.consensus.staging.StagingLimits;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.UnitPayload;

/** Staged payloads: when their units are linked, and what lost messages, restarts and liars change. Validator 3 is the liar. */
class StagedPayloadsTest {
    private static final int MAX_UNIT_BYTES = 65 << 10;
    private static final int FULL_PAYLOAD_COUNT = 60;
    private static final int HELD_AND_CONFIRMED = PayloadVotes.HELD | PayloadVotes.CONFIRMED;

    private ScriptedCluster cluster;
    private ByzantinePeer liar;
    private long nextSequence;

    @Test
    void honestUnitsTravelAsHeadersAfterTheirPayloads() {
        startCluster(_ -> {});

        submitFullEnvelopes(20);
        cluster.runFor(500);

        assertAllFinal();
        assertThat(cluster.getEventCount("staged_units")).isEqualTo(20);
        assertThat(cluster.getEventCount("unit_votes")).isZero();
        assertThat(countFetches()).isZero();
    }

    @Test
    void unitWithoutAConfirmationIsNotLinked() {
        startWithLiar();

        UnitMessage unit = signUnit(createFullPayload());
        liar.network.broadcast(unit);

        assertThat(isOrdered(unit)).isFalse();
    }

    @Test
    void unitFullOfEmptyInstructionsIsNotSmall() {
        startWithLiar();
        String[] payloads = Collections.nCopies(256, "").toArray(String[]::new);

        UnitMessage unit = signUnit(UnitPayload.encode(List.of(cluster.signInstructions(0, payloads))));
        liar.network.send(0, unit);

        assertThat(unit.unit().payload().getLength()).isLessThan(4096);
        assertThat(isOrdered(unit)).isFalse();
    }

    @Test
    void payloadThatFHonestValidatorsHoldIsNeitherFetchedNorLinked() {
        startWithLiar();
        Bytes payload = createFullPayload();
        PayloadKey key = stagePayload(payload, List.of(0));
        liar.network.broadcast(createVotes(key, HELD_AND_CONFIRMED));

        UnitMessage unit = signUnit(payload);
        liar.network.send(0, unit);

        assertThat(isOrdered(unit)).isFalse();
        assertThat(countFetches()).isZero();
    }

    /** Only validator 0 gets the liar's votes and its unit. */
    @Test
    void payloadThatFPlusOneHoldIsFetchedOnceAndItsUnitIsRelayedAsAHeader() {
        startWithLiar();
        Bytes payload = createFullPayload();
        PayloadKey key = stagePayload(payload, List.of(0, 1));
        liar.network.send(0, createVotes(key, HELD_AND_CONFIRMED));
        liar.network.send(1, createVotes(key, PayloadVotes.HELD));
        cluster.runFor(100);

        UnitMessage unit = signUnit(payload);
        liar.network.send(0, unit);

        assertThat(isOrdered(unit)).isTrue();
        assertThat(cluster.getEventCount("relayed_payloads")).isOne();
        assertThat(cluster.getEventCount("unit_votes")).isZero();
    }

    @Test
    void equivocatingCreatorGetsOneVoteFromEachValidator() {
        startWithLiar();
        Set<PayloadKey> heldKeys = new HashSet<>();
        observeVotes(0, vote -> heldKeys.add(vote.key()));
        long round = cluster.getStatus(0).quorumRound();

        for (int count = 0; count < 3; count++) {
            liar.network.send(0, new StagedPayload(3, round, createFullPayload()));
        }
        cluster.runFor(200);

        assertThat(heldKeys).hasSize(1);
    }

    @Test
    void confirmationServesOnlyOneUnit() {
        startWithLiar();
        Bytes payload = createFullPayload();
        stagePayload(payload, List.of(0, 1, 2));
        UnitMessage first = signUnit(payload);
        liar.network.broadcast(first);
        UnitMessage second = signUnit(payload);
        liar.network.broadcast(second);

        assertThat(isOrdered(first)).isTrue();
        assertThat(isOrdered(second)).isFalse();
    }

    /** Otherwise its holders forget payloads whose confirmations stay valid, and only a later unit's recipient can supply them. */
    @Test
    void unitReleasesOnlyOneOfTheSlotsWithItsPayload() {
        startWithLiar();
        Bytes payload = createFullPayload();
        List<PayloadKey> keys = IntStream.range(0, 9)
                .mapToObj(_ -> stagePayload(payload, List.of(0, 1, 2)))
                .toList();
        long round = cluster.pauseRounds();
        UnitMessage parent = liar.signUnit(round - 1, Bytes.EMPTY);
        liar.recordUnit(parent);
        UnitMessage unit = liar.signUnit(round, payload);
        keys.forEach(key -> liar.network.broadcast(new StagedUnit(List.of(), unit.unit(), key)));
        liar.network.broadcast(parent);
        cluster.resumeRounds();
        assertThat(isOrdered(unit)).isTrue();
        Set<PayloadKey> heldKeys = new HashSet<>();
        observeVotes(0, vote -> heldKeys.add(vote.key()));

        for (int count = 0; count < 8; count++) {
            stagePayload(createFullPayload(), List.of(0));
        }

        // Twelve payloads fill the window.
        assertThat(heldKeys).hasSize(12 - 8);
    }

    /** Validators 0 and 1 each link the unit that they get, and need the other's link for their next round. */
    @Test
    void twoUnitsWithOnePayloadStopTheRoundsBrieflyAndEndTheVotesForTheirCreator() {
        startWithLiar();
        Bytes payload = createFullPayload();
        stagePayload(payload, List.of(0, 1, 2));
        UnitMessage first = signUnit(payload);
        long round = cluster.pauseRounds();
        liar.network.send(0, first);
        liar.network.send(1, liar.signUnit(round, payload));
        cluster.runFor(10);
        cluster.resumeRounds();

        cluster.runFor(600);

        assertThat(cluster.getStatus(2).quorumRound()).isGreaterThan(round + 5);
        List<PayloadVotes.Vote> votes = new ArrayList<>();
        observeVotes(0, votes::add);
        stagePayload(createFullPayload(), List.of(0));
        assertThat(votes).isEmpty();
    }

    /** An honest creator does this with a repeated control record. Validator 0 needs the second unit before it has its confirmation. */
    @Test
    void lateConfirmationOfAnEqualPayloadEndsThePenalty() {
        startWithLiar();
        Bytes payload = createFullPayload();
        stagePayload(payload, List.of(0, 1, 2));
        liar.network.broadcast(signUnit(payload));
        cluster.waitForIdenticalBlocks(12);
        cluster.delayDeliveries(
                delivery -> delivery.recipient() == 0 && delivery.message() instanceof PayloadVotes ? 1000 : 0);
        PayloadKey key = stagePayload(payload, List.of(0, 1, 2));
        liar.network.broadcast(createVotes(key, HELD_AND_CONFIRMED));
        UnitMessage second = signUnit(payload);
        liar.network.broadcast(second);
        cluster.runFor(1500);
        cluster.delayDeliveries(_ -> 0);
        assertThat(isOrdered(second)).isTrue();
        Set<PayloadKey> votedKeys = new HashSet<>();
        observeVotes(0, vote -> votedKeys.add(vote.key()));

        PayloadKey nextKey = stagePayload(createFullPayload(), List.of(0));

        assertThat(votedKeys).contains(nextKey);
    }

    /** Its last payloads have missed a peer, so it counts as a withholder whose open payloads wait for their units. */
    @Test
    void creatorThatRestartsDuringStagingHasItsNextPayloadsOrdered() {
        startCluster(_ -> {});
        cluster.dropDeliveries(delivery ->
                delivery.sender() == 0 && delivery.recipient() == 3 && delivery.message() instanceof StagedPayload);
        submitFullEnvelopes(20);
        cluster.runFor(1000);
        cluster.delayDeliveries(
                delivery -> delivery.recipient() == 0 && delivery.message() instanceof PayloadVotes ? 1000 : 0);
        submitFullEnvelopes(4);
        cluster.stopValidator(0);
        cluster.runFor(1000);
        cluster.dropDeliveries(_ -> false);
        cluster.delayDeliveries(_ -> 0);
        cluster.startValidator(0);
        cluster.runFor(500);
        long position = cluster.getStatus(1).nextPosition();

        submitFullEnvelopes(4);
        cluster.runFor(3000);

        assertThat(cluster.getStatus(1).nextPosition() - position).isGreaterThanOrEqualTo(4L * FULL_PAYLOAD_COUNT);
    }

    @Test
    void confirmationIsValidForAnyClockLead() {
        startWithLiar();
        Bytes payload = createFullPayload();
        PayloadKey key = stagePayload(payload, List.of(0, 1, 2));

        UnitMessage unit = signUnit(UnitPayload.replaceClockLead(payload, 5000));
        liar.network.broadcast(new StagedUnit(List.of(), unit.unit(), key));

        assertThat(isOrdered(unit)).isTrue();
    }

    /** Hashing the payloads again, with that lead, exceeds what a peer's other headers may cost. */
    @Test
    void busyCreatorWhoseClockIsAheadNeedsNoFetch() {
        startCluster(script -> script.maxUnitBytes = 2 << 20);
        cluster.getValidator(0).setWallOffsetMillis(3000);

        for (int count = 0; count < 20; count++) {
            IntStream.range(0, 12).forEach(_ -> cluster.submitEnvelope(0, signFullEnvelope()));
            cluster.runFor(50);
        }
        cluster.runFor(1000);

        assertAllFinal();
        assertThat(countFetches()).isZero();
    }

    /** Every header without a lead would make its recipient hash that payload again, uncharged. */
    @Test
    void payloadWithAClockLeadIsMalformed() {
        startWithLiar();
        MessageVerifier verifier = new MessageVerifier(cluster.keys.clusterContext());
        Bytes frame = new StagedPayload(3, 1, UnitPayload.replaceClockLead(createFullPayload(), 1)).encode();

        assertThatThrownBy(() -> verifier.verifyFrame(frame)).hasMessageContaining("clockLeadMillis=1");
    }

    /** Only validator 0 sees a quorum of holders, so it confirms the payload, and nobody follows. */
    @Test
    void unconfirmedPayloadLetsOnlyOneUnitPassAFullWindow() {
        startWithLiar();
        Bytes payload = createFullPayload();
        PayloadKey key = stagePayload(payload, List.of(0, 1));
        liar.network.send(0, createVotes(key, PayloadVotes.HELD));
        Set<Long> admittedRounds = new HashSet<>();

        for (int count = 0; count < 12; count++) {
            liar.network.send(0, new StagedUnit(List.of(), signUnit(payload).unit(), key));
            cluster.runFor(60);
            admittedRounds.add(cluster.getStatus(0).newestRounds().get(3));
        }

        // Three units of 0.9 of the limit fill the window.
        assertThat(admittedRounds).hasSize(3);
    }

    @Test
    void headerIsNotJoinedWithAnotherPayload() {
        startWithLiar();
        PayloadKey key = stagePayload(createFullPayload(), List.of(0, 1, 2));

        UnitMessage unit = signUnit(createFullPayload());
        liar.network.broadcast(new StagedUnit(List.of(), unit.unit(), key));

        assertThat(isOrdered(unit)).isFalse();
        assertThat(cluster.getStatus(0).newestRounds().get(3)).isZero();
    }

    /** A payload is 0.9 full, so twelve fill the window, and three more overflow it. */
    @Test
    void creatorThatOverflowsItsWindowIsNotReadForAWhile() {
        startWithLiar();
        cluster.runFor(1000);

        IntSupplier deliveredCount = sendSixteenPayloads();

        assertThat(deliveredCount.getAsInt()).isEqualTo(15);
        cluster.waitUntil("the end of the pause", () -> deliveredCount.getAsInt() == 16);
    }

    /** Validator 3 stands for an honest one with a backlog. Validator 2 is connected, but creates no units. */
    @Test
    void creatorThatEveryQuorumNeedsIsReadDespiteItsOverflow() {
        startWithLiar();
        cluster.runFor(1000);
        long firstRound = cluster.pauseRounds() + 1;
        cluster.resumeRounds();
        cluster.limitRounds(2, firstRound - 1);
        for (long round = firstRound; round < firstRound + 12; round++) {
            UnitMessage unit = liar.signUnit(round, UnitPayload.encode(List.of()));
            liar.recordUnit(unit);
            liar.network.broadcast(unit);
            cluster.runFor(300);
        }
        assertThat(cluster.getStatus(0).quorumRound()).isEqualTo(firstRound + 11);

        assertThat(sendSixteenPayloads().getAsInt()).isEqualTo(16);
    }

    /** Three units fill the window, which then admits one in 2 s. The 30 heights take less than that. */
    @Test
    void unitsJustAboveTheFloorFillTheirSendersWindow() {
        startWithLiar();
        cluster.waitForHeight(120);

        int admittedCount = 0;
        for (int index = 0; index < 30; index++) {
            long height = cluster.getStatus(0).certifiedHeight();
            long round = height - cluster.keys.getGenesis().parameters().gcDepth() + 2;
            liar.network.send(0, liar.signUnit(round, createFullPayload()));
            cluster.waitForHeight(height + 1);
            admittedCount += cluster.getStatus(0).newestRounds().get(3) == round ? 1 : 0;
        }

        assertThat(admittedCount).isBetween(1, 3);
    }

    /** The payload exceeds the creator's window for signatures, so each holder checks it first. */
    @Test
    void payloadWithAForgedSignatureGetsNoVote() {
        startWithLiar();
        List<Envelope> envelopes = IntStream.range(0, 200)
                .mapToObj(sequence -> cluster.signInstructions(sequence, ""))
                .toList();
        byte[] forged = UnitPayload.encode(envelopes).toByteArray();
        forged[forged.length - 1] ^= 1;
        List<PayloadVotes.Vote> votes = new ArrayList<>();
        observeVotes(0, votes::add);

        stagePayload(UnitPayload.encode(envelopes), List.of(0));
        assertThat(votes).hasSize(1);
        stagePayload(Bytes.wrap(forged), List.of(0));

        assertThat(votes).hasSize(1);
    }

    /** Such envelopes cost no check now, and one at every validator when they are ordered after their enrolment. */
    @Test
    void floodOfUnknownGatewaysGetsVotesForOnePayloadAtATime() {
        startWithLiar();
        Set<PayloadKey> heldKeys = new HashSet<>();
        observeVotes(0, vote -> heldKeys.add(vote.key()));
        Envelope envelope = Envelope.sign(
                cluster.getSigningContext(),
                cluster.keys.gatewayKeys().getFirst(),
                EntryKind.INSTRUCTION,
                /* isOrdered= */ false,
                Digest.ZERO,
                0,
                List.of(Bytes.EMPTY));

        for (int count = 0; count < 8; count++) {
            stagePayload(UnitPayload.encode(Collections.nCopies(300 + count, envelope)), List.of(0));
        }

        assertThat(heldKeys).hasSize(1);
    }

    /** Every quorum needs each of the three validators. */
    @ParameterizedTest
    @ValueSource(classes = {StagedPayload.class, PayloadVotes.class})
    void lostMessagesDelayEnvelopesButNoRound(Class<?> lostType) {
        startCluster(_ -> {});
        cluster.stopValidator(3);
        cluster.dropDeliveries(delivery -> lostType.isInstance(delivery.message()));
        long round = cluster.getStatus(1).quorumRound();

        submitFullEnvelopes(8);

        assertThat(cluster.getStatus(1).quorumRound()).isGreaterThan(round + 6);
        assertThat(cluster.getStatus(1).nextPosition()).isZero();
        cluster.dropDeliveries(_ -> false);
        cluster.runFor(1500);
        assertAllFinal();
        assertThat(cluster.getProcess(0).getQueueStatistics().requeuedCount()).isZero();
    }

    @Test
    void payloadThatExpiresIsConfirmedInItsUnitOnceAQuorumNeedsThat() {
        startCluster(_ -> {});
        cluster.stopValidator(3);
        cluster.dropDeliveries(delivery -> delivery.message() instanceof StagedPayload);

        submitFullEnvelopes(1);
        cluster.runFor(50L * StagingLimits.MAX_AGE_ROUNDS + 1500);

        assertAllFinal();
        assertThat(cluster.getEventCount("unit_votes")).isPositive();
    }

    /** No quorum needs validator 0, so a unit without a confirmation would stay unlinked. */
    @Test
    void payloadThatExpiresInItsCreatorsPauseIsStagedAgain() {
        startCluster(_ -> {});
        cluster.dropDeliveries(delivery -> delivery.message() instanceof StagedPayload);
        submitFullEnvelopes(2);
        cluster.limitRounds(0, 0);
        cluster.waitForHeight(cluster.getReportedHeight() + StagingLimits.MAX_AGE_ROUNDS + 10);
        cluster.dropDeliveries(_ -> false);

        cluster.resumeRounds();
        cluster.runFor(1000);

        assertAllFinal();
    }

    /** The simulator fails the test if the staged envelopes return to the queue ahead of those in the undelivered unit. */
    @Test
    void expiredPayloadReturnsAfterTheEnvelopesOfAnEarlierOpenUnit() {
        startCluster(script -> script.gcDepth = 200);
        cluster.dropDeliveries(delivery -> delivery.sender() == 0
                && (delivery.message() instanceof StagedPayload || delivery.message() instanceof UnitMessage));
        cluster.submitEnvelope(0, cluster.signInstructions(nextSequence++, "small"));
        cluster.runFor(200);
        submitFullEnvelopes(2);
        cluster.limitRounds(0, 0);
        cluster.waitForHeight(cluster.getReportedHeight() + StagingLimits.MAX_AGE_ROUNDS + 10);

        cluster.resumeRounds();
        cluster.runFor(100);
        cluster.dropDeliveries(_ -> false);
        cluster.runFor(3000);

        assertAllFinal();
    }

    @Test
    void unitsAreConfirmedAgainAfterARestartOfAll() {
        startCluster(_ -> {});
        cluster.stopValidator(3);
        submitFullEnvelopes(1);
        cluster.waitUntil("the staged unit", () -> cluster.getEventCount("staged_units") == 1);
        cluster.pauseRounds();

        cluster.restartAllValidators();
        cluster.resumeRounds();

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(10)))
                .hasSize(FULL_PAYLOAD_COUNT);
    }

    /** The second withheld payload waits until the first is certified, which needs rounds, which need the votes for the unit. */
    @Test
    void voteThatARoundNeedsDoesNotWaitBehindAStagedPayload() {
        startWithLiar();
        for (int count = 0; count < 4; count++) {
            PayloadKey key = stagePayload(createFullPayload(), List.of(0, 1));
            liar.network.broadcast(createVotes(key, PayloadVotes.WITHHELD));
        }
        long round = cluster.pauseRounds();
        cluster.stopValidator(2);
        cluster.resumeRounds();
        cluster.runFor(100);
        List<PayloadVotes.Vote> unitVotes = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof PayloadVotes(List<PayloadVotes.Vote> votes)) {
                votes.stream().filter(vote -> vote.hasFlag(PayloadVotes.UNIT)).forEach(unitVotes::add);
            }
        });

        liar.network.broadcast(liar.signUnit(round + 1, createFullPayload()));
        cluster.runFor(4000);

        assertThat(unitVotes).anyMatch(vote -> vote.hasFlag(PayloadVotes.HELD));
    }

    @Test
    void lineOfStagedPayloadsShrinksAfterADelayOfTheVotes() {
        startCluster(_ -> {});
        cluster.delayDeliveries(delivery -> delivery.message() instanceof PayloadVotes ? 400 : 0);
        cluster.runByteLoad(2000, 100, List.of(0));
        cluster.delayDeliveries(_ -> 0);
        cluster.runByteLoad(2500, 100, List.of(0));

        // 450 instructions have been submitted, at 10 ms each.
        assertThat(cluster.getStatus(1).nextPosition()).isGreaterThan(450 - 35);
    }

    /** A message takes 60 ms, so a round that waited for votes would take 180 ms. */
    @Test
    void busyCreatorThatEveryQuorumNeedsCostsNoSecondMessageDelay() {
        startCluster(script -> script.delayModel = (_, _) -> 60_000);
        cluster.stopValidator(3);
        cluster.runByteLoad(1000, 400, List.of(0));
        long round = cluster.getStatus(1).quorumRound();

        cluster.runByteLoad(3000, 400, List.of(0));

        assertThat(cluster.getStatus(1).quorumRound() - round).isGreaterThan(45);
    }

    @Test
    void busyCreatorBesideAPeerThatNeverVotesKeepsItsRate() {
        startCluster(_ -> {});
        cluster.dropDeliveries(delivery -> delivery.sender() == 3 && delivery.message() instanceof PayloadVotes);

        submitFullEnvelopes(100);
        cluster.runFor(300);

        assertAllFinal();
    }

    /** The creator's uplink sends the 15 copies of a payload one after another, within 150 ms. */
    @Test
    void payloadThatIsQueuedOnItsCreatorsUplinkIsNotFetched() {
        startCluster(script -> {
            script.validatorCount = 16;
            script.delayModel = (_, _) -> 15_000;
            script.tuning = CoreTuning.DEFAULTS.withUplink(1L << 40);
        });
        for (int peer = 1; peer < 16; peer++) {
            cluster.simulation.getNetwork().setExtraDelayMicros(0, peer, 10_000L * peer);
        }

        submitFullEnvelopes(40);

        assertThat(cluster.getEventCount("relayed_payloads")).isZero();
        assertThat(cluster.getStatus(1).nextPosition()).isGreaterThan(nextSequence / 2);
    }

    private void startCluster(Consumer<ClusterScript> customizer) {
        cluster = new ScriptedCluster(script -> {
            script.maxUnitBytes = MAX_UNIT_BYTES;
            script.demandsStaging = true;
            customizer.accept(script);
        });
        cluster.waitForHeight(6);
    }

    private void startWithLiar() {
        startCluster(script -> script.byzantineIndexes = List.of(3));
        liar = cluster.getByzantinePeer(3);
        // These reports would keep its units unlinked whatever the votes are.
        cluster.dropDeliveries(delivery -> delivery.message() instanceof WithholdingReport);
    }

    /** Observes the votes of sender for the liar's staged payloads, as validator 1 receives them. */
    private void observeVotes(int sender, Consumer<PayloadVotes.Vote> observer) {
        cluster.observeDeliveries(delivery -> {
            if (delivery.sender() == sender
                    && delivery.recipient() == 1
                    && delivery.message() instanceof PayloadVotes(List<PayloadVotes.Vote> votes)) {
                votes.stream().filter(vote -> !vote.hasFlag(PayloadVotes.UNIT)).forEach(observer);
            }
        });
    }

    /** Sends them to validator 0, and waits for 1 s. Returns the number that has been delivered. */
    private IntSupplier sendSixteenPayloads() {
        int[] deliveredCount = {0};
        cluster.observeDeliveries(delivery -> deliveredCount[0] += delivery.message() instanceof StagedPayload ? 1 : 0);
        for (int offset = 0; offset < 16; offset++) {
            liar.network.send(
                    0, new StagedPayload(3, cluster.getStatus(0).quorumRound() - offset, createFullPayload()));
            cluster.runFor(0);
        }
        cluster.runFor(1000);
        return () -> deliveredCount[0];
    }

    private PayloadKey stagePayload(Bytes payload, List<Integer> recipients) {
        long round = cluster.getStatus(0).quorumRound();
        recipients.forEach(peer -> liar.network.send(peer, new StagedPayload(3, round, payload)));
        cluster.runFor(100);
        return new PayloadKey(3, round, UnitPayload.computeDigest(payload));
    }

    private static PayloadVotes createVotes(PayloadKey key, int flags) {
        return new PayloadVotes(List.of(new PayloadVotes.Vote(key, flags)));
    }

    private UnitMessage signUnit(Bytes payload) {
        UnitMessage unit = liar.signUnit(cluster.pauseRounds(), payload);
        cluster.resumeRounds();
        return unit;
    }

    private boolean isOrdered(UnitMessage unit) {
        return ScriptedCluster.findOrderingHeight(cluster.waitForIdenticalBlocks(12), unit) > 0;
    }

    private void assertAllFinal() {
        assertThat(cluster.getStatus(1).nextPosition()).isEqualTo(nextSequence);
    }

    private long countFetches() {
        return cluster.listRunningIndexes().stream()
                .mapToLong(index -> cluster.getStatus(index).fetchRequestCount())
                .sum();
    }

    private void submitFullEnvelopes(int count) {
        for (int index = 0; index < count; index++) {
            cluster.submitEnvelope(0, signFullEnvelope());
            cluster.runFor(50);
        }
    }

    private Bytes createFullPayload() {
        return UnitPayload.encode(List.of(signFullEnvelope()));
    }

    private Envelope signFullEnvelope() {
        nextSequence += FULL_PAYLOAD_COUNT;
        return cluster.signInstructions(
                nextSequence - FULL_PAYLOAD_COUNT,
                Collections.nCopies(FULL_PAYLOAD_COUNT, "x".repeat(1000)).toArray(String[]::new));
    }
}
