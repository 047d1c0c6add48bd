package org.nauset.validator.api;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.InboxMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.grpc.InboxChunk;

/** One ReadInbox call, for the inbox of the caller's member. */
final class InboxStream extends ReaderStream<InboxChunk> {
    // Only steps write these fields.
    private long nextOrdinal;
    private boolean hasSentChunk;

    /** 0 until the first lookup, because a low ordinal may lie in the archive although the inbox is short. */
    private volatile long nextPosition;

    InboxStream(
            ApiContext context,
            ServiceExecutors executors,
            BlockFeed feed,
            long fromOrdinal,
            ResponseStream<InboxChunk> responses) {
        super(context, executors, feed, responses);
        nextOrdinal = fromOrdinal;
    }

    @Override
    long getNextPosition() {
        return nextPosition;
    }

    @Override
    boolean sendNextBlock() throws RefusalException {
        InboxSlice slice = responses.isReady() ? findNextSlice() : null;
        checkRevocation();
        if (slice == null) {
            return false;
        }
        int index = hasSentChunk ? (int) (nextOrdinal - slice.getFirstOrdinal()) : 0;
        do {
            InboxChunk chunk = InboxMessages.encodeChunk(slice, index);
            responses.sendMessage(chunk);
            index += chunk.getEntryIndexesCount();
        } while (index < slice.entries().size() && responses.isReady());
        nextOrdinal = slice.getFirstOrdinal() + index;
        nextPosition = index < slice.entries().size()
                ? slice.entries().get(index).position()
                : slice.getHeader().getEndPosition();
        hasSentChunk = true;
        return true;
    }

    /** Returns the slice that holds nextOrdinal, or null to wait for the next block or a retry. */
    private @Nullable InboxSlice findNextSlice() throws RefusalException {
        int memberIndex = getMemberIndex();
        CertifiedBlock newest = feed.readNewestBlock();
        if (newest == null) {
            return null;
        }
        if (nextOrdinal >= newest.inboxes().getEndOrdinal(memberIndex)) {
            nextPosition = newest.getHeader().getEndPosition();
            return null;
        }
        InboxSlice slice = newest.findInboxSlice(memberIndex, nextOrdinal);
        slice = slice != null ? slice : context.archive().readInboxSlice(memberIndex, nextOrdinal);
        if (slice == null) {
            RefusalException.throwIfPresent(
                    ArchiveMiss.findPrunedOrdinalError(context.archive(), memberIndex, nextOrdinal));
            handleMiss(() -> ArchiveMiss.createOrdinalError(context.archive(), memberIndex, nextOrdinal));
        }
        return slice;
    }
}
