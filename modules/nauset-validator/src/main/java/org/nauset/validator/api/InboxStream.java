package org.nauset.validator.api;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.InboxMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.grpc.ErrorCode;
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
        ArchiveQueries.checkInboxAccess(context, responses.getSession());
        if (slice == null) {
            return false;
        }
        int index = hasSentChunk ? (int) (nextOrdinal - slice.getFirstOrdinal()) : 0;
        int firstIndex = index;
        do {
            InboxChunk chunk = InboxMessages.encodeChunk(slice, index);
            responses.sendMessage(chunk);
            index += chunk.getEntryIndexesCount();
        } while (index < slice.entries().size() && responses.isReady());
        nextOrdinal = slice.getFirstOrdinal() + index;
        nextPosition = index < slice.entries().size()
                ? slice.entries().get(index).position()
                : slice.getHeader().getEndPosition();
        responses.getSession().recordRead("ordinal", slice.getFirstOrdinal() + firstIndex, nextOrdinal);
        hasSentChunk = true;
        return true;
    }

    /** Returns the slice that holds nextOrdinal, or null to wait for the next block or a retry. */
    private @Nullable InboxSlice findNextSlice() throws RefusalException {
        CertifiedBlock newest = feed.readNewestBlock();
        if (newest == null) {
            return null;
        }
        InboxLookup inbox = context.createInboxLookup(responses.getSession());
        if (inbox.isBeyondEnd(newest, nextOrdinal)) {
            if (inbox.isFinal(newest) && hasSentChunk) {
                // After an error, grpc-js would discard the unread chunks, and the reader's other ranges may be
                // incomplete.
                responses.completeCall();
            } else if (inbox.isFinal(newest)) {
                throw new RefusalException(
                        ErrorCode.REVOKED,
                        "memberIndex=" + getMemberIndex() + " is removed, and its inbox has no entry from ordinal="
                                + nextOrdinal + " on");
            }
            nextPosition = newest.getHeader().getEndPosition();
            return null;
        }
        InboxSlice slice = inbox.findSlice(newest, nextOrdinal);
        if (slice == null) {
            RefusalException.throwIfPresent(inbox.findPrunedError(newest, nextOrdinal));
            handleMiss(() -> inbox.createMissError(nextOrdinal));
        }
        return slice;
    }
}
