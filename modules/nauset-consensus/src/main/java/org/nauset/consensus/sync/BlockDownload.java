package org.nauset.consensus.sync;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.protocol.block.Batch;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.MalformedException;

/** The download of consecutive blocks from one peer. While a worker verifies a reply, no other thread uses its parts. */
final class BlockDownload extends Download {
    final long firstHeight;
    final int blockCount;
    final boolean isBackfill;
    /** The first block while it arrives in several replies. */
    private BlockReply.@Nullable Part partialBlock;

    private long partialPayloadBytes;

    BlockDownload(int peer, long firstHeight, int blockCount, boolean isBackfill) {
        super(peer);
        this.firstHeight = firstHeight;
        this.blockCount = blockCount;
        this.isBackfill = isBackfill;
    }

    LongRanges getHeights() {
        return LongRanges.of(firstHeight, firstHeight + blockCount - 1);
    }

    boolean coversHeight(long height) {
        return height >= firstHeight && height < firstHeight + blockCount;
    }

    /** The certified size of the block that is arriving in parts, or 0. */
    long getPartialBlockBytes() {
        return partialBlock == null ? 0 : partialBlock.checkpoint().header().computeEntryBytes();
    }

    BlockRequest createRequest(long requestId) {
        return partialBlock == null
                ? new BlockRequest(requestId, firstHeight, 0, blockCount)
                : new BlockRequest(
                        requestId, firstHeight, partialBlock.entries().size(), 1);
    }

    /**
     * Returns the verified blocks of a reply that is not empty, or none if the first block needs a further part.
     *
     * @throws MalformedException if any part is wrong
     */
    List<CertifiedBlock> verifyReply(ClusterContext cluster, List<BlockReply.Part> parts) {
        if (partialBlock != null || !isComplete(parts.getFirst())) {
            return appendPart(cluster, parts.getFirst());
        }
        MalformedException.checkRange("blockCount", parts.size(), 1, blockCount);
        verifyCheckpoints(
                cluster, parts.stream().map(BlockReply.Part::checkpoint).toList());
        return parts.stream().map(BlockDownload::verifyContent).toList();
    }

    private List<CertifiedBlock> appendPart(ClusterContext cluster, BlockReply.Part part) {
        if (partialBlock == null) {
            // The certified header bounds what the further replies may add.
            verifyCheckpoints(cluster, List.of(part.checkpoint()));
            CertifiedBlock.verifyBatch(part.checkpoint().header(), new Batch(part.batch(), part.records()));
            partialBlock = new BlockReply.Part(
                    part.checkpoint(), part.batch(), part.records(), part.inboxLengths(), 0, new ArrayList<>());
        }
        long partBytes = 0;
        for (Entry entry : part.entries()) {
            partBytes += entry.getEncodedBytes();
            partialPayloadBytes += entry.getContentBytes();
        }
        partialBlock.entries().addAll(part.entries());
        BlockHeader header = partialBlock.checkpoint().header();
        MalformedException.checkRange("entryCount", partialBlock.entries().size(), 0, header.entryCount());
        MalformedException.checkRange("payloadBytes", partialPayloadBytes, 0, header.payloadBytes());
        if (isComplete(partialBlock)) {
            return List.of(verifyContent(partialBlock));
        }
        // A source that sends small parts could otherwise hold the download for ever.
        MalformedException.checkRange("partBytes", partBytes, PeerMessage.SYNC_REPLY_BYTES, Long.MAX_VALUE);
        return List.of();
    }

    private static boolean isComplete(BlockReply.Part part) {
        return part.entries().size() == part.checkpoint().header().entryCount();
    }

    /** One pairing checks all of them. Only if that fails are they checked singly, which names the invalid one. */
    private void verifyCheckpoints(ClusterContext cluster, List<Checkpoint> checkpoints) {
        List<byte[]> messages = new ArrayList<>();
        List<byte[]> signatures = new ArrayList<>();
        for (Checkpoint checkpoint : checkpoints) {
            long expectedHeight = firstHeight + messages.size();
            MalformedException.checkRange("height", checkpoint.header().height(), expectedHeight, expectedHeight);
            messages.add(Checkpoint.createMessage(
                    cluster.getSigningContext(), checkpoint.header().computeDigest()));
            signatures.add(checkpoint.signature().toByteArray());
        }
        if (checkpoints.size() == 1
                || !cluster.getSchemes().verifySignatures(cluster.getCheckpointKey(), messages, signatures)) {
            checkpoints.forEach(
                    checkpoint -> checkpoint.verifySignature(cluster.getSigningContext(), cluster.getCheckpointKey()));
        }
    }

    private static CertifiedBlock verifyContent(BlockReply.Part part) {
        return CertifiedBlock.verifyContent(
                part.checkpoint(), part.batch(), part.records(), part.inboxLengths(), part.entries());
    }
}
