package org.nauset.lab.simulation.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.UnitReference;

/** Every quorum needs validator 0, which receives at most twice the payload rate. */
class SlowLinkTest {
    private static final int PAYLOAD_BYTES = 12_000;
    private static final int INSTRUCTIONS_PER_SECOND = 100;
    private static final String PAYLOAD = "x".repeat(PAYLOAD_BYTES);

    @ParameterizedTest
    @ValueSource(ints = {4, 13, 31})
    void pauseOnASlowLinkCausesFewDuplicatesAndNoOutage(int validatorCount) {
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
            if (sequence == INSTRUCTIONS_PER_SECOND || sequence == 3 * INSTRUCTIONS_PER_SECOND) {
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

    @ParameterizedTest
    @EnumSource
    void lostUnitIsRepeatedWhenEveryQuorumNeedsIt(PeerVersion version) {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.simulation.getNetwork().setPeerVersion(1, version);
        cluster.stopValidator(3);
        cluster.dropDeliveries(delivery -> delivery.sender() == 1 && delivery.message() instanceof UnitMessage);
        cluster.runFor(3000);
        long stalledHeight = cluster.getReportedHeight();

        cluster.dropDeliveries(_ -> false);
        cluster.runFor(2000);

        assertThat(cluster.getReportedHeight()).isGreaterThan(stalledHeight + 10);
    }
}
