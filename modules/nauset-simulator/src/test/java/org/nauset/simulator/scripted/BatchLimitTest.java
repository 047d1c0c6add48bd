package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;

/** Validator 3 reveals more full units at once than a block takes. */
class BatchLimitTest {
    private static final int REVEALED_UNIT_COUNT = 20;
    private static final int EXPECTED_UNITS_PER_BLOCK = 8;

    @ParameterizedTest(name = "units limited by {0}")
    @CsvSource({"instructions, 256, 1, 256, 1", "envelopes, 2048, 512, 1, 1", "bytes, 2048, 8, 63, 1024"})
    void blockTakesEightFullUnitsAndTheCreatorRequeuesTheRest(
            String limitName, int maxUnitInstructions, int unitEnvelopeCount, int payloadCount, int payloadBytes) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.maxUnitInstructions = maxUnitInstructions;
            script.ignoresAcknowledgements = true;
        });
        fillHiddenUnits(cluster, unitEnvelopeCount, payloadCount, payloadBytes);

        cluster.stallOutput(3, -1);

        assertLimitedBlocks(cluster, unitEnvelopeCount * payloadCount);
    }

    /** The same with default rules, where the units are heavy, and the queue refuses what it cannot hold. */
    @ParameterizedTest(name = "units limited by {0}")
    @CsvSource({"envelopes, 512, 1, 1", "bytes, 8, 63, 1024"})
    void windowKeepsHeavyUnitsBelowTheLimit(
            String limitName, int unitEnvelopeCount, int payloadCount, int payloadBytes) {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        fillHiddenUnits(cluster, unitEnvelopeCount, payloadCount, payloadBytes);

        cluster.stallOutput(3, -1);

        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(3 * REVEALED_UNIT_COUNT);
        assertThat(blocks)
                .allMatch(
                        block -> block.entries().size() < EXPECTED_UNITS_PER_BLOCK * unitEnvelopeCount * payloadCount);
        assertThat(ScriptedCluster.listEntries(blocks))
                .extracting(Entry::sequence)
                .doesNotHaveDuplicates()
                .hasSizeGreaterThan(EXPECTED_UNITS_PER_BLOCK * unitEnvelopeCount * payloadCount)
                .hasSize((int) cluster.getProcess(3).getQueueStatistics().acceptedCount() * payloadCount);
        assertThat(cluster.getProcess(3).getQueueStatistics().requeuedCount()).isZero();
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

    /**
     * In one round, one peer links eight full units that validator 3 has lost with its disk, and another links a ninth. They
     * share a batch if the third peer's unit is the head.
     */
    @ParameterizedTest
    @CsvSource({"0, 1", "1, 2", "2, 0"})
    void creatorThatLacksItsEarlierUnitsRequeuesTheLaterOne(int lostUnitRecipient, int newUnitRecipient) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.maxUnitInstructions = 256;
            // The lost units must stay above the floor during a recovery of up to 160 rounds.
            script.gcDepth = 260;
        });
        List<PeerMessage> hiddenUnits = new ArrayList<>();
        cluster.dropDeliveries(delivery -> {
            boolean isHidden = delivery.sender() == 3 && delivery.message() instanceof UnitMessage;
            if (isHidden && delivery.recipient() == 0) {
                hiddenUnits.add(delivery.message());
            }
            return isHidden;
        });
        for (int unitIndex = 0; unitIndex < EXPECTED_UNITS_PER_BLOCK; unitIndex++) {
            submitFullUnit(cluster, unitIndex);
            cluster.runFor(100);
        }
        cluster.stopValidator(3);
        cluster.wipeDisk(3);
        cluster.runFor(100);
        List<PeerMessage> lostUnits = List.copyOf(hiddenUnits);
        hiddenUnits.clear();
        cluster.startValidator(3);
        cluster.waitForHeight(1);
        submitFullUnit(cluster, EXPECTED_UNITS_PER_BLOCK);
        cluster.runFor(200);
        cluster.limitRounds(3, 0);
        long round = cluster.getStatus(0).lastSignedRound() + 4;
        List.of(0, 1, 2).forEach(index -> cluster.limitRounds(index, round));
        cluster.runFor(400);
        cluster.dropDeliveries(delivery -> delivery.recipient() == 3 && delivery.message() instanceof UnitMessage);

        PeerNetwork network = cluster.simulation.getNetwork().createPort(3);
        lostUnits.forEach(unit -> network.send(lostUnitRecipient, unit));
        hiddenUnits.forEach(unit -> network.send(newUnitRecipient, unit));
        cluster.runFor(10);
        List.of(0, 1, 2).forEach(index -> cluster.limitRounds(index, Long.MAX_VALUE));
        cluster.waitUntil(
                "validator 3 to fetch the block", () -> cluster.getStatus(3).certifiedHeight() > round + 2);
        cluster.dropDeliveries(_ -> false);
        cluster.resumeRounds();

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(310))
                        .size())
                .isEqualTo((EXPECTED_UNITS_PER_BLOCK + 1) * 256);
    }

    /** Validator 3 fills every unit, and its units arrive once per second, at least 300 ms late. */
    @Test
    void newEnvelopesDoNotStarveTheRequeuedOnes() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.maxUnitInstructions = 256;
            script.sequenceWindow = 1 << 20;
        });
        for (int unitIndex = 0; unitIndex < 30 * REVEALED_UNIT_COUNT; unitIndex++) {
            long delayMillis = 300 + 50L * (REVEALED_UNIT_COUNT - unitIndex % REVEALED_UNIT_COUNT);
            cluster.delayDeliveries(
                    delivery -> delivery.sender() == 3 && delivery.message() instanceof UnitMessage ? delayMillis : 0);
            submitFullUnit(cluster, cluster.getProcess(3).getQueueStatistics().acceptedCount());
            cluster.runFor(50);
        }

        List<Entry> entries = ScriptedCluster.listEntries(
                cluster.readBlocks(0, cluster.getStatus(0).certifiedHeight()));
        long expectedCount = 2L * REVEALED_UNIT_COUNT * 256;
        assertThat(entries.stream()
                        .filter(entry -> entry.sequence() < expectedCount)
                        .count())
                .as("final instructions of the first 2 s, after 30 s")
                .isEqualTo(expectedCount);
    }

    private static void submitFullUnit(ScriptedCluster cluster, long unitIndex) {
        cluster.submitEnvelope(
                3,
                cluster.signInstructions(
                        256 * unitIndex, Collections.nCopies(256, "x").toArray(String[]::new)));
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
