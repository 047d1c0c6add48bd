package org.nauset.lab.simulation.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;

/** Validator 3 reveals 20 full units at once. */
class BatchLimitTest {
    private static final int REVEALED_UNIT_COUNT = 20;
    private static final int EXPECTED_UNITS_PER_BLOCK = 8;

    @ParameterizedTest(name = "units limited by {0}")
    @CsvSource({"instructions, 256, 1, 256, 1", "envelopes, 2048, 512, 1, 1", "bytes, 2048, 8, 63, 1024"})
    void blockTakesEightFullUnitsAndTheCreatorRequeuesTheRest(
            String limitName, int maxUnitInstructions, int unitEnvelopeCount, int payloadCount, int payloadBytes) {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.maxUnitInstructions = maxUnitInstructions);
        fillHiddenUnits(cluster, unitEnvelopeCount, payloadCount, payloadBytes);

        cluster.stallOutput(3, -1);

        assertLimitedBlocks(cluster, unitEnvelopeCount * payloadCount);
    }

    @Test
    void creatorThatFetchesTheBlockRequeuesTheRest() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.maxUnitInstructions = 256);
        fillHiddenUnits(cluster, 1, 256, 1);
        cluster.dropDeliveries(delivery -> delivery.recipient() == 3 && delivery.message() instanceof UnitMessage);

        cluster.stallOutput(3, -1);

        cluster.waitUntil(
                "validator 3 to fetch the block", () -> cluster.getStatus(3).nextPosition() > 0);
        assertThat(cluster.getProcess(3).getQueueStatistics().requeuedCount()).isPositive();
        cluster.dropDeliveries(_ -> false);
        assertLimitedBlocks(cluster, 256);
    }

    private static void fillHiddenUnits(
            ScriptedCluster cluster, int unitEnvelopeCount, int payloadCount, int payloadBytes) {
        cluster.stallOutput(3, 1);
        String[] payloads =
                Collections.nCopies(payloadCount, "x".repeat(payloadBytes)).toArray(String[]::new);
        for (long index = 0; index < REVEALED_UNIT_COUNT * (long) unitEnvelopeCount; index++) {
            cluster.submitEnvelope(3, cluster.signInstructions(index * payloadCount, payloads));
            if ((index + 1) % unitEnvelopeCount == 0) {
                cluster.runFor(60);
            }
        }
    }

    private static void assertLimitedBlocks(ScriptedCluster cluster, int unitInstructionCount) {
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(3 * REVEALED_UNIT_COUNT);
        assertThat(blocks.stream().mapToInt(block -> block.entries().size()).max())
                .hasValue(EXPECTED_UNITS_PER_BLOCK * unitInstructionCount);
        assertThat(ScriptedCluster.listEntries(blocks))
                .extracting(Entry::sequence)
                .doesNotHaveDuplicates()
                .hasSize(REVEALED_UNIT_COUNT * unitInstructionCount);
        assertThat(cluster.getProcess(3).getQueueStatistics().outstandingCount())
                .isZero();
    }
}
