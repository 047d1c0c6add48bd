package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.StoredHeights;
import org.nauset.simulator.disk.SimulatedDisk;
import org.nauset.storage.StoreSettings;

/** Validator 0 lacks old blocks, while it or its peers use retention. */
class BackfillTest {
    private static final long SEGMENT_BYTES = 16 << 10;

    private final List<BlockRequest> requests = new ArrayList<>();

    @Test
    void archiveReceivesTheBlocksOfAnOutageOldestFirstAlthoughRetentionHasPassedThem() {
        ScriptedCluster cluster = createCluster(
                settings -> settings.withRetention(4 * SEGMENT_BYTES, new SimulatedDisk()), UnaryOperator.identity());
        cluster.waitForHeight(20);
        cluster.stopValidator(0);
        cluster.waitForHeight(600);
        cluster.dropDeliveries(
                delivery -> delivery.message() instanceof BlockRequest request && request.firstHeight() < 500);
        cluster.startValidator(0);
        cluster.runFor(8000);
        cluster.dropDeliveries(_ -> false);

        cluster.waitForHeight(cluster.getReportedHeight() + 20);
        cluster.runFor(1000);

        assertThat(listBackfillHeights(500).getFirst()).isLessThan(150);
        assertThat(cluster.getProcess(0).getArchive().getLogHeights().getFirst())
                .isGreaterThan(600);
        assertThat(cluster.getValidator(0)
                        .getDisk()
                        .getArchive()
                        .readIntactHeights()
                        .findAbsent(1))
                .isGreaterThan(700);
    }

