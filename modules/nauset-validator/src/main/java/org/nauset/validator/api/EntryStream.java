package org.nauset.validator.api;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.grpc.EntryChunk;

/** One ReadEntries call. It pulls blocks at the reader's pace and holds none between steps. */
final class EntryStream {
    /** Lets the next chunk be read and encoded while the transport sends the previous one. */
    static final int READY_THRESHOLD_BYTES = ApiMessages.TARGET_MESSAGE_BYTES;

    /** Blocks this recent are cached or in the log, not only in the archive directory. */
    private static final int MAX_LIVE_LAG_ENTRIES = 50_000;

    private final ApiContext context;
    private final CallSession session;
    private final BlockFeed feed;
    private final ResponseStream<EntryChunk> responses;
    private final CallStep liveStep;
    private final CallStep archiveStep;

    // Only steps write these fields, under the monitor of this object.
    private volatile long nextPosition;
    private boolean hasSentChunk;
    private @Nullable ArchiveMiss miss;

    EntryStream(
            ApiContext context,
            ServiceExecutors executors,
            BlockFeed feed,
            long fromPosition,
            ResponseStream<EntryChunk> responses) {
        this.context = context;
        session = responses.getSession();
        this.feed = feed;
        this.responses = responses;
        nextPosition = fromPosition;
        liveStep = new CallStep(context, executors.getLiveReaderExecutor(), responses, this::sendNextBlock);
        archiveStep = new CallStep(context, executors.getReaderExecutor(), responses, this::sendNextBlock);
    }

    int getMemberIndex() {
        return session.caller().memberIndex();
    }

    long getNextPosition() {
        return nextPosition;
    }

    void requestStep() {
        selectStep().requestStep();
    }

    private CallStep selectStep() {
        return feed.getEndPosition() - nextPosition <= MAX_LIVE_LAG_ENTRIES ? liveStep : archiveStep;
    }

    private synchronized void sendNextBlock() throws RefusalException {
        // The block is read first, so the revocation check covers every block up to it.
        CertifiedBlock block = responses.isReady() ? findNextBlock() : null;
        if (context.isRevoked(session)) {
            throw new RefusalException(session.createRevokedError());
        }
        if (block == null) {
            return;
        }
        long firstPosition = block.getHeader().firstPosition();
        int index = hasSentChunk ? (int) (nextPosition - firstPosition) : 0;
        do {
            int endIndex = ApiMessages.findChunkEnd(block, index);
            responses.sendMessage(ApiMessages.encodeChunk(block, index, endIndex));
            index = endIndex;
        } while (index < block.entries().size() && responses.isReady());
        nextPosition = firstPosition + index;
        hasSentChunk = true;
        miss = null;
        requestStep();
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
            miss = miss == null ? new ArchiveMiss(context) : miss;
            if (miss.hasExpired()) {
                throw new RefusalException(ArchiveMiss.createPositionError(context.archive(), nextPosition));
            }
            selectStep().scheduleRetry(miss);
        }
        return block;
    }
}
