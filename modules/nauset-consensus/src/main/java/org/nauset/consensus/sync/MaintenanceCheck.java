package org.nauset.consensus.sync;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.port.MaintenanceStatus;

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
    private final PeerHeights peerHeights;
    private final HistoryReports reports;
    /** True for a peer that is proven faulty. Rounds that need its units take seconds. */
    private final IntPredicate isFaulty;

    private final long[] newestRounds;
    /** By validator, until when it counts as signing. */
    private final long[] signingUntilMillis;

    private MaintenanceStatus status = MaintenanceStatus.STARTING;
    private long nextRefreshMillis = Long.MIN_VALUE;
    /** The certified height of one to two times REPORT_DELAY_MILLIS ago. */
    private long reportableHeight = Long.MAX_VALUE - 1;

    private long sampledHeight = reportableHeight;
    private long nextSampleMillis = Long.MIN_VALUE;

    public MaintenanceCheck(
            CoreContext context,
            UnitGraph graph,
            PeerHeights peerHeights,
            HistoryReports reports,
            IntPredicate isFaulty) {
        this.context = context;
        this.graph = graph;
        this.peerHeights = peerHeights;
        this.reports = reports;
        this.isFaulty = isFaulty;
        newestRounds = new long[context.getValidatorCount()];
        signingUntilMillis = new long[context.getValidatorCount()];
        Arrays.fill(signingUntilMillis, Long.MIN_VALUE);
    }

    /** The peer may have restarted, so only its later units count. */
    public void handlePeerConnected(int peer) {
        newestRounds[peer] = graph.getNewestRound(peer);
        signingUntilMillis[peer] = Long.MIN_VALUE;
    }

    public MaintenanceStatus getStatus() {
        return status;
    }

    public void refreshStatusIfDue(boolean isMuted) {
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
        for (int index = 0; index < newestRounds.length; index++) {
            long round = graph.getNewestRound(index);
            // A validator that waits for a quorum has not stopped.
            if (round > newestRounds[index] || (index == ownIndex && (round >= clusterRound || wasFrozen))) {
                signingUntilMillis[index] = nowMillis + SIGNING_TIMEOUT_MILLIS;
            }
            newestRounds[index] = round;
        }
        if (nowMillis >= nextSampleMillis) {
            nextSampleMillis = nowMillis + REPORT_DELAY_MILLIS;
            reportableHeight = sampledHeight;
            sampledHeight = graph.getCertifiedHeight();
        }
        String restartObstacle = context.isVoting() ? findRestartObstacle(clusterRound) : null;
        status = new MaintenanceStatus(
                isMuted,
                !context.isVoting() || nowMillis >= signingUntilMillis[ownIndex],
                restartObstacle,
                restartObstacle != null ? restartObstacle : findHistoryObstacle());
    }

    private @Nullable String findRestartObstacle(long clusterRound) {
        List<Integer> inactivePeers = streamPeers()
                .filter(peer -> !isConnected(peer)
                        || isFaulty.test(peer)
                        || context.getNowMillis() >= signingUntilMillis[peer]
                        || newestRounds[peer] < clusterRound - MAX_SIGNER_LAG_ROUNDS)
                .boxed()
                .toList();
        int signerCount = context.getValidatorCount() - 1 - inactivePeers.size();
        int quorumSize = context.cluster().getCommittee().getQuorumSize();
        return signerCount >= quorumSize
                ? null
                : "signingPeerCount=" + signerCount + "; expected at least quorumSize=" + quorumSize + ". Peers "
                        + inactivePeers + " are proven faulty, disconnected or not seen to sign";
    }

    private @Nullable String findHistoryObstacle() {
        List<Integer> connectedPeers =
                streamPeers().filter(this::isConnected).boxed().toList();
        List<LongRanges> peerReports = connectedPeers.stream()
                .map(reports::findReport)
                .filter(Objects::nonNull)
                .toList();
        int copyCount = context.cluster().getCommittee().getFaultBound() + 1;
        LongRanges scarceHeights = context.ports()
                .store()
                .getArchive()
                .getLogHeights()
                .intersect(LongRanges.of(1, reportableHeight))
                .subtract(HistoryReports.findCommonHeights(peerReports, copyCount));
        if (scarceHeights.isEmpty()) {
            return null;
        }
        List<Integer> unreportedPeers = connectedPeers.stream()
                .filter(peer -> reports.findReport(peer) == null)
                .toList();
        return "fewer than " + copyCount + " peers report blockCount=" + scarceHeights.countValues()
                + " of this log, from height=" + scarceHeights.getFirst() + " to " + scarceHeights.getLast()
                + (unreportedPeers.isEmpty()
                        ? ""
                        : ". Peers " + unreportedPeers + " send no report, as in release 0.1.0");
    }

    private IntStream streamPeers() {
        return IntStream.range(0, context.getValidatorCount()).filter(peer -> peer != context.getOwnIndex());
    }

    /** A muted peer's connections are closed. */
    private boolean isConnected(int peer) {
        return peerHeights.findStatus(peer) != null && context.ports().network().getSendCapacityBytes(peer) > 0;
    }
}
