package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.UnitReference;

/** Slow and lossy links of validators that every quorum needs. */
class SlowLinkTest {
    private static final int PAYLOAD_BYTES = 12_000;
    private static final int INSTRUCTIONS_PER_SECOND = 100;
    private static final String PAYLOAD = "x".repeat(PAYLOAD_BYTES);

    /** Validator 0 receives at most twice the payload rate, and pauses once. */
    @ParameterizedTest
    @CsvSource({"4, 2000", "13, 2000", "31, 2000", "13, 700"})
    void pauseOnASlowLinkCausesFewDuplicatesAndNoOutage(int validatorCount, int pauseMillis) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = validatorCount;
            script.maxPayloadBytes = PAYLOAD_BYTES;
        });
        int runningCount = Genesis.computeQuorumSize(validatorCount);
        IntStream.range(runningCount, validatorCount).forEach(cluster::stopValidator);
        cluster.simulation.getNetwork().setReceiveRate(0, 2L * PAYLOAD_BYTES * INSTRUCTIONS_PER_SECOND);
        Map<UnitReference, List<Integer>> sendersByUnit = new TreeMap<>();
        long[] receivedBytes = {0};
        cluster.observeDeliveries(delivery -> {
            if (delivery.recipient() == 0 && delivery.message() instanceof UnitMessage message) {
                sendersByUnit
                        .computeIfAbsent(message.unit().getReference(), _ -> new ArrayList<>())
                        .add(delivery.sender());
                receivedBytes[0] += message.unit().payload().getLength();
            }
        });

        int instructionCount = 12 * INSTRUCTIONS_PER_SECOND;
        List<Long> latenciesMillis = new ArrayList<>();
        for (int sequence = 0; sequence < instructionCount; sequence++) {
            if (sequence == INSTRUCTIONS_PER_SECOND
                    || sequence == (1000 + pauseMillis) * INSTRUCTIONS_PER_SECOND / 1000) {
                cluster.getValidator(0).changePauseCount(sequence == INSTRUCTIONS_PER_SECOND ? 1 : -1);
            }
            // The lower of two indexes: units differ in size, so that children overtake their parents.
            int peerCount = runningCount - 1;
            int submitter = 1 + Math.min(sequence % peerCount, sequence / peerCount % peerCount);
            cluster.getValidator(submitter)
                    .submitEnvelopes(
                            List.of(cluster.signInstructions(sequence, PAYLOAD)),
                            latencyMicros -> latenciesMillis.add(latencyMicros / 1000));
            cluster.runFor(1000 / INSTRUCTIONS_PER_SECOND);
        }

        cluster.runFor(1000);

        assertThat(latenciesMillis.size()).isEqualTo(instructionCount);
        assertThat(Collections.max(latenciesMillis)).isLessThanOrEqualTo(4000);

        assertThat(receivedBytes[0]).isLessThan(5L * instructionCount * PAYLOAD_BYTES / 4);
        sendersByUnit.forEach(
                (unit, senders) -> assertThat(senders).as("senders of %s", unit).doesNotHaveDuplicates());
    }

    @Test
    void slowestNeededPeerCompletesEveryQuorum() {
        ScriptedCluster cluster =
                new ScriptedCluster(script -> script.delayModel = (sender, _) -> sender == 2 ? 150_000 : 5_000);
        cluster.stopValidator(3);
        cluster.runFor(1000);
        CoreStatus before = cluster.getStatus(0);

        cluster.waitForIdenticalBlocks(20);

        CoreStatus after = cluster.getStatus(0);
        assertThat(after.quorumCompletionCounts().get(2)
                        - before.quorumCompletionCounts().get(2))
                .isEqualTo(after.quorumRound() - before.quorumRound());
    }

    @ParameterizedTest
    @CsvSource({"1500, false", "2500, false", "2500, true", "4000, true"})
    void orderingContinuesOverALinkWithALongDelay(long delayMillis, boolean restarts) {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.stopValidator(3);
        delayLinks(cluster, delayMillis);
        if (restarts) {
            cluster.stopValidator(0);
            cluster.startValidator(0);
        }
        cluster.runFor(30_000);
        long height = cluster.getReportedHeight();

        cluster.runFor(120_000);

        assertThat(cluster.getReportedHeight()).isGreaterThan(height + 5);
    }

    @ParameterizedTest
    @CsvSource({"500, false", "500, true", "1500, false", "1500, true", "2500, false", "2500, true"})
    void validatorThatStartsBehindALongDelaySignsAgain(long delayMillis, boolean losesDisk) {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.stopValidator(0);
        if (losesDisk) {
            cluster.wipeDisk(0);
        }
        delayLinks(cluster, delayMillis);
        cluster.runFor(10_000);
        long round = cluster.getStatus(1).quorumRound();

        cluster.startValidator(0);

        cluster.waitUntil("a unit", () -> cluster.getValidator(0).getHighestSentRound() > round);
    }

    @Test
    void orderingContinuesWithRoundTripsBelowOneMinute() {
        assertOrderingContinues(25_000);
    }

    /** See journal/bugs/k62-round-trips-above-one-minute.md. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void orderingContinuesWithRoundTripsAboveOneMinute() {
        assertOrderingContinues(35_000);
    }

    private static void assertOrderingContinues(long delayMillis) {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.stopValidator(3);
        delayLinks(cluster, delayMillis);
        cluster.runFor(10 * delayMillis);
        long height = cluster.getReportedHeight();

        cluster.runFor(20 * delayMillis);

        assertThat(cluster.getReportedHeight()).isGreaterThan(height);
    }

    /** Delays both directions of validator 0's links. */
    private static void delayLinks(ScriptedCluster cluster, long delayMillis) {
        for (int peer = 1; peer < 4; peer++) {
            cluster.simulation.getNetwork().setExtraDelayMicros(0, peer, 1000 * delayMillis);
            cluster.simulation.getNetwork().setExtraDelayMicros(peer, 0, 1000 * delayMillis);
        }
    }

    @Test
    void unitsLostWithAConnectionAreFetchedAtOnceAfterAStall() {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.stopValidator(3);
        cluster.pauseRounds();
        cluster.runFor(5000);
        cluster.resumeRounds();
        cluster.runFor(100);
        cluster.dropDeliveries(delivery -> delivery.sender() == 1 && delivery.recipient() == 0);
        cluster.runFor(200);
        long stalledHeight = cluster.getReportedHeight();

        cluster.dropDeliveries(_ -> false);
        cluster.simulation.getNetwork().resetConnection(0, 1);
        cluster.runFor(700);

        assertThat(cluster.getReportedHeight()).isGreaterThan(stalledHeight + 8);
    }

    @Test
    void lostUnitIsRepeatedWhenEveryQuorumNeedsIt() {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.stopValidator(3);
        cluster.dropDeliveries(delivery -> delivery.sender() == 1 && delivery.message() instanceof UnitMessage);
        cluster.runFor(3000);
        long stalledHeight = cluster.getReportedHeight();

        cluster.dropDeliveries(_ -> false);
        cluster.runFor(2000);

        assertThat(cluster.getReportedHeight()).isGreaterThan(stalledHeight + 10);
    }
}
