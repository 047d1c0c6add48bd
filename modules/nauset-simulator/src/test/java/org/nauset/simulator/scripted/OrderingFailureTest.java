package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;

/** Blocks do not depend on when units arrive, and each instruction gets one position. */
class OrderingFailureTest {
    private static final int GC_DEPTH = 10;

    /** @param orderingDistance the ordering height minus the carrier's round; negative if no block orders it */
    private record CarrierResult(long orderingDistance, long admissionCount, Bytes finalPayload) {}

    @Test
    void conflictingPayloadsAroundThePruningHorizonGiveIdenticalBlocks() {
        List<CarrierResult> results = new ArrayList<>();
        // The beacon picks the heads, so each start height gives other ordering distances.
        for (int startHeight = 1; startHeight <= 5; startHeight++) {
            for (int delayRounds = GC_DEPTH - 7; delayRounds <= GC_DEPTH + 5; delayRounds++) {
                results.add(delayCarrier(startHeight, delayRounds));
            }
        }

        assertThat(results)
                .extracting(CarrierResult::orderingDistance)
                .contains(GC_DEPTH - 1L, (long) GC_DEPTH)
                .allMatch(distance -> distance <= GC_DEPTH);
        assertThat(results)
                .as("a carrier that only some validators admit and no block orders")
                .anyMatch(result ->
                        result.orderingDistance() < 0 && result.admissionCount() > 0 && result.admissionCount() < 3);
        assertThat(results).as("a carrier below every floor").anyMatch(result -> result.admissionCount() == 0);
        assertThat(results)
                .extracting(CarrierResult::finalPayload)
                .contains(ScriptedCluster.encodeText("first"), ScriptedCluster.encodeText("second"));
    }

    @Test
    void validatorThatLearnsManyRoundsAtOnceBuildsIdenticalBlocks() {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        Map<Long, Digest> signedDigests = new TreeMap<>();
        cluster.dropDeliveries(delivery -> delivery.message() instanceof BlockReply);
        cluster.observeDeliveries(delivery -> {
            if (delivery.sender() == 3 && delivery.message() instanceof CheckpointShare share) {
                signedDigests.put(share.height(), share.headerDigest());
            }
        });
        cluster.getValidator(3).changePauseCount(1);
        long pausedHeight = cluster.getStatus(3).decidedHeight();
        for (int sequence = 0; sequence < 90; sequence++) {
            long previousHeight = cluster.getStatus(0).decidedHeight();
            cluster.runLoad(sequence, 1, List.of(sequence % 3));
            assertThat(cluster.getStatus(0).decidedHeight() - previousHeight).isLessThanOrEqualTo(1);
        }
        long clusterHeight = cluster.getStatus(0).certifiedHeight();
        assertThat(clusterHeight - pausedHeight).isGreaterThanOrEqualTo(15);

        cluster.getValidator(3).changePauseCount(-1);
        cluster.runFor(10);

        assertThat(cluster.getStatus(3).decidedHeight()).isGreaterThanOrEqualTo(clusterHeight);
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(10);
        assertThat(ScriptedCluster.listEntries(blocks)).hasSize(90);
        for (CertifiedBlock block : blocks.subList((int) pausedHeight, (int) clusterHeight)) {
            assertThat(signedDigests)
                    .containsEntry(block.getHeight(), block.getHeader().computeDigest());
        }
    }

