package org.nauset.client.reader;

import io.grpc.ClientCall;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.routing.Backoff;
import org.nauset.client.internal.transport.ErrorTally;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.EntryChunk;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.ReadEntriesRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads verified entries in position order, without gaps or repeats. It changes validator when one fails, lies or lags,
 * unless it is pinned. Data is fetched only as fast as it is read. For one thread, except {@link #close}.
 */
public final class EntryReader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntryReader.class);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long INITIAL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ClientContext context;
    private final Credentials credentials;
    private final List<Integer> validators;
    private final ErrorTally errors;
    private final LagDetector lagDetector;
    private long nextPosition;
    private int sourceOffset;
    /** Since the last block. */
    private int failureCount;

    private long retryNanos = System.nanoTime();
    private @Nullable ClientException lastError;
    private volatile @Nullable Source source;
    private volatile boolean isClosed;

    /** One ReadEntries call. Its queue holds at most one chunk and the error that ended the call. */
    private record Source(
            ValidatorConnection connection,
            ClientCall<ReadEntriesRequest, EntryChunk> call,
            BlockingQueue<Object> events,
            BlockAssembler assembler) {}

    private EntryReader(ClientContext context, Credentials credentials, long fromPosition, List<Integer> validators) {
        credentials.checkRole(CallerRole.READER);
        if (fromPosition < 0 || fromPosition > ByteReader.MAX_COUNTER) {
            throw new IllegalArgumentException(
                    "fromPosition=" + fromPosition + "; expected 0 to " + ByteReader.MAX_COUNTER);
        }
        this.context = context;
        this.credentials = credentials;
        this.validators = validators;
        nextPosition = fromPosition;
        errors = new ErrorTally(context.getGenesis());
        lagDetector = new LagDetector(context, credentials);
    }

    public static EntryReader open(ClientContext context, Credentials credentials, long fromPosition) {
        return new EntryReader(context, credentials, fromPosition, context.listValidators(credentials));
    }

    /** Reads from one validator only. It waits while that one is unavailable, and throws on its other errors. */
    public static EntryReader openPinned(
            ClientContext context, Credentials credentials, long fromPosition, int validatorIndex) {
        return new EntryReader(context, credentials, fromPosition, List.of(validatorIndex));
    }

    /**
     * Returns the next block that has entries, or null if there is none within timeout. An interrupt ends the wait and
     * stays set.
     *
     * @throws ClientException if the reader is closed, is not enrolled, is revoked, or the position is pruned
     */
    public @Nullable EntryBlock readBlock(Duration timeout) {
        long deadlineNanos = System.nanoTime() + Math.min(Long.MAX_VALUE / 2, TimeUnit.NANOSECONDS.convert(timeout));
        try {
            do {
                EntryBlock block = pollSource(Math.min(POLL_NANOS, deadlineNanos - System.nanoTime()));
                if (block != null) {
                    return block;
                }
            } while (deadlineNanos - System.nanoTime() > 0);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        return null;
    }

    /** The position of the next entry to be returned. */
    public long getNextPosition() {
        return nextPosition;
    }

    /** The most recent failure since the last block, which explains a timeout; null if there is none. */
    public @Nullable ClientException getLastError() {
        return lastError;
    }

    @Override
    public void close() {
        isClosed = true;
        closeSource();
        lagDetector.close();
    }

    private @Nullable EntryBlock pollSource(long waitNanos) throws InterruptedException {
        if (isClosed) {
            closeSource();
            throw new ClientException(ErrorCode.UNAVAILABLE, "the reader is closed");
        }
        long startNanos = System.nanoTime();
        if (retryNanos - startNanos > 0) {
            TimeUnit.NANOSECONDS.sleep(Math.min(waitNanos, retryNanos - startNanos));
            return null;
        }
        Source current = Objects.requireNonNullElseGet(source, this::openSource);
        int validatorIndex = current.connection().getValidatorIndex();
        Object event = current.events().poll(waitNanos, TimeUnit.NANOSECONDS);
        if (event instanceof ClientException error) {
            handleFailure(
                    validatorIndex,
                    error,
                    error.getCode() != ErrorCode.UNAVAILABLE && error.getCode() != ErrorCode.OVERLOADED);
            return null;
        }
        long waitedNanos = System.nanoTime() - startNanos;
        EntryBlock block = event instanceof EntryChunk chunk ? addChunk(current, chunk) : null;
        if (block == null) {
            // Work on chunks that complete no block counts too, or a flood of them would stall the reader unnoticed.
            waitedNanos = System.nanoTime() - startNanos;
        }
        if (!isPinned() && source != null && lagDetector.isLagging(waitedNanos, nextPosition, validatorIndex)) {
            ApiError lag = ApiErrors.createError(ErrorCode.UNAVAILABLE, "lags at position=" + nextPosition);
            handleFailure(validatorIndex, ClientException.createForValidator(validatorIndex, lag), false);
        }
        return block;
    }

    private @Nullable EntryBlock addChunk(Source current, EntryChunk chunk) {
        current.call().request(1);
        int validatorIndex = current.connection().getValidatorIndex();
        EntryBlock block;
        try {
            block = current.assembler().addChunk(chunk, nextPosition);
        } catch (MalformedException exception) {
            handleFailure(validatorIndex, ClientException.createForInvalidReply(validatorIndex, exception), true);
            return null;
        }
        if (block != null) {
            nextPosition = block.checkpoint().header().getEndPosition();
            lagDetector.recordBlock(block.checkpoint().header());
            failureCount = 0;
            lastError = null;
            errors.clear();
        }
        return block;
    }

    private Source openSource() {
        ValidatorConnection connection =
                context.openConnection(credentials, validators.get(sourceOffset), context.selectEventLoop());
        BlockingQueue<Object> events = new LinkedBlockingQueue<>();
        ClientCall<ReadEntriesRequest, EntryChunk> call =
                connection.startStream(NausetGrpc.getReadEntriesMethod(), events::add, events::add);
        call.sendMessage(
                ReadEntriesRequest.newBuilder().setFromPosition(nextPosition).build());
        call.halfClose();
        Source opened = new Source(connection, call, events, new BlockAssembler(context.getVerifier()));
        source = opened;
        return opened;
    }

    private void handleFailure(int validatorIndex, ClientException error, boolean isFatalIfPinned) {
        closeSource();
        lastError = error;
        errors.addError(validatorIndex, error);
        LOGGER.debug("Entry source failed at position={}: {}", nextPosition, error.getMessage());
        sourceOffset = (sourceOffset + 1) % validators.size();
        if (++failureCount % validators.size() == 0) {
            retryNanos = System.nanoTime()
                    + Backoff.computeDelayNanos(
                            INITIAL_RETRY_NANOS, failureCount / validators.size() - 1, MAX_RETRY_NANOS);
        }
        ClientException conclusive = isPinned() && isFatalIfPinned ? error : errors.findConclusiveError();
        if (conclusive != null) {
            throw conclusive;
        }
    }

    private boolean isPinned() {
        return validators.size() == 1;
    }

    private void closeSource() {
        Source current = source;
        source = null;
        if (current != null) {
            current.connection().close();
        }
    }
}