    /** It has not seen those blocks remove a member, so it cannot know who may read them. */
    @Test
    void servesNoArchivedBlockAboveItsCertifiedHeight() {
        ScriptedCluster cluster = createCluster(
                settings -> settings.withRetention(4 * SEGMENT_BYTES, new SimulatedDisk()), UnaryOperator.identity());
        cluster.waitForHeight(300);
        List<BlockReply> replies = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof BlockReply reply && reply.requestId() == -1) {
                replies.add(reply);
            }
        });
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0 && !(delivery.message() instanceof BlockRequest));
        cluster.replaceDisk(0);
        cluster.runFor(2000);
        assertThat(cluster.getProcess(0).getArchive().readBlock(50)).isNotNull();

        cluster.simulation.getNetwork().createPort(1).send(0, new BlockRequest(-1, 50, 0, 1));
        cluster.runFor(500);

        assertThat(replies).singleElement().matches(reply -> reply.parts().isEmpty());
    }

    @Test
    void newDiskReceivesOnlyTheNewestHistoryThatFitsItsLimit() {
        ScriptedCluster cluster =
                createCluster(settings -> settings.withRetention(2 << 20, null), UnaryOperator.identity());
        // 1,000 blocks of 10 KB.
        cluster.runByteLoad(50_000, 200, List.of(1, 2, 3));
        long height = cluster.getReportedHeight();

        cluster.replaceDisk(0);
        cluster.waitForHeight(height + 20);

        LongRanges heights = cluster.getStatus(0).backfill().storedHeights();
        assertThat(heights.listRanges()).hasSize(1);
        assertThat(heights.getFirst()).isBetween(height - 250, height - 100);
        assertThat(listBackfillHeights(height)).allMatch(requestedHeight -> requestedHeight > 300);
    }

    @Test
    void backfillEndsWithWhatThePeersRetain() {
        ScriptedCluster cluster =
                createCluster(UnaryOperator.identity(), settings -> settings.withRetention(16 * SEGMENT_BYTES, null));
        cluster.waitForHeight(400);

        cluster.replaceDisk(0);
        cluster.waitForHeight(420);

        LongRanges heights = cluster.getStatus(0).backfill().storedHeights();
        assertThat(heights.listRanges()).hasSize(1);
        assertThat(heights.getFirst())
                .isBetween(2L, cluster.getProcess(1).getArchive().getFirstRetainedHeight());
        assertThat(cluster.getStatus(0).backfill().unobtainableHeights())
                .isEqualTo(LongRanges.of(1, heights.getFirst() - 1));
    }

    @Test
    void unobtainableBlocksAreFetchedWhenTheirOnlyHolderReturns() {
        ScriptedCluster cluster = createCluster(
                7,
                List.of(),
                settings -> settings.validatorIndex() < 2 ? settings : settings.withRetention(SEGMENT_BYTES, null));
        cluster.waitForHeight(200);
        cluster.stopValidator(1);
        cluster.replaceDisk(0);
        cluster.waitForHeight(220);
        assertThat(cluster.getStatus(0).backfill().unobtainableHeights().getFirst())
                .isEqualTo(1);

        cluster.startValidator(1);
        cluster.runFor(3000);

        cluster.assertStoredBlocks(0, cluster.readBlocks(1, 200));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void falseClaimDoesNotKeepBackfillOpen(boolean isLiarSilent) {
        ScriptedCluster cluster = createCluster(
                7,
                List.of(1),
                settings -> settings.validatorIndex() == 0 ? settings : settings.withRetention(SEGMENT_BYTES, null));
        ByzantinePeer liar = cluster.getByzantinePeer(1);
        List<BlockRequest> liarRequests = new ArrayList<>();
        liar.setResponder((peer, message) -> {
            if (message instanceof PeerStatus status) {
                liar.network.send(peer, new PeerStatus(status.certifiedHeight(), 0, 1, 0, new BitSet()));
                liar.network.send(peer, new StoredHeights(LongRanges.from(1)));
            } else if (message instanceof BlockRequest request) {
                liarRequests.add(request);
                if (!isLiarSilent) {
                    liar.network.send(peer, new BlockReply(request.requestId(), List.of()));
                }
            }
        });
        cluster.waitForHeight(200);

        cluster.replaceDisk(0);
        cluster.runFor(20_000);

        LongRanges storedHeights = cluster.getStatus(0).backfill().storedHeights();
        assertThat(liarRequests).anyMatch(request -> !storedHeights.contains(request.firstHeight()));
        for (int sampleIndex = 0; sampleIndex < 100; sampleIndex++) {
            assertThat(cluster.getStatus(0).missingBlockHeight()).isZero();
            assertThat(cluster.getStatus(0).backfill().unobtainableHeights().getFirst())
                    .isEqualTo(1);
            cluster.runFor(200);
        }
    }

    @Test
    void blocksThatAnHonestPeerClaimsStayMissingWhileNoReplyArrives() {
        ScriptedCluster cluster = createCluster(UnaryOperator.identity(), UnaryOperator.identity());
        cluster.waitForHeight(200);
        cluster.dropDeliveries(
                delivery -> delivery.message() instanceof BlockRequest request && request.firstHeight() < 200);

        cluster.replaceDisk(0);
        cluster.runFor(30_000);

        assertThat(cluster.getStatus(0).missingBlockHeight()).isEqualTo(1);
    }

    private ScriptedCluster createCluster(
            UnaryOperator<StoreSettings> ownSettings, UnaryOperator<StoreSettings> peerSettings) {
        return createCluster(
                4,
                List.of(),
                settings -> (settings.validatorIndex() == 0 ? ownSettings : peerSettings).apply(settings));
    }

    private ScriptedCluster createCluster(
            int validatorCount, List<Integer> byzantineIndexes, UnaryOperator<StoreSettings> storeCustomizer) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = validatorCount;
            script.byzantineIndexes = byzantineIndexes;
            script.gcDepth = 10;
            script.snapshotInterval = 10;
            script.storeCustomizer = settings -> storeCustomizer.apply(
                    settings.withSegmentBytes(SEGMENT_BYTES).withFileBlockCount(10));
        });
        cluster.recordBlockRequests(0, requests);
        return cluster;
    }

    private List<Long> listBackfillHeights(long endHeight) {
        return requests.stream()
                .map(BlockRequest::firstHeight)
                .filter(height -> height < endHeight)
                .toList();
    }
}
