package org.nauset.consensus.maintenance;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SignerQuery;
import org.nauset.consensus.message.SignerReport;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.port.MaintenanceStatus;
import org.nauset.consensus.port.RoundWait;
import org.nauset.consensus.sync.HistoryReports;
import org.nauset.consensus.sync.PeerHeights;

/** Works out which validators sign, and whether ordering and the history would survive without this one. */
public final class MaintenanceCheck {
    private static final long REFRESH_INTERVAL_MILLIS = 250;
    /** Ten idle rounds. */
    private static final long SIGNING_TIMEOUT_MILLIS = 5000;
    /** A validator further behind than this does not help to form quorums. One second at the default interval. */
    public static final long MAX_SIGNER_LAG_ROUNDS = 20;
    /** Peers need this long to report a new block. */
    private static final long REPORT_DELAY_MILLIS = 2 * HistoryReports.REPORT_INTERVAL_MILLIS;

    private final CoreContext context;
    private final UnitGraph graph;
    private final OrderingHistory history;
    private final UnorderedUnits unorderedUnits = new UnorderedUnits(SIGNING_TIMEOUT_MILLIS);
    private final PeerHeights peerHeights;
    private final HistoryReports reports;
    private final SignerReports signers;
    /** True for a peer that is proven faulty. Rounds that need its units take seconds. */
    private final IntPredicate isFaulty;

    private final long[] newestRounds;
    /** By validator, until when it counts as signing. */
    private final long[] signingUntilMillis;

    private MaintenanceStatus status = MaintenanceStatus.STARTING;
    private long nextRefreshMillis = Long.MIN_VALUE;
    private BitSet connectedPeers = new BitSet();
    private boolean hasEpochOrdered;
    private boolean isRetired;
    /** The certified height of one to two times REPORT_DELAY_MILLIS ago. */
    private long reportableHeight = Long.MAX_VALUE - 1;

    private long sampledHeight = reportableHeight;
    private long nextSampleMillis = Long.MIN_VALUE;

    public MaintenanceCheck(
            CoreContext context,
            UnitGraph graph,
            OrderingHistory history,
            PeerHeights peerHeights,
            HistoryReports reports,
            IntPredicate isFaulty) {
        this.context = context;
        this.graph = graph;
        this.history = history;
        this.peerHeights = peerHeights;
        this.reports = reports;
        signers = new SignerReports(context);
        this.isFaulty = isFaulty;
        newestRounds = new long[context.getValidatorCount()];
        signingUntilMillis = new long[context.getValidatorCount()];
        Arrays.fill(signingUntilMillis, Long.MIN_VALUE);
    }

    /** Peers serve no block to a removed validator, so its archive can be completed only from its own log. */
    public void markRetired() {
        isRetired = true;
    }

    /** The peer may have restarted, so only its later units count. */
    public void handlePeerConnected(int peer) {
        newestRounds[peer] = graph.getNewestRound(peer);
        signingUntilMillis[peer] = Long.MIN_VALUE;
    }

    /** Call when this process has sent a new unit. */
    public void handleOwnUnit(long round) {
        unorderedUnits.recordUnit(round, context.getNowMillis());
        signers.handleOwnUnit();
    }

    public void handleQuery(int peer, SignerQuery query) {
        signers.handleQuery(peer, query, connectedPeers);
    }

    public void handleReport(int peer, SignerReport report) {
        signers.handleReport(peer, report);
    }

    /** No refresh follows, and the next epoch's core may be a long time away. */
    public void handleStop() {
        String obstacle = "this validator is between two epochs";
        status = status.withObstacles(obstacle, obstacle);
    }

    public MaintenanceStatus getStatus() {
        return status;
    }

    /** @param waitReason what the next own unit waits for */
    public void refreshStatusIfDue(boolean isMuted, RoundWait waitReason) {
        long nowMillis = context.getNowMillis();
        long clusterRound = Math.max(graph.getQuorumRound(), peerHeights.getClusterHeight());
        int ownIndex = context.getOwnIndex();
        boolean hasResumed = context.isVoting()
                && status.hasStoppedSigning()
                && graph.getNewestRound(ownIndex) > newestRounds[ownIndex];
        if (nowMillis < nextRefreshMillis && !hasResumed) {
            return;
        }
        // A process that was frozen has had no chance to sign.
        boolean wasFrozen = nowMillis >= nextRefreshMillis + SIGNING_TIMEOUT_MILLIS / 2 && !status.hasStoppedSigning();
        nextRefreshMillis = nowMillis + REFRESH_INTERVAL_MILLIS;
        // A validator that waits for a quorum has not stopped. One that waits for its key or its disk has, also in a
        // pause.
        boolean isAwaitingPeers = context.isVoting()
                && graph.getNewestRound(ownIndex) >= clusterRound
                && waitReason != RoundWait.SIGNATURE
                && waitReason != RoundWait.SYNC;
        for (int index = 0; index < newestRounds.length; index++) {
            long round = graph.getNewestRound(index);
            if (round > newestRounds[index] || (index == ownIndex && (isAwaitingPeers || wasFrozen))) {
                signingUntilMillis[index] = nowMillis + SIGNING_TIMEOUT_MILLIS;
            }
            newestRounds[index] = round;
        }
        if (nowMillis >= nextSampleMillis) {
            nextSampleMillis = nowMillis + REPORT_DELAY_MILLIS;
            reportableHeight = sampledHeight;
            sampledHeight = graph.getCertifiedHeight();
        }
        connectedPeers = selectPeers(this::isConnected);
        String restartObstacle;
        if (context.isVoting()) {
            signers.sendQueryIfDue();
            restartObstacle = findRestartObstacle(clusterRound);
        } else {
            restartObstacle = findBoundaryObstacle();
        }
        status = new MaintenanceStatus(
                isMuted,
                !context.isVoting() || nowMillis >= signingUntilMillis[ownIndex],
                context.isVoting()
                        && unorderedUnits.hasLateUnit(
                                history.getNewestRound(ownIndex), graph.getCertifiedHeight(), nowMillis),
                restartObstacle,
                restartObstacle != null ? restartObstacle : findHistoryObstacle());
    }

