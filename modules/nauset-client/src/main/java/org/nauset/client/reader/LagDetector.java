package org.nauset.client.reader;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.BlockHeader;

/**
 * Detects a source that withholds or delays entries, by comparing it with other validators' checkpoints. Only time
 * spent waiting for the source counts, so a slow application never causes a change of source.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed query only leaves provenPosition unchanged.
final class LagDetector implements AutoCloseable {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(64);
    /** While the source delivers, one check in this many intervals bounds the lag at little cost. */
    private static final int INTERVALS_PER_ROUTINE_QUERY = 4;

    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

    private final ClientContext context;
    private final Credentials credentials;
    private final Set<ValidatorConnection> openConnections = ConcurrentHashMap.newKeySet();
    /** The end position of the newest verified checkpoint from another validator. */
    private final AtomicLong provenPosition = new AtomicLong();

    private long intervalNanos = MIN_INTERVAL_NANOS;
    private long waitedNanos;
    private long intervalCount;
    private long expectedPosition;
    private long blockMillis;
    private long intervalStartBlockMillis;

    LagDetector(ClientContext context, Credentials credentials) {
        this.context = context;
        this.credentials = credentials;
    }

    void recordBlock(BlockHeader header) {
        blockMillis = header.timestampMillis();
        intervalNanos = MIN_INTERVAL_NANOS;
    }

    /**
     * Adds waiting time. Returns true if the source has not reached a position that was proven an interval ago, and is
     * not catching up, meaning that its blocks' timestamps advance more slowly than the waiting time.
     */
    boolean isLagging(long addedWaitNanos, long nextPosition, int sourceIndex) {
        waitedNanos += addedWaitNanos;
        if (waitedNanos < intervalNanos) {
            return false;
        }
        long advancedNanos = TimeUnit.MILLISECONDS.toNanos(blockMillis - intervalStartBlockMillis);
        boolean isLagging = nextPosition < expectedPosition && advancedNanos < waitedNanos;
        if (isLagging) {
            // A slow link must eventually get enough time for one large block.
            intervalNanos = Math.min(MAX_INTERVAL_NANOS, intervalNanos * 2);
        } else if (advancedNanos == 0 || ++intervalCount % INTERVALS_PER_ROUTINE_QUERY == 0) {
            queryCheckpoint(sourceIndex);
        }
        waitedNanos = 0;
        intervalStartBlockMillis = blockMillis;
        expectedPosition = provenPosition.get();
        return isLagging;
    }

    @Override
    public void close() {
        openConnections.forEach(ValidatorConnection::close);
    }

    private void queryCheckpoint(int sourceIndex) {
        int validatorCount = context.getGenesis().getValidatorCount();
        int validatorIndex = (sourceIndex + ThreadLocalRandom.current().nextInt(1, validatorCount)) % validatorCount;
        ValidatorConnection connection = context.openConnection(credentials, validatorIndex, context.selectEventLoop());
        openConnections.add(connection);
        connection
                .requestStatus(QUERY_TIMEOUT)
                .whenComplete((status, failure) -> {
                    openConnections.remove(connection);
                    connection.close();
                })
                .thenApply(status -> ApiMessages.decodeCheckpoint(status.getCheckpoint()))
                .thenCompose(checkpoint -> context.verifyCheckpoint(checkpoint).thenAccept(isValid -> {
                    if (isValid) {
                        provenPosition.accumulateAndGet(checkpoint.header().getEndPosition(), Math::max);
                    }
                }));
    }
}
