package org.nauset.validator.api;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.grpc.EntryChunk;

/** One ReadEntries call. */
final class EntryStream extends ReaderStream<EntryChunk> {
    // Only steps write these fields.
    private volatile long nextPosition;
    private boolean hasSentChunk;

    EntryStream(
            ApiContext context,
            ServiceExecutors executors,
            BlockFeed feed,
            long fromPosition,
            ResponseStream<EntryChunk> responses) {
        super(context, executors, feed, responses);
        nextPosition = fromPosition;
    }

    @Override
    long getNextPosition() {
        return nextPosition;
    }

    @Override
    boolean sendNextBlock() throws RefusalException {
        CertifiedBlock block = responses.isReady() ? findNextBlock() : null;
        if (context.isRevoked(responses.getSession())) {
            throw new RefusalException(responses.getSession().createRevokedError());
        }
        if (block == null) {
            return false;
        }
        long firstPosition = block.getHeader().firstPosition();
        int index = hasSentChunk ? (int) (nextPosition - firstPosition) : 0;
        int firstIndex = index;
        do {
            int endIndex = ApiMessages.findChunkEnd(block, index);
            responses.sendMessage(ApiMessages.encodeChunk(block, index, endIndex));
            index = endIndex;
        } while (index < block.entries().size() && responses.isReady());
        nextPosition = firstPosition + index;
        responses.getSession().recordRead("position", firstPosition + firstIndex, nextPosition);
        hasSentChunk = true;
        return true;
    }

    /** Returns the block that holds nextPosition, or null to wait for the next block or a retry. */
    private @Nullable CertifiedBlock findNextBlock() throws RefusalException {
        if (nextPosition >= feed.getEndPosition()) {
            return null;
        }
        CertifiedBlock newest = feed.getNewestBlock();
        if (newest != null && nextPosition >= newest.getHeader().firstPosition()) {
            return newest;
        }
        if (nextPosition < context.archive().getFirstRetainedPosition()) {
            throw new RefusalException(ArchiveMiss.createPrunedError(context.archive()));
        }
        CertifiedBlock block = ArchiveQueries.findBlock(context.archive(), nextPosition);
        if (block == null) {
            handleMiss(() -> ArchiveMiss.createPositionError(context.archive(), nextPosition));
        }
        return block;
    }
}
