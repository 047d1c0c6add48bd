package org.nauset.consensus.sync;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.block.BlockChain;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.sync.SyncSources.Outcome;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Downloads the snapshot that a peer offers, chunk by chunk, and installs it. */
final class SnapshotDownloads {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotDownloads.class);
    /** Several status intervals. */
    private static final long CONFIRMATION_TIMEOUT_MILLIS = 3000;

    private static final class SnapshotDownload extends Download {
        final ByteWriter content = new ByteWriter(0);

        @Nullable
        Checkpoint checkpoint;

        @Nullable
        Snapshot verifiedSnapshot;

        long confirmationDeadlineMillis;

        SnapshotDownload(int peer) {
            super(peer);
        }
    }

    private final CoreContext context;
    private final SyncSources sources;
    private final BlockChain chain;

    SnapshotDownloads(CoreContext context, SyncSources sources, BlockChain chain) {
        this.context = context;
        this.sources = sources;
        this.chain = chain;
    }

    /** Ignores a download whose source has sent nothing of the first chunk for idleTimeoutMillis. */
    boolean isRunning(long idleTimeoutMillis) {
        return sources.listDownloads(SnapshotDownload.class).stream()
                .anyMatch(download -> download.checkpoint != null
                        || context.getNowMillis() < download.progressMillis + idleTimeoutMillis);
    }

    void startDownload(int peer) {
        requestChunk(new SnapshotDownload(peer));
    }

    void handleReply(int peer, SnapshotReply reply) {
        SnapshotDownload download = sources.acceptReply(SnapshotDownload.class, peer, reply.requestId());
        if (download == null) {
            return;
        }
        Checkpoint offered = reply.checkpoint();
        if (offered == null
                || !chain.canInstallSnapshot(offered.header().height())
                || (download.checkpoint != null && !download.checkpoint.equals(offered))) {
            sources.finishDownload(download, Outcome.FAILED);
            return;
        }
        try {
            appendChunk(download, offered, reply.chunk());
        } catch (MalformedException exception) {
            LOGGER.warn(
                    "rejected a snapshot from validator={}: {}", context.getMemberIndex(peer), exception.getMessage());
            sources.finishDownload(download, Outcome.FAILED);
        }
    }

    /**
     * Installs a downloaded snapshot once an honest peer has durably reached its height, and returns true if it did. Otherwise
     * faulty validators, as the only holders of some checkpoints, could make every honest validator skip those blocks.
     */
    boolean installSnapshotIfConfirmed(long confirmedHeight) {
        for (SnapshotDownload download : sources.listDownloads(SnapshotDownload.class)) {
            Snapshot snapshot = download.verifiedSnapshot;
            if (snapshot != null && snapshot.getHeight() <= confirmedHeight) {
                sources.finishDownload(download, Outcome.SUPPLIED);
                if (chain.canInstallSnapshot(snapshot.getHeight())) {
                    LOGGER.info(
                            "installing the snapshot at height={} from validator={}",
                            snapshot.getHeight(),
                            context.getMemberIndex(download.peer));
                    chain.installSnapshot(snapshot);
                    return true;
                }
            } else if (snapshot != null && context.getNowMillis() >= download.confirmationDeadlineMillis) {
                sources.finishDownload(download, Outcome.FAILED);
            }
        }
        return false;
    }

    private void appendChunk(SnapshotDownload download, Checkpoint offered, Bytes chunk) {
        if (download.checkpoint == null) {
            offered.verifySignature(
                    context.cluster().getSigningContext(), context.cluster().getCheckpointKey());
            download.checkpoint = offered;
        }
        int remainingBytes = offered.header().snapshotBytes() - download.content.getLength();
        int expectedBytes = Math.min(remainingBytes, PeerMessage.SYNC_REPLY_BYTES);
        MalformedException.checkRange("chunkBytes", chunk.getLength(), expectedBytes, expectedBytes);
        download.content.writeFixedBytes(chunk);
        if (remainingBytes > expectedBytes) {
            requestChunk(download);
            return;
        }
        Snapshot snapshot = new Snapshot(offered, download.content.toBytes());
        snapshot.verifyState();
        download.verifiedSnapshot = snapshot;
        download.confirmationDeadlineMillis = context.getNowMillis() + CONFIRMATION_TIMEOUT_MILLIS;
    }

    private void requestChunk(SnapshotDownload download) {
        sources.sendRequest(download, requestId -> new SnapshotRequest(requestId, download.content.getLength()));
    }
}