    private @Nullable String findRestartObstacle(long clusterRound) {
        BitSet signingPeers = selectPeers(peer -> connectedPeers.get(peer)
                && !isFaulty.test(peer)
                && context.getNowMillis() < signingUntilMillis[peer]
                && newestRounds[peer] >= clusterRound - MAX_SIGNER_LAG_ROUNDS
                && signers.hasSignedWithin(peer, SIGNING_TIMEOUT_MILLIS));
        int quorumSize = context.cluster().getCommittee().getQuorumSize();
        if (signingPeers.cardinality() < quorumSize) {
            return "signingPeerCount=" + signingPeers.cardinality() + "; expected at least quorumSize=" + quorumSize
                    + ". Peers " + listPeers(peer -> !signingPeers.get(peer))
                    + " are proven faulty, disconnected or not seen to sign";
        }
        BitSet remainingPeers = signers.selectConnectedPeers(signingPeers);
        return remainingPeers.cardinality() >= quorumSize
                ? null
                : "only signingPeerCount=" + remainingPeers.cardinality()
                        + " are connected to one another; expected at least quorumSize="
                        + quorumSize + ". Peers "
                        + listPeers(peer -> signingPeers.get(peer) && !remainingPeers.get(peer))
                        + " lack a connection to another signing peer";
    }

    /** Until the epoch has ordered, its quorum may need the previous epoch's last blocks from a validator that does not vote. */
    private @Nullable String findBoundaryObstacle() {
        long startHeight = context.cluster().getEpoch().startHeight();
        int requiredCount = context.cluster().getCommittee().getFaultBound() + 1;
        hasEpochOrdered |= startHeight == 0
                || graph.getCertifiedHeight() > startHeight
                || listPeers(peer -> claimsHeightAbove(peer, startHeight)).size() >= requiredCount;
        return hasEpochOrdered
                ? null
                : "fewer than " + requiredCount + " peers report a block of epoch="
                        + context.cluster().getEpoch().getNumber()
                        + ", which may still need this validator's blocks up to height=" + startHeight;
    }

    private boolean claimsHeightAbove(int peer, long height) {
        PeerStatus claim = peerHeights.findStatus(peer);
        return claim != null && claim.certifiedHeight() > height;
    }

    private @Nullable String findHistoryObstacle() {
        List<LongRanges> peerReports = connectedPeers.stream()
                .mapToObj(reports::findReport)
                .filter(Objects::nonNull)
                .toList();
        int copyCount = context.cluster().getCommittee().getFaultBound() + 1;
        BlockArchive archive = context.ports().store().getArchive();
        // After a read error, a block that counts as missing may still be in the data directory.
        LongRanges unreadableHeights = archive.hasUnreadableBlocks()
                ? context.ports().store().getHistoryGaps().missingHeights()
                : LongRanges.EMPTY;
        LongRanges scarceHeights = archive.getLogHeights()
                .unite(unreadableHeights)
                .intersect(LongRanges.of(1, reportableHeight))
                .subtract(HistoryReports.findCommonHeights(peerReports, copyCount));
        if (scarceHeights.isEmpty()) {
            LongRanges unarchivedHeights = isRetired ? archive.getUnarchivedHeights() : LongRanges.EMPTY;
            return unarchivedHeights.isEmpty()
                    ? null
                    : "the archive or its bucket still lacks blockCount=" + unarchivedHeights.countValues()
                            + " of this log, which no peer would supply to a removed validator";
        }
        return "fewer than " + copyCount + " peers report blockCount=" + scarceHeights.countValues()
                + " of this log, from height=" + scarceHeights.getFirst() + " to " + scarceHeights.getLast();
    }

    private BitSet selectPeers(IntPredicate filter) {
        return IntStream.range(0, context.getValidatorCount())
                .filter(peer -> peer != context.getOwnIndex() && filter.test(peer))
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    /** Returns member indexes, by which operators know the validators. */
    private List<Integer> listPeers(IntPredicate filter) {
        return selectPeers(filter).stream().mapToObj(context::getMemberIndex).toList();
    }

    /** A muted peer's connections are closed. */
    private boolean isConnected(int peer) {
        return peerHeights.findStatus(peer) != null && context.ports().network().getSendCapacityBytes(peer) > 0;
    }
}
