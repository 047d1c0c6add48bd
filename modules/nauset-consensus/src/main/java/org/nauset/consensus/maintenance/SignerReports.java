package org.nauset.consensus.maintenance;

import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.SignerQuery;
import org.nauset.consensus.message.SignerReport;
import org.nauset.protocol.encoding.ByteReader;

/**
 * Asks the peers when they last signed and to whom they are connected. Their units show neither: a unit may arrive long after
 * it was signed, and through a relay.
 */
final class SignerReports {
    private static final long QUERY_INTERVAL_MILLIS = 500;

    /** From its query. Several query intervals. */
    private static final long REPORT_TIMEOUT_MILLIS = 3000;

    private final CoreContext context;
    private final Map<Integer, SignerReport> reportsByPeer = new HashMap<>();
    private @Nullable Long ownSignedMillis;
    private long nextQueryMillis = Long.MIN_VALUE;

    SignerReports(CoreContext context) {
        this.context = context;
    }

    void handleOwnUnit() {
        ownSignedMillis = context.getNowMillis();
    }

    void handleQuery(int peer, SignerQuery query, BitSet connectedPeers) {
        long millisSinceSigning =
                ownSignedMillis == null ? ByteReader.MAX_COUNTER : context.getNowMillis() - ownSignedMillis;
        context.outbox()
                .replyWithin(
                        QUERY_INTERVAL_MILLIS / 4,
                        peer,
                        new SignerReport(query.sentMillis(), millisSinceSigning, connectedPeers));
    }

    void handleReport(int peer, SignerReport report) {
        reportsByPeer.put(peer, report);
    }

    /** Also forgets the reports that have expired. */
    void sendQueryIfDue() {
        long nowMillis = context.getNowMillis();
        reportsByPeer
                .values()
                .removeIf(report ->
                        report.queryMillis() > nowMillis || report.queryMillis() <= nowMillis - REPORT_TIMEOUT_MILLIS);
        if (nowMillis >= nextQueryMillis) {
            nextQueryMillis = nowMillis + QUERY_INTERVAL_MILLIS;
            context.outbox().broadcastWithin(QUERY_INTERVAL_MILLIS / 4, new SignerQuery(nowMillis));
        }
    }

    boolean hasSignedWithin(int peer, long timeoutMillis) {
        SignerReport report = reportsByPeer.get(peer);
        return report != null
                && report.millisSinceSigning() < timeoutMillis - (context.getNowMillis() - report.queryMillis());
    }

    /**
     * Returns a subset of peers in which each is connected to all others. It omits the peer with the most missing connections
     * until none is missing, so a larger subset may exist.
     */
    BitSet selectConnectedPeers(BitSet peers) {
        Map<Integer, BitSet> unconnectedPeers = new TreeMap<>();
        peers.stream().forEach(peer -> unconnectedPeers.put(peer, new BitSet()));
        unconnectedPeers.forEach((peer, unconnected) -> {
            SignerReport report = reportsByPeer.get(peer);
            peers.stream()
                    .filter(other -> other != peer
                            && report != null
                            && !report.connectedPeers().get(other))
                    .forEach(other -> {
                        unconnected.set(other);
                        Objects.requireNonNull(unconnectedPeers.get(other)).set(peer);
                    });
        });
        BitSet selected = (BitSet) peers.clone();
        while (unconnectedPeers.values().stream().anyMatch(unconnected -> !unconnected.isEmpty())) {
            int omitted = Collections.max(
                            unconnectedPeers.entrySet(),
                            Map.Entry.comparingByValue(Comparator.comparingInt(BitSet::cardinality)))
                    .getKey();
            selected.clear(omitted);
            unconnectedPeers.remove(omitted);
            unconnectedPeers.values().forEach(unconnected -> unconnected.clear(omitted));
        }
        return selected;
    }
}
