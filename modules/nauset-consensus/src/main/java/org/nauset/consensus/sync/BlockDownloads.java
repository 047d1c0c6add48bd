package org.nauset.consensus.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.MalformedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Downloads ranges of blocks, and verifies each block against its checkpoint on a worker. */
final class BlockDownloads {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockDownloads.class);

    private static final class Download {
        final long firstHeight;
        final int blockCount;
        final long startMillis;
        final boolean isBackfill;
        /** The first block while it arrives in several replies. */
        BlockReply.@Nullable Part partialBlock;

        boolean isVerifying;

        Download(long firstHeight, int blockCount, long startMillis, boolean isBackfill) {
            this.firstHeight = firstHeight;
            this.blockCount = blockCount;
            this.startMillis = startMillis;
            this.isBackfill = isBackfill;
        }
    }

    private final CoreContext context;
    private final SyncSources sources;
    private final Consumer<CertifiedBlock> blockConsumer;
    private final Map<Integer, Download> downloadsByPeer = new TreeMap<>();
    private long recentBlockBytes = PeerMessage.SYNC_REPLY_BYTES / 4;

    BlockDownloads(CoreContext context, SyncSources sources, Consumer<CertifiedBlock> blockConsumer) {
        this.context = context;
        this.sources = sources;
        this.blockConsumer = blockConsumer;
    }

    /** Requests blocks from firstHeight on while isNeeded holds, about as many as fit in one reply. */
    void startDownload(int peer, long firstHeight, LongPredicate isNeeded, boolean isBackfill) {
        int maxBlockCount =
                Math.clamp(PeerMessage.SYNC_REPLY_BYTES / recentBlockBytes, 1, BlockRequest.MAX_BLOCK_COUNT);
        int blockCount = 1
                + (int) LongStream.range(firstHeight + 1, firstHeight + maxBlockCount)
                        .takeWhile(isNeeded)
                        .count();
        downloadsByPeer.put(peer, new Download(firstHeight, blockCount, context.getNowMillis(), isBackfill));
        sources.sendRequest(peer, requestId -> new BlockRequest(requestId, firstHeight, 0, blockCount));
    }

    /** True if a download that started in the last maxAgeMillis covers height. */
    boolean isRequested(long height, long maxAgeMillis) {
        for (Download download : downloadsByPeer.values()) {
            if (height >= download.firstHeight
                    && height < download.firstHeight + download.blockCount
                    && context.getNowMillis() - download.startMillis < maxAgeMillis) {
                return true;
            }
        }
        return false;
    }

    int getDownloadCount() {
        return downloadsByPeer.size();
    }

    long getRecentBlockBytes() {
        return recentBlockBytes;
    }

    void expireDownloads() {
        for (int peer : List.copyOf(downloadsByPeer.keySet())) {
            if (!Objects.requireNonNull(downloadsByPeer.get(peer)).isVerifying && sources.isOverdue(peer)) {
                finishDownload(peer, List.of());
            }
        }
    }

    void handleReply(int peer, BlockReply reply) {
        Download download = downloadsByPeer.get(peer);
        if (download == null || !sources.acceptReply(peer, reply.requestId())) {
            return;
        }
        if (download.isBackfill && reply.parts().isEmpty()) {
            downloadsByPeer.remove(peer);
            sources.recordAbsentBlock(peer, download.firstHeight);
            return;
        }
        try {
            List<BlockReply.Part> blocks = assembleBlocks(download, reply.parts());
            BlockReply.Part partial = download.partialBlock;
            if (partial != null) {
                sources.sendRequest(
                        peer,
                        requestId -> new BlockRequest(
                                requestId,
                                download.firstHeight,
                                partial.entries().size(),
                                1));
            } else {
                download.isVerifying = true;
                context.ports()
                        .tasks()
                        .runTask(
                                TaskRunner.Priority.BACKGROUND,
                                () -> verifyBlocks(peer, download, blocks),
                                verified -> finishDownload(peer, verified));
            }
        } catch (MalformedException exception) {
            logRejection(peer, exception);
            finishDownload(peer, List.of());
        }
    }

    /** Returns the blocks to verify, or leaves an incomplete first block in the download. */
    private List<BlockReply.Part> assembleBlocks(Download download, List<BlockReply.Part> parts) {
        BlockReply.Part earlier = download.partialBlock;
        download.partialBlock = null;
        if (parts.isEmpty() || (earlier == null && isComplete(parts.getFirst()))) {
            return parts;
        }
        BlockReply.Part part = parts.getFirst();
        if (earlier == null) {
            // The certified header bounds what the further replies may add.
            part.checkpoint()
                    .verifySignature(
                            context.cluster().getSigningContext(),
                            context.cluster().getCheckpointKey());
            earlier = new BlockReply.Part(part.checkpoint(), part.batch(), 0, new ArrayList<>());
        }
        BlockHeader header = earlier.checkpoint().header();
        earlier.entries().addAll(part.entries());
        MalformedException.checkRange("entryCount", earlier.entries().size(), 0, header.entryCount());
        MalformedException.checkRange(
                "payloadBytes",
                earlier.entries().stream()
                        .mapToLong(entry -> entry.payload().getLength())
                        .sum(),
                0,
                header.payloadBytes());
        if (isComplete(earlier)) {
            return List.of(earlier);
        }
        // A source that sends small parts could otherwise hold the download for ever.
        MalformedException.checkRange(
                "partBytes",
                part.entries().stream().mapToLong(Entry::getEncodedBytes).sum(),
                PeerMessage.SYNC_REPLY_BYTES,
                Long.MAX_VALUE);
        download.partialBlock = earlier;
        return List.of();
    }

    private static boolean isComplete(BlockReply.Part part) {
        return part.entries().size() == part.checkpoint().header().entryCount();
    }

    /** Runs on a worker. Returns no block if any is wrong. */
    private List<CertifiedBlock> verifyBlocks(int peer, Download download, List<BlockReply.Part> parts) {
        List<CertifiedBlock> blocks = new ArrayList<>();
        try {
            MalformedException.checkRange("blockCount", parts.size(), 0, download.blockCount);
            for (BlockReply.Part part : parts) {
                long expectedHeight = download.firstHeight + blocks.size();
                MalformedException.checkRange(
                        "height", part.checkpoint().header().height(), expectedHeight, expectedHeight);
                part.checkpoint()
                        .verifySignature(
                                context.cluster().getSigningContext(),
                                context.cluster().getCheckpointKey());
                blocks.add(CertifiedBlock.verifyContent(part.checkpoint(), part.batch(), part.entries()));
            }
            return blocks;
        } catch (MalformedException exception) {
            logRejection(peer, exception);
            return List.of();
        }
    }

    private void finishDownload(int peer, List<CertifiedBlock> blocks) {
        downloadsByPeer.remove(peer);
        sources.finishDownload(peer, !blocks.isEmpty());
        for (CertifiedBlock block : blocks) {
            recentBlockBytes =
                    (3 * recentBlockBytes + BlockReply.estimatePartBytes(block.batch(), block.entries())) / 4;
            blockConsumer.accept(block);
        }
    }

    private static void logRejection(int peer, MalformedException exception) {
        LOGGER.warn("rejected blocks from validator={}: {}", peer, exception.getMessage());
    }
}