    @Test
    void envelopesOfAValidatorBlockedPastThePruningHorizonGetOnePosition() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.gcDepth = GC_DEPTH);
        cluster.stallOutput(3, 1);
        cluster.runLoad(0, 20, List.of(3));
        cluster.waitUntil(
                "the floor to pass the units",
                () -> cluster.getProcess(3).getQueueStatistics().requeuedCount() >= 20);
        assertThat(cluster.getStatus(0).nextPosition()).isZero();

        cluster.stallOutput(3, -1);

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(3 * GC_DEPTH)))
                .extracting(Entry::sequence)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(0, 20).boxed().toList());
        assertThat(cluster.getProcess(3).getQueueStatistics().outstandingCount())
                .isZero();
    }

    @Test
    void instructionSubmittedThroughAllValidatorsGetsOnePosition() {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        Envelope envelope = cluster.signInstructions(0, "payment");
        Set<Integer> carriers = recordCarriers(cluster);

        cluster.listRunningIndexes().forEach(index -> cluster.submitEnvelope(index, envelope));

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(10)))
                .hasSize(1);
        assertThat(carriers).hasSize(4);
        assertThat(cluster.getEventCount("outcome_final")).isEqualTo(4);
        assertPositionEverywhere(cluster, 0, 0);
    }

    @Test
    void retryAfterHeavyTrafficAndRestartLearnsItsOriginalPosition() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.gcDepth = GC_DEPTH;
            script.snapshotInterval = 10;
            script.sequenceWindow = 256;
            script.byzantineIndexes = List.of(3);
        });
        Envelope seventh = cluster.signInstructions(7, "seventh");
        Envelope eighth = cluster.signInstructions(8, "eighth");
        finalizeEnvelope(cluster, cluster.signInstructions(0, createPayloads(7)));
        finalizeEnvelope(cluster, eighth);
        finalizeEnvelope(cluster, seventh);
        // Forty sequence windows pass, and many times gc_depth rounds and snapshot_interval blocks.
        for (int index = 0; index < 40; index++) {
            finalizeEnvelope(cluster, cluster.signInstructions(9 + 256L * index, createPayloads(256)));
        }
        cluster.restartAllValidators();
        int entryCount =
                ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(1)).size();
        assertThat(entryCount).isEqualTo(9 + 40 * 256);
        Set<Integer> carriers = recordCarriers(cluster);

        for (int index : cluster.listRunningIndexes()) {
            cluster.submitEnvelope(index, seventh);
            cluster.submitEnvelope(index, eighth);
        }
        // Honest validators omit what is final, so a liar takes the copies to the ledger.
        ByzantinePeer liar = cluster.getByzantinePeer(3);
        UnitMessage replay = liar.signUnit(cluster.pauseRounds(), UnitPayload.encode(List.of(seventh, eighth)));
        liar.network.broadcast(replay);
        cluster.resumeRounds();
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(10);

        assertThat(ScriptedCluster.listEntries(blocks)).hasSize(entryCount);
        assertThat(ScriptedCluster.findOrderingHeight(blocks, replay)).isPositive();
        assertThat(carriers).containsExactly(3);
        assertPositionEverywhere(cluster, 8, 7);
        assertPositionEverywhere(cluster, 7, 8);
    }

    /** Validator i receives the carrier of the first payload delayRounds + 2 i rounds late. */
    @Test
    void decidingPausesWhileUncertifiedBlocksHoldSixteenFullRounds() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.maxUnitInstructions = 256);
        long height = cluster.getReportedHeight();
        cluster.dropDeliveries(delivery -> delivery.message() instanceof CheckpointShare);
        String[] payloads = Collections.nCopies(256, "full").toArray(String[]::new);
        for (int unitIndex = 0; unitIndex < 4 * 40; unitIndex++) {
            cluster.submitEnvelope(unitIndex % 4, cluster.signInstructions(256L * unitIndex, payloads));
            if (unitIndex % 4 == 3) {
                long round = cluster.getStatus(0).quorumRound();
                cluster.waitUntilAll("the next round", status -> status.quorumRound() > round);
            }
        }
        cluster.runFor(30_000);

        CoreStatus status = cluster.getStatus(0);
        assertThat(status.decidedHeight() - height).isBetween(16L, 30L);
        assertThat(status.quorumRound() - status.certifiedHeight()).isBetween(100L, 103L);
        cluster.dropDeliveries(_ -> false);
        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(110)))
                .hasSize(256 * 4 * 40);
    }

    @Test
    void roundsSlowDownWhileCheckpointsLagAndRecoverAfterwards() {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.dropDeliveries(delivery -> delivery.message() instanceof CheckpointShare);
        countRoundsUnderLoad(cluster, 0);
        assertThat(countRoundsUnderLoad(cluster, 300)).isBetween(9L, 11L);

        cluster.dropDeliveries(_ -> false);
        countRoundsUnderLoad(cluster, 600);
        assertThat(countRoundsUnderLoad(cluster, 900)).isBetween(58L, 61L);
    }

    /** Submits for 3 s. */
    private static long countRoundsUnderLoad(ScriptedCluster cluster, long firstSequence) {
        long firstRound = cluster.getStatus(0).quorumRound();
        cluster.runLoad(firstSequence, 300, cluster.listRunningIndexes());
        return cluster.getStatus(0).quorumRound() - firstRound;
    }

    private static CarrierResult delayCarrier(int startHeight, int delayRounds) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.gcDepth = GC_DEPTH;
            script.byzantineIndexes = List.of(3);
        });
        cluster.waitForHeight(startHeight);
        long round = cluster.pauseRounds();
        ByzantinePeer peer = cluster.getByzantinePeer(3);
        UnitMessage carrier = peer.signUnit(round, UnitPayload.encode(List.of(cluster.signInstructions(0, "first"))));
        Envelope second = cluster.signInstructions(0, "second");
        cluster.resumeRounds();
        for (int distance = 1; distance <= GC_DEPTH + 10; distance++) {
            long currentRound = round + distance;
            cluster.waitUntilAll("round=" + currentRound, status -> status.quorumRound() >= currentRound);
            if (distance == GC_DEPTH - 3) {
                cluster.submitEnvelope(2, second);
            }
            for (int index = 0; index < 3; index++) {
                if (distance == delayRounds + 2 * index) {
                    peer.network.send(index, carrier);
                }
            }
        }
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(5);
        List<Entry> entries = ScriptedCluster.listEntries(blocks);
        assertThat(entries).hasSize(1);
        long admissionCount = cluster.listRunningIndexes().stream()
                .filter(index -> cluster.getStatus(index).newestRounds().get(3) == round)
                .count();
        return new CarrierResult(
                ScriptedCluster.findOrderingHeight(blocks, carrier) - round,
                admissionCount,
                entries.getFirst().payload());
    }

    /** Returns the growing set of validators that have sent a unit with a payload. */
    private static Set<Integer> recordCarriers(ScriptedCluster cluster) {
        Set<Integer> carriers = new TreeSet<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage(List<Digest> unusedDigests, Unit unit)
                    && !unit.payload().isEmpty()) {
                carriers.add(unit.getHeader().creator());
            }
        });
        return carriers;
    }

    private static String[] createPayloads(int count) {
        return Collections.nCopies(count, "payment").toArray(String[]::new);
    }

    private static void finalizeEnvelope(ScriptedCluster cluster, Envelope envelope) {
        cluster.submitEnvelope(0, envelope);
        cluster.waitUntil(
                "sequence=" + envelope.getFirstSequence(),
                () -> cluster.simulation.getLedger().isSettled(envelope));
    }

    private static void assertPositionEverywhere(ScriptedCluster cluster, long sequence, long expectedPosition) {
        for (int index : cluster.listRunningIndexes()) {
            assertThat(cluster.getProcess(index)
                            .getArchive()
                            .findPositionBySequence(cluster.getGateway().computeId(), sequence))
                    .isEqualTo(expectedPosition);
        }
    }
}
