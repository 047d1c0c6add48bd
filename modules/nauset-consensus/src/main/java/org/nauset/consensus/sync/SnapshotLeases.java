package org.nauset.consensus.sync;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Bytes;

/**
 * Cuts snapshots into chunks, and keeps a superseded one in memory while peers download it. A peer holds one lease, which
 * only its request for the next chunk renews and which no other peer can end. See journal/snapshot-leases.md.
 */
public final class SnapshotLeases {
    /** New downloads never join the older one, so its leases end within one timeout per chunk. */
    private static final int MAX_LEASED_SNAPSHOT_COUNT = 2;

    /** The time for a requester to download the blocks that have followed its snapshot. */
    private static final long BLOCK_RETENTION_MILLIS = 60_000;

    private record Lease(Snapshot snapshot, int nextOffset, long expiryMillis) {}

    private final Supplier<@Nullable Snapshot> newestSnapshot;
    private final long timeoutMillis;
    private final Map<Integer, Lease> leasesByPeer = new TreeMap<>();

    /** By the height of a leased snapshot, until when the blocks above it are needed. */
    private final NavigableMap<Long, Long> retentionEndsMillis = new TreeMap<>();

    public SnapshotLeases(Supplier<@Nullable Snapshot> newestSnapshot, long timeoutMillis) {
        this.newestSnapshot = newestSnapshot;
        this.timeoutMillis = timeoutMillis;
    }

    public void expireLeases(long nowMillis) {
        leasesByPeer.values().removeIf(lease -> nowMillis >= lease.expiryMillis());
        retentionEndsMillis.values().removeIf(endMillis -> nowMillis >= endMillis);
    }

    /** The lowest height of a recently leased snapshot, or Long.MAX_VALUE. Such a snapshot is old when it arrives. */
    long getLowestLeasedHeight() {
        return retentionEndsMillis.isEmpty() ? Long.MAX_VALUE : retentionEndsMillis.firstKey();
    }

    /** Copies no bytes. */
    public SnapshotReply serveChunk(int peer, SnapshotRequest request, long nowMillis) {
        Lease lease = leasesByPeer.remove(peer);
        int offset = request.offset();
        Snapshot snapshot = null;
        if (offset == 0) {
            snapshot = selectSnapshot();
        } else if (lease != null && lease.nextOffset() == offset) {
            snapshot = lease.snapshot();
        }
        if (snapshot == null) {
            return new SnapshotReply(request.requestId(), null, Bytes.EMPTY);
        }
        int remainingBytes = snapshot.state().getLength() - offset;
        int chunkBytes = Math.min(PeerMessage.SYNC_REPLY_BYTES, remainingBytes);
        if (chunkBytes < remainingBytes) {
            leasesByPeer.put(peer, new Lease(snapshot, offset + chunkBytes, nowMillis + timeoutMillis));
            retentionEndsMillis.put(snapshot.getHeight(), nowMillis + BLOCK_RETENTION_MILLIS);
        }
        return new SnapshotReply(
                request.requestId(), snapshot.checkpoint(), snapshot.state().slice(offset, chunkBytes));
    }

    private @Nullable Snapshot selectSnapshot() {
        NavigableMap<Long, Snapshot> leasedByHeight = new TreeMap<>();
        leasesByPeer
                .values()
                .forEach(lease -> leasedByHeight.put(lease.snapshot().getHeight(), lease.snapshot()));
        return leasedByHeight.size() < MAX_LEASED_SNAPSHOT_COUNT
                ? newestSnapshot.get()
                : leasedByHeight.lastEntry().getValue();
    }
}
