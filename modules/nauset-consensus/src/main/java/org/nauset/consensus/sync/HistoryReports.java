package org.nauset.consensus.sync;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.StoredHeights;

/** Exchanges the stored heights with the peers. */
public final class HistoryReports {
    public static final long REPORT_INTERVAL_MILLIS = 1000;

    private final CoreContext context;
    private final Map<Integer, LongRanges> reportsByPeer = new HashMap<>();
    private long nextReportMillis = Long.MIN_VALUE;

    public HistoryReports(CoreContext context) {
        this.context = context;
    }

    public void handlePeerConnected(int peer) {
        // The peer may have a new disk.
        reportsByPeer.remove(peer);
        context.ports().network().send(peer, createReport());
    }

    public void handleReport(int peer, StoredHeights report) {
        reportsByPeer.put(peer, report.heights());
    }

    void sendReportIfDue() {
        if (context.getNowMillis() >= nextReportMillis) {
            nextReportMillis = context.getNowMillis() + REPORT_INTERVAL_MILLIS;
            context.outbox().broadcastWithin(REPORT_INTERVAL_MILLIS / 4, createReport());
        }
    }

    public @Nullable LongRanges findReport(int peer) {
        return reportsByPeer.get(peer);
    }

    /** The peer's report, and the retained heights above it that its status implies. */
    public LongRanges estimateHeights(int peer, PeerStatus status) {
        LongRanges report = reportsByPeer.getOrDefault(peer, LongRanges.EMPTY);
        return report.unite(
                LongRanges.of(Math.max(report.getLast() + 1, status.firstRetainedHeight()), status.certifiedHeight()));
    }

    /** The heights that are in at least minCount of the claims. */
    public static LongRanges findCommonHeights(Collection<LongRanges> claims, int minCount) {
        List<LongRanges.Range> ranges =
                claims.stream().flatMap(claim -> claim.listRanges().stream()).toList();
        long[] firstHeights =
                ranges.stream().mapToLong(LongRanges.Range::first).sorted().toArray();
        long[] lastHeights =
                ranges.stream().mapToLong(LongRanges.Range::last).sorted().toArray();
        // Between these bounds, at least endedCount + minCount ranges have begun and at most endedCount have ended.
        return LongRanges.ofRanges(IntStream.rangeClosed(0, ranges.size() - minCount)
                .mapToObj(endedCount ->
                        new LongRanges.Range(firstHeights[endedCount + minCount - 1], lastHeights[endedCount]))
                .filter(range -> range.first() <= range.last()));
    }

    private StoredHeights createReport() {
        return StoredHeights.createBounded(context.ports().store().getArchive().getStoredHeights());
    }
}
