package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.genesis.Genesis;

/** Validator 0 catches up, and the peer that it asks first claims a false height and lies in every reply. */
class ByzantineSourceTest {
    enum SourceLie {
        ALTERED_ENTRIES,
        UNSIGNED_HEADER,
        OTHER_HEIGHT,
        ALTERED_SNAPSHOT,
        NO_REPLY
    }

    @ParameterizedTest
    @EnumSource(SourceLie.class)
    void nothingUnprovenIsOutputAndTheSourceChanges(SourceLie lie) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = 7;
            script.gcDepth = 10;
            script.snapshotInterval = lie == SourceLie.ALTERED_SNAPSHOT ? 10 : 200;
            script.byzantineIndexes = List.of(1);
        });
        cluster.stopValidator(0);
        cluster.runLoad(0, 300, List.of(2, 3, 4, 5, 6));
        ByzantinePeer source = cluster.getByzantinePeer(1);
        BlockArchive archive = cluster.getProcess(2).getArchive();
        List<PeerMessage> requests = new ArrayList<>();
        claimFalseHeight(source, (peer, message) -> {
            if (peer == 0 && message instanceof BlockRequest request) {
                requests.add(request);
                CertifiedBlock block =
                        archive.readBlock(request.firstHeight() + (lie == SourceLie.OTHER_HEIGHT ? 1 : 0));
                if (lie != SourceLie.NO_REPLY && block != null) {
                    source.network.send(
                            0,
                            new BlockReply(
                                    request.requestId(),
                                    List.of(falsifyBlock(
                                            block, lie, cluster.getGateway().computeId()))));
                }
            } else if (peer == 0 && message instanceof SnapshotRequest request) {
                requests.add(request);
                Snapshot snapshot = archive.readNewestSnapshot();
                byte[] state = snapshot.state().toByteArray();
                state[state.length / 2] ^= 1;
                source.network.send(
                        0, new SnapshotReply(request.requestId(), snapshot.checkpoint(), Bytes.wrap(state)));
            }
        });
        Set<Integer> otherSources = new TreeSet<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.sender() == 0 && delivery.message().getType().isBulk()) {
                otherSources.add(delivery.recipient());
            }
        });
        // The false claim arrives before any honest one.
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0 && delivery.sender() != 1);
        cluster.startValidator(0);
        cluster.runFor(300);
        cluster.dropDeliveries(_ -> false);

        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(20);

        assertThat(requests)
                .hasAtLeastOneElementOfType(
                        lie == SourceLie.ALTERED_SNAPSHOT ? SnapshotRequest.class : BlockRequest.class);
        assertThat(otherSources).isNotEmpty();
        assertThat(ScriptedCluster.listEntries(blocks)).hasSize(300);
        assertThat(cluster.getStatus(0).clusterHeight()).isLessThanOrEqualTo(cluster.getReportedHeight());
        assertThat(cluster.getEventCount("malformed_frames")).isZero();
    }

    @Test
    void fastestBlockSourceCannotWithholdEverySnapshot() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = 7;
            script.gcDepth = 10;
            script.snapshotInterval = 10;
            script.byzantineIndexes = List.of(1);
        });
        cluster.stopValidator(0);
        cluster.waitForHeight(1000);
        ByzantinePeer source = cluster.getByzantinePeer(1);
        BlockArchive archive = cluster.getProcess(2).getArchive();
        List<PeerMessage> requests = new ArrayList<>();
        claimFalseHeight(source, (peer, message) -> {
            if (peer == 0 && message instanceof BlockRequest request) {
                CertifiedBlock block = archive.readBlock(request.firstHeight());
                if (block != null) {
                    BlockReply.Part part = new BlockReply.Part(block);
                    source.network.send(0, new BlockReply(request.requestId(), List.of(part)));
                }
            } else if (peer == 0 && message instanceof SnapshotRequest request) {
                requests.add(request);
                source.network.send(0, new SnapshotReply(request.requestId(), null, Bytes.EMPTY));
            }
        });
        // The liar is the only source at first, and so becomes the fastest.
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0 && delivery.sender() != 1);
        cluster.startValidator(0);
        cluster.runFor(4000);
        // No honest reply arrives in the time in which a catch-up requests only snapshots.
        cluster.dropDeliveries(delivery -> delivery.sender() != 1
                && (delivery.message() instanceof BlockReply || delivery.message() instanceof SnapshotReply));
        cluster.runFor(4000);
        cluster.dropDeliveries(delivery -> delivery.sender() != 1 && delivery.message() instanceof BlockReply);

        cluster.waitUntil("height=1000", () -> cluster.getStatus(0).certifiedHeight() > 1000);
        cluster.dropDeliveries(_ -> false);
        cluster.waitForIdenticalBlocks(10);

        assertThat(requests).isNotEmpty();
        assertThat(cluster.getEventCount("snapshot_installs")).isPositive();
    }

    /** As after retention, no block arrives. The liar serves each old snapshot in turn, and so keeps the best rating. */
    @Test
    void liarThatClaimsToHaveRemovedTheNextBlockCannotTakeEverySnapshotRequest() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = 7;
            script.gcDepth = 10;
            script.snapshotInterval = 10;
            script.byzantineIndexes = List.of(1);
        });
        cluster.stopValidator(0);
        Deque<Snapshot> staleSnapshots = new ArrayDeque<>();
        for (int height = 20; height <= 600; height += 20) {
            cluster.waitForHeight(height);
            staleSnapshots.add(cluster.getProcess(2).getArchive().readNewestSnapshot());
        }
        ByzantinePeer source = cluster.getByzantinePeer(1);
        List<PeerMessage> requests = new ArrayList<>();
        source.setResponder((peer, message) -> {
            if (peer == 0 && message instanceof PeerStatus) {
                source.network.send(0, new PeerStatus(1_000_000, 1_000_000, 1_000_000, 0, new BitSet()));
            } else if (peer == 0 && message instanceof SnapshotRequest request && !staleSnapshots.isEmpty()) {
                requests.add(request);
                Snapshot snapshot = staleSnapshots.remove();
                source.network.send(0, new SnapshotReply(request.requestId(), snapshot.checkpoint(), snapshot.state()));
            }
        });
        // Faster than the rating of an untried peer.
        cluster.delayDeliveries(delivery -> delivery.message() instanceof SnapshotReply ? 330 : 0);
        cluster.dropDeliveries(delivery -> delivery.message() instanceof BlockReply);

        cluster.startValidator(0);
        cluster.waitUntil("height=600", () -> cluster.getStatus(0).certifiedHeight() >= 600);

        assertThat(requests).hasSizeBetween(1, 3);
    }

    /** Its frames answer no request, but look like the progress of a slow reply. */
    @Test
    void sourceThatSendsOtherBulkFramesCannotProlongItsSnapshotRequest() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = 7;
            script.snapshotInterval = 50;
            script.byzantineIndexes = List.of(1);
        });
        cluster.stopValidator(0);
        cluster.waitForHeight(600);
        ByzantinePeer source = cluster.getByzantinePeer(1);
        List<PeerMessage> requests = new ArrayList<>();
        claimFalseHeight(source, (_, message) -> requests.add(message));
        // As after retention, only a snapshot closes the lag.
        cluster.dropDeliveries(delivery -> delivery.message() instanceof BlockReply
                || (delivery.message() instanceof SnapshotReply
                        && requests.stream().noneMatch(SnapshotRequest.class::isInstance)));
        cluster.startValidator(0);
        cluster.waitUntil("the liar's turn", () -> requests.stream().anyMatch(SnapshotRequest.class::isInstance));

        int elapsedSeconds = 0;
        for (; cluster.getStatus(0).certifiedHeight() < 600 && elapsedSeconds < 100; elapsedSeconds++) {
            source.network.send(0, new SnapshotReply(0, null, Bytes.wrap(new byte[20_000])));
            cluster.runFor(1000);
        }

        assertThat(elapsedSeconds).isLessThanOrEqualTo(5);
        assertThat(cluster.getEventCount("malformed_frames")).isZero();
    }

    @Test
    void triedLiarGetsNoSnapshotRequestWhileUntriedPeersServeBlocks() {
        List<Integer> liarIndexes = List.of(1, 2);
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = 7;
            script.gcDepth = 10;
            script.snapshotInterval = 1000;
        });
        // The lag is below one snapshot interval, so block downloads start at once.
        cluster.waitForHeight(300);
        cluster.stopValidator(0);
        cluster.waitForHeight(1000);
        List<Integer> sources = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof SnapshotRequest) {
                sources.add(delivery.recipient());
            }
        });
        // Until both have been tried, only the liars' false statuses arrive.
        cluster.dropDeliveries(delivery -> switch (delivery.message()) {
            case PeerStatus status
            when delivery.recipient() == 0 ->
                liarIndexes.contains(delivery.sender()) ? status.firstRetainedHeight() != 1000 : sources.size() < 2;
            case SnapshotReply reply -> liarIndexes.contains(delivery.sender()) && reply.checkpoint() != null;
            default -> false;
        });
        cluster.delayDeliveries(delivery -> delivery.message() instanceof BlockReply ? 1300 : 0);
        cluster.startValidator(0);

        for (int elapsedMillis = 0; elapsedMillis < 12_000; elapsedMillis += 200) {
            liarIndexes.forEach(peer -> claimRemovedBlocks(cluster, peer, 1000, /* sendsPadding= */ true));
            cluster.runFor(200);
        }

        assertThat(sources.stream().takeWhile(liarIndexes::contains)).containsExactlyInAnyOrder(1, 2);
        assertThat(cluster.getStatus(0).certifiedHeight()).isGreaterThan(1000);
    }

    @Test
    void liarsAtConsecutiveIndexesDoNotEachHoldTheSnapshotDownload() {
        assertThat(measureCatchUpMillisBesidePaddingLiars()).isLessThan(10_000);
    }

    @Test
    void catchesUpInUnderThreeSecondsBesideLiarsThatHoldTheSnapshotDownload() {
        assertThat(measureCatchUpMillisBesidePaddingLiars()).isLessThan(3000);
    }

    @ParameterizedTest
    @CsvSource({"25, 1, 0", "7, 45000, 1"})
    void firstFSourcesThatStallDelayTheSnapshotByUnderThreeSeconds(
            int validatorCount, int gatewayCount, int stalledChunkIndex) {
        Set<Integer> liars = new TreeSet<>();
        ScriptedCluster cluster = startStalledDownload(validatorCount, gatewayCount, stalledChunkIndex, liars);

        cluster.runFor(1000);
        assertThat(cluster.getStatus(0).certifiedHeight()).isLessThan(60);
        cluster.runFor(2000);

        assertThat(liars).hasSize(Genesis.computeFaultBound(validatorCount));
        assertThat(cluster.getStatus(0).certifiedHeight()).isGreaterThanOrEqualTo(60);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void firstFSourcesThatStallDelayTheSnapshotByUnderHalfASecond() {
        ScriptedCluster cluster = startStalledDownload(7, 1, 0, new TreeSet<>());

        cluster.runFor(500);

        assertThat(cluster.getStatus(0).certifiedHeight()).isGreaterThanOrEqualTo(60);
    }

    /** The worst draw: the first f sources, which it adds to liars, stall at one chunk. No block arrives, as after retention. */
    private static ScriptedCluster startStalledDownload(
            int validatorCount, int gatewayCount, int stalledChunkIndex, Set<Integer> liars) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = validatorCount;
            script.gatewayCount = gatewayCount;
            script.gcDepth = 10;
            script.snapshotInterval = 30;
        });
        int faultBound = Genesis.computeFaultBound(validatorCount);
        cluster.stopValidator(0);
        cluster.waitForHeight(70);
        cluster.dropDeliveries(delivery -> {
            if (!(delivery.message() instanceof SnapshotRequest request)) {
                return delivery.message() instanceof BlockReply;
            }
            if (liars.size() < faultBound) {
                liars.add(delivery.recipient());
            }
            return liars.contains(delivery.recipient())
                    && request.offset() == stalledChunkIndex * PeerMessage.SYNC_REPLY_BYTES;
        });
        cluster.startValidator(0);
        cluster.waitUntil("the first request", () -> !liars.isEmpty());
        return cluster;
    }

    /** Validators 1 to 5 of 16 send padding instead of a snapshot, and no block arrives, as after retention. */
    private static long measureCatchUpMillisBesidePaddingLiars() {
        List<Integer> liarIndexes = List.of(1, 2, 3, 4, 5);
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = 16;
            script.gcDepth = 10;
            script.snapshotInterval = 10;
        });
        cluster.stopValidator(0);
        cluster.waitForHeight(60);
        cluster.dropDeliveries(delivery -> switch (delivery.message()) {
            case PeerStatus status -> delivery.recipient() == 0 && status.firstRetainedHeight() != 40;
            case SnapshotRequest _ -> liarIndexes.contains(delivery.recipient());
            default -> false;
        });
        cluster.startValidator(0);
        long elapsedMillis = 0;
        for (; cluster.getStatus(0).certifiedHeight() < 50 && elapsedMillis < 30_000; elapsedMillis += 200) {
            // The first statuses are those of the liars.
            int lastPeer = elapsedMillis == 0 ? liarIndexes.getLast() : 15;
            for (int peer = 1; peer <= lastPeer; peer++) {
                claimRemovedBlocks(cluster, peer, 40, liarIndexes.contains(peer));
            }
            cluster.runFor(200);
        }
        return elapsedMillis;
    }

    private static void claimRemovedBlocks(
            ScriptedCluster cluster, int peer, long firstRetainedHeight, boolean sendsPadding) {
        long height = cluster.getReportedHeight();
        var port = cluster.simulation.getNetwork().createPort(peer);
        port.send(0, new PeerStatus(height, height, firstRetainedHeight, 0, new BitSet()));
        if (sendsPadding) {
            port.send(0, new SnapshotReply(0, null, Bytes.wrap(new byte[8000])));
        }
    }

    /** Answers every status with a height far ahead, and passes all other messages to responder. */
    private static void claimFalseHeight(ByzantinePeer source, BiConsumer<Integer, PeerMessage> responder) {
        source.setResponder((peer, message) -> {
            if (message instanceof PeerStatus) {
                source.network.send(peer, new PeerStatus(1_000_000, 1_000_000, 1, 0, new BitSet()));
            } else {
                responder.accept(peer, message);
            }
        });
    }

    private static BlockReply.Part falsifyBlock(CertifiedBlock block, SourceLie lie, Digest gatewayId) {
        BlockHeader real = block.getHeader();
        if (lie == SourceLie.OTHER_HEIGHT) {
            return new BlockReply.Part(block);
        }
        int entryCount = lie == SourceLie.UNSIGNED_HEADER ? 1 : real.entryCount();
        List<Entry> entries = LongStream.range(real.firstPosition(), real.firstPosition() + entryCount)
                .mapToObj(position ->
                        new Entry(position, EntryKind.INSTRUCTION, 0, gatewayId, position, position, Bytes.EMPTY))
                .toList();
        if (lie != SourceLie.UNSIGNED_HEADER) {
            // An empty block has only its batch to alter.
            return new BlockReply.Part(
                    block.checkpoint(),
                    entries.isEmpty() ? List.of() : block.batch(),
                    block.records(),
                    block.inboxes().getLengths(),
                    0,
                    entries);
        }
        BlockHeader header = new BlockHeader(
                real.height(),
                real.previousDigest(),
                real.firstPosition(),
                entryCount,
                0,
                new MerkleTree(entries).getRoot(),
                real.batchDigest(),
                real.timestampMillis(),
                Digest.ZERO,
                0);
        return new BlockReply.Part(new Checkpoint(header, block.checkpoint().signature()), block.batch(), 0, entries);
    }
}
