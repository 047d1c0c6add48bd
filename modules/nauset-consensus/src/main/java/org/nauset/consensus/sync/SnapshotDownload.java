package org.nauset.consensus.sync;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.block.BlockChain;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Downloads the snapshot that one peer offers, chunk by chunk, and installs it. */
final class SnapshotDownload {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotDownload.class);
    private static final int NO_PEER = -1;

    private final CoreContext context;
    private final SyncSources sources;
    private final BlockChain chain;
    private int sourcePeer = NO_PEER;
    private @Nullable Checkpoint checkpoint;
    private ByteWriter state = new ByteWriter(0);
    private @Nullable Snapshot verifiedSnapshot;

    SnapshotDownload(CoreContext context, SyncSources sources, BlockChain chain) {
        this.context = context;
        this.sources = sources;
        this.chain = chain;
    }

    boolean isRunning() {
        return sourcePeer != NO_PEER;
    }

    void startDownload(int peer) {
        sourcePeer = peer;
        requestChunk();
    }

    void expireDownload() {
        if (isRunning() && sources.isOverdue(sourcePeer)) {
            finishDownload(false);
        }
    }

    void handleReply(int peer, SnapshotReply reply) {
        if (peer != sourcePeer || !sources.acceptReply(peer, reply.requestId())) {
            return;
        }
        Checkpoint offered = reply.checkpoint();
        if (offered == null
                || !chain.canInstallSnapshot(offered.header().height())
                || (checkpoint != null && !checkpoint.equals(offered))) {
            finishDownload(false);
            return;
        }
        try {
            verifiedSnapshot = appendChunk(offered, reply.chunk());
        } catch (MalformedException exception) {
            LOGGER.warn("rejected a snapshot from validator={}: {}", peer, exception.getMessage());
            finishDownload(false);
            return;
        }
        if (verifiedSnapshot == null) {
            requestChunk();
        }
    }

    /**
     * Installs the downloaded snapshot once an honest peer has durably reached its height, and returns true if it did. Otherwise
     * faulty validators, as the only holders of some checkpoints, could make every honest validator skip those blocks.
     */
    boolean installSnapshotIfConfirmed(long confirmedHeight) {
        Snapshot snapshot = verifiedSnapshot;
        if (snapshot == null || snapshot.getHeight() > confirmedHeight) {
            return false;
        }
        if (!chain.canInstallSnapshot(snapshot.getHeight())) {
            finishDownload(true);
            return false;
        }
        LOGGER.info("installing the snapshot at height={} from validator={}", snapshot.getHeight(), sourcePeer);
        finishDownload(true);
        chain.installSnapshot(snapshot);
        return true;
    }

    /** Returns the verified snapshot after its last chunk. */
    private @Nullable Snapshot appendChunk(Checkpoint offered, Bytes chunk) {
        if (checkpoint == null) {
            offered.verifySignature(
                    context.cluster().getSigningContext(), context.cluster().getCheckpointKey());
            checkpoint = offered;
        }
        int remainingBytes = offered.header().snapshotBytes() - state.getLength();
        int expectedBytes = Math.min(remainingBytes, PeerMessage.SYNC_REPLY_BYTES);
        MalformedException.checkRange("chunkBytes", chunk.getLength(), expectedBytes, expectedBytes);
        state.writeFixedBytes(chunk);
        if (remainingBytes > expectedBytes) {
            return null;
        }
        Snapshot snapshot = new Snapshot(offered, state.toBytes());
        snapshot.verifyState();
        return snapshot;
    }

    private void requestChunk() {
        sources.sendRequest(sourcePeer, requestId -> new SnapshotRequest(requestId, state.getLength()));
    }

    private void finishDownload(boolean isSuccessful) {
        sources.finishDownload(sourcePeer, isSuccessful);
        sourcePeer = NO_PEER;
        checkpoint = null;
        verifiedSnapshot = null;
        state = new ByteWriter(0);
    }
}
