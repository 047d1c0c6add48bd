package org.nauset.consensus.epoch;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.block.CertifiedChain;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.EpochFrame;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.message.StoredHeights;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.consensus.sync.SyncServer;
import org.nauset.protocol.encoding.ByteReader;

/**
 * Sends statuses and serves blocks and snapshots where no voting core does: to joining, removed and muted validators, and
 * to all peers while this validator does not vote. Indexes are member indexes.
 */
final class FollowerService {
    private static final long STATUS_INTERVAL_MILLIS = 500;
    /** Under the standard load, 86 joining validators need 1.2 GB/s, or 28 MB/s from each of 43 sources. */
    private static final long SERVED_BYTES_PER_MILLISECOND = 48 << 10;

    private final int ownIndex;
    private final PeerDirectory directory;
    private final RunnerPorts ports;
    private @Nullable SyncServer server;
    private int servedMemberCount;
    private long nextStatusMillis = Long.MIN_VALUE;
    private long announcedHeight;

    FollowerService(int ownIndex, PeerDirectory directory, RunnerPorts ports) {
        this.ownIndex = ownIndex;
        this.directory = directory;
        this.ports = ports;
    }

    /** An archive can hold blocks above certifiedHeight, one of which may have removed the member. */
    void handleBlockRequest(int memberIndex, BlockRequest request, long certifiedHeight) {
        long lastHeight = directory.getLastReadableHeight(memberIndex);
        if (lastHeight > 0 && !directory.isMuted(memberIndex)) {
            getServer().handleBlockRequest(memberIndex, request.limitHeight(Math.min(lastHeight, certifiedHeight)));
        }
    }

    /** A removed member gets no snapshot above its last block, because that shows the later activity of all gateways. */
    void handleSnapshotRequest(int memberIndex, SnapshotRequest request) {
        long lastHeight = directory.getLastReadableHeight(memberIndex);
        if (lastHeight > 0 && !directory.isMuted(memberIndex)) {
            getServer().handleSnapshotRequest(memberIndex, request, lastHeight);
        }
    }

    /** Returns when to call it again. */
    long runStep(EpochSession session) {
        long nowMillis = ports.clock().getMonotonicMillis();
        CertifiedChain chain = session.core.getChain();
        if (nowMillis >= nextStatusMillis) {
            nextStatusMillis = nowMillis + STATUS_INTERVAL_MILLIS;
            directory.getMemberIndexes().forEach(memberIndex -> sendStatus(memberIndex, session));
        } else if (chain.getCertifiedHeight() > announcedHeight
                && session.getCertifiedChange().start() != null) {
            // The next epoch's first quorum may need the joining validators, so they learn of each block at once.
            session.getCertifiedChange().getStart().proposal().committee().members().stream()
                    .filter(member -> session.isVoting() && session.findPeerIndex(member.memberIndex()) < 0)
                    .filter(member -> PeerStatus.isAnnouncer(
                            session.getCommittee(), ownIndex, member.memberIndex(), chain.getCertifiedHeight()))
                    .forEach(member -> sendStatus(member.memberIndex(), session));
        }
        announcedHeight = chain.getCertifiedHeight();
        return Math.min(nextStatusMillis, server == null ? Long.MAX_VALUE : server.serveRequests());
    }

    /** The status claims every unit and fork proof, so that its recipient repeats none. */
    void sendStatus(int memberIndex, EpochSession session) {
        if (memberIndex == ownIndex
                || (session.isVoting() && !session.isStopped() && session.findPeerIndex(memberIndex) >= 0)) {
            return;
        }
        CertifiedChain chain = session.core.getChain();
        BitSet knownForkers = new BitSet();
        knownForkers.set(0, session.getCommittee().getValidatorCount());
        PeerStatus status = new PeerStatus(
                chain.getCertifiedHeight(),
                chain.getDurableSnapshotHeight(),
                ports.store().getArchive().getFirstRetainedHeight(),
                ByteReader.MAX_COUNTER,
                knownForkers);
        ports.network().sendEncoded(memberIndex, status, new EpochFrame(session.getNumber(), status.encode()).encode());
        // Backfill, and the decision to delete a retired validator's data, depend on these reports.
        if (directory.isRemoved(ownIndex) != directory.isRemoved(memberIndex)) {
            ports.network()
                    .send(
                            memberIndex,
                            StoredHeights.createBounded(
                                    ports.store().getArchive().getStoredHeights()));
        }
    }

    private SyncServer getServer() {
        if (server == null || directory.getMemberIndexes().getLast() >= servedMemberCount) {
            servedMemberCount = directory.getMemberIndexes().getLast() + 1;
            PeerNetwork network = new EpochNetwork(
                    ports.network(), 0, IntStream.range(0, servedMemberCount), ownIndex, directory::addForker);
            server = new SyncServer(
                    servedMemberCount,
                    SERVED_BYTES_PER_MILLISECOND,
                    ports.createCorePorts(ports.tasks(), network, ports.envelopes()));
        }
        return server;
    }
}
