package org.nauset.validator.api;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.grpc.ApiError;

/** One call that sends the blocks' entries to a reader. It pulls blocks at the reader's pace and holds none between steps. */
abstract class ReaderStream<T> {
    /** Lets the next chunk be read and encoded while the transport sends the previous one. */
    static final int READY_THRESHOLD_BYTES = ApiMessages.TARGET_MESSAGE_BYTES;

    /** Blocks this recent are cached or in the log, not only in the archive directory. */
    private static final int MAX_LIVE_LAG_ENTRIES = 50_000;

    final ApiContext context;
    final BlockFeed feed;
    final ResponseStream<T> responses;

    private final CallStep liveStep;
    private final CallStep archiveStep;

    /** Only steps use it, under the monitor of this object. */
    private @Nullable ArchiveMiss miss;

    ReaderStream(ApiContext context, ServiceExecutors executors, BlockFeed feed, ResponseStream<T> responses) {
        this.context = context;
        this.feed = feed;
        this.responses = responses;
        liveStep = new CallStep(context, executors.getLiveReaderExecutor(), responses, this::runStep);
        archiveStep = new CallStep(context, executors.getReaderExecutor(), responses, this::runStep);
    }

    /** Must be called while gRPC starts the call. */
    final void startStream() {
        responses.getObserver().setOnReadyThreshold(READY_THRESHOLD_BYTES);
        responses.getObserver().setOnReadyHandler(this::requestStep);
        feed.addEntryStream(this);
        CallSession.runAtEndOfCall(() -> feed.removeEntryStream(this));
        requestStep();
    }

    final int getMemberIndex() {
        return responses.getSession().caller().memberIndex();
    }

    final void requestStep() {
        selectStep().requestStep();
    }

    /** The stream needs no entry below this position. Thread-safe. */
    abstract long getNextPosition();

    /** Sends as much of one block as flow control allows. Returns false to wait for a block, the transport or a retry. It checks the reader's revocation after reading the block, so that the check covers every block up to that one. */
    abstract boolean sendNextBlock() throws RefusalException;

    /** Schedules a retry of a lookup that has missed, or ends the call with error if the misses have lasted too long. */
    final void handleMiss(Supplier<ApiError> error) throws RefusalException {
        miss = miss == null ? new ArchiveMiss(context) : miss;
        if (miss.hasExpired()) {
            throw new RefusalException(error.get());
        }
        selectStep().scheduleRetry(miss);
    }

    private CallStep selectStep() {
        return feed.getEndPosition() - getNextPosition() <= MAX_LIVE_LAG_ENTRIES ? liveStep : archiveStep;
    }

    private synchronized void runStep() throws RefusalException {
        if (sendNextBlock()) {
            miss = null;
            requestStep();
        }
    }
}
