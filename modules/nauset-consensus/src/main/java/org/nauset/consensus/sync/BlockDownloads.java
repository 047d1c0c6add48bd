package org.nauset.consensus.sync;

import java.util.List;
import java.util.function.LongSupplier;
import org.nauset.consensus.block.ChainConflicts;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.sync.PeerPool.Outcome;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.MalformedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs block downloads. Workers do everything that takes time per entry. */
final class BlockDownloads {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockDownloads.class);

    /** Receives each answered download with its verified blocks. */
    interface Listener {
        void handleResult(BlockDownload download, Outcome outcome, List<CertifiedBlock> blocks);
    }

    /** A valid reply without blocks is one part of a large block. */
    private record VerifiedReply(boolean isValid, List<CertifiedBlock> blocks, long totalBytes) {}

    private final CoreContext context;
    private final LongSupplier certifiedHeight;
    private final PeerPool sources;
    private final Listener listener;
    private long recentBlockBytes = PeerMessage.SYNC_REPLY_BYTES / 4;

    /** @param certifiedHeight a download up to it is abandoned between two parts, unless it is a backfill */
    BlockDownloads(CoreContext context, LongSupplier certifiedHeight, PeerPool sources, Listener listener) {
        this.context = context;
        this.certifiedHeight = certifiedHeight;
        this.sources = sources;
        this.listener = listener;
    }

    void sendRequest(BlockDownload download) {
        sources.sendRequest(download, download::createRequest);
    }

    long getRecentBlockBytes() {
        return recentBlockBytes;
    }

    /** About as many blocks as fill one reply. */
    int getMaxBlockCount() {
        return Math.clamp(
                Math.ceilDiv(PeerMessage.SYNC_REPLY_BYTES, recentBlockBytes), 1, BlockRequest.MAX_BLOCK_COUNT);
    }

    void handleReply(int peer, BlockReply reply, TaskRunner.Priority priority) {
        BlockDownload download = sources.acceptReply(BlockDownload.class, peer, reply.requestId());
        if (download == null) {
            return;
        }
        if (reply.parts().isEmpty()) {
            finishDownload(download, download.isBackfill ? Outcome.ABSENT : Outcome.FAILED, List.of());
            return;
        }
        context.ports()
                .tasks()
                .runTask(
                        priority,
                        () -> verifyReply(download, reply),
                        verified -> handleVerifiedReply(download, verified));
    }

    /** Runs on a worker. */
    private VerifiedReply verifyReply(BlockDownload download, BlockReply reply) {
        try {
            List<CertifiedBlock> blocks = download.verifyReply(context.cluster(), reply.parts());
            if (!blocks.isEmpty()) {
                ChainConflicts.checkStoredPredecessor(
                        context.ports().store().getArchive(), blocks.getFirst().getHeader());
            }
            long totalBytes = blocks.stream()
                    .mapToLong(block -> BlockReply.estimatePartBytes(new BlockReply.Part(block)))
                    .sum();
            return new VerifiedReply(true, blocks, totalBytes);
        } catch (MalformedException exception) {
            LOGGER.warn(
                    "rejected blocks from validator={}: {}",
                    context.getMemberIndex(download.peer),
                    exception.getMessage());
            return new VerifiedReply(false, List.of(), 0);
        }
    }

    private void handleVerifiedReply(BlockDownload download, VerifiedReply reply) {
        if (!reply.isValid()) {
            finishDownload(download, Outcome.FAILED, List.of());
        } else if (reply.blocks().isEmpty()) {
            recentBlockBytes = Math.max(recentBlockBytes, download.getPartialBlockBytes());
            if (!download.isBackfill && download.firstHeight <= certifiedHeight.getAsLong()) {
                // It has been built here, or a snapshot has left it to backfill.
                finishDownload(download, Outcome.SUPPLIED, List.of());
            } else {
                sendRequest(download);
            }
        } else {
            // The estimate bounds memory and reply sizes, so it rises at once and falls gradually.
            recentBlockBytes = Math.max(reply.totalBytes() / reply.blocks().size(), recentBlockBytes / 2);
            finishDownload(download, Outcome.SUPPLIED, reply.blocks());
        }
    }

    private void finishDownload(BlockDownload download, Outcome outcome, List<CertifiedBlock> blocks) {
        sources.finishDownload(download, outcome);
        listener.handleResult(download, outcome, blocks);
    }
}
