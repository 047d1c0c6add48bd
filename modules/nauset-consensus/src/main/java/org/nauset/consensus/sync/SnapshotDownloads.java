package org.nauset.consensus.sync;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.block.CertifiedChain;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.sync.PeerPool.Outcome;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Downloads the snapshot that a peer offers, chunk by chunk, and installs it. See journal/snapshot-sources.md. */
final class SnapshotDownloads {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotDownloads.class);
    /** Several status intervals. */
    private static final long CONFIRMATION_TIMEOUT_MILLIS = 3000;
    /** An honest source supplies a chunk within this time, unless the own link is slow. */
    private static final long CHUNK_MILLIS = 600;
    /** The number of concurrent downloads, by the number of chunks that the most advanced one is overdue. */
    private static final List<Integer> SOURCE_COUNTS = List.of(1, 2, 6, Integer.MAX_VALUE);
    /** Downloads with shorter gaps are one attempt, so the delays of sources that fail in turn add up. */
    private static final long ATTEMPT_GAP_MILLIS = 500;
    /** So many downloads continue on a slow link, which all of them share. */
    private static final int MAX_SLOW_LINK_SOURCE_COUNT = 2;

    private static final class SnapshotDownload extends Download {
        final ByteWriter content = new ByteWriter(0);

        @Nullable
        Checkpoint checkpoint;

        @Nullable
        Snapshot verifiedSnapshot;

        int chunkCount;
        long confirmationDeadlineMillis;

        SnapshotDownload(int peer) {
            super(peer);
        }
    }

    private final CoreContext context;
    private final PeerPool sources;
    private final CertifiedChain chain;
    private long attemptStartMillis;
    private long attemptEndMillis = Long.MIN_VALUE;
    private long installedMillis = Long.MIN_VALUE;

    SnapshotDownloads(CoreContext context, PeerPool sources, CertifiedChain chain) {
        this.context = context;
        this.sources = sources;
        this.chain = chain;
    }

    boolean isRunning() {
        return !sources.listDownloads(SnapshotDownload.class).isEmpty();
    }

    /**
     * How many further sources to ask now. Bytes on a connection prove no progress, so the number of concurrent downloads
     * depends only on the time that whole chunks do not explain. It grows to f + 1, which include an honest source.
     */
    int countMissingSources() {
        List<SnapshotDownload> running = sources.listDownloads(SnapshotDownload.class);
        long nowMillis = context.getNowMillis();
        if (!running.isEmpty()) {
            attemptEndMillis = nowMillis + ATTEMPT_GAP_MILLIS;
        } else if (nowMillis >= attemptEndMillis) {
            attemptStartMillis = nowMillis;
        }
        long chunkMillis = sources.isOwnLinkSlow() ? PeerPool.REQUEST_TIMEOUT_MILLIS : CHUNK_MILLIS;
        int receivedChunkCount =
                running.stream().mapToInt(download -> download.chunkCount).max().orElse(0);
        int overdueChunkCount = Math.clamp(
                (nowMillis - attemptStartMillis) / chunkMillis - receivedChunkCount, 0, SOURCE_COUNTS.size() - 1);
        int sourceCount = Math.min(
                SOURCE_COUNTS.get(overdueChunkCount),
                context.cluster().getCommittee().getFaultBound() + 1);
        return Math.max(0, sourceCount - running.size());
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
        if (offered != null && !chain.canInstallSnapshot(offered.header().height())) {
            // A source that was only slower than a concurrent one is needed for the next blocks.
            sources.finishDownload(
                    download, download.requestMillis <= installedMillis ? Outcome.ABSENT : Outcome.FAILED);
            return;
        }
        if (offered == null || (download.checkpoint != null && !download.checkpoint.equals(offered))) {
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
                    installedMillis = context.getNowMillis();
                    attemptStartMillis = installedMillis;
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
        download.chunkCount++;
        if (remainingBytes > expectedBytes) {
            continueDownload(download);
            return;
        }
        Snapshot snapshot = new Snapshot(offered, download.content.toBytes());
        snapshot.verifyState();
        download.verifiedSnapshot = snapshot;
        download.confirmationDeadlineMillis = context.getNowMillis() + CONFIRMATION_TIMEOUT_MILLIS;
    }

    private void continueDownload(SnapshotDownload download) {
        long rank = sources.listDownloads(SnapshotDownload.class).stream()
                .filter(other -> other.chunkCount >= download.chunkCount)
                .count();
        if (rank > MAX_SLOW_LINK_SOURCE_COUNT && sources.isOwnLinkSlow()) {
            sources.finishDownload(download, Outcome.ABSENT);
        } else {
            requestChunk(download);
        }
    }

    private void requestChunk(SnapshotDownload download) {
        sources.sendRequest(download, requestId -> new SnapshotRequest(requestId, download.content.getLength()));
    }
}
