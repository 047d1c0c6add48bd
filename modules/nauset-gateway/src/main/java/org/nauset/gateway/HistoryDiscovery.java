package org.nauset.gateway;

import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.grpc.ErrorCode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks a quorum where the key's history ends, on a thread of its own and through any outage. */
final class HistoryDiscovery implements AutoCloseable {
    /** It ends at the revocation's receipt, whatever that ordinal is. */
    static final GatewayStart REVOKED_HISTORY = new GatewayStart(ByteReader.MAX_COUNTER - 1, 0, Map.of(), Set.of());

    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryDiscovery.class);
    /** The journal's own rows are final within a few attempts. Beyond that, a validator lags, which must not block the start. */
    private static final int MAX_INCONSISTENT_COUNT = 40;

    private static final long RETRY_INTERVAL_MILLIS = 250;

    private final Supplier<GatewayStart> query;
    private final long firstOrdinal;
    private final long exactEndSequence;
    private final Runnable wakeUpHandler;
    private final Thread thread = new Thread(this::discoverHistory, "nauset-journal-discovery");
    private volatile @Nullable GatewayStart history;
    private volatile @Nullable RuntimeException failure;
    private volatile @Nullable String lastError;

    private int inconsistentCount;

    /** @param exactEndSequence a history within these numbers must have one ordinal for each final number */
    HistoryDiscovery(SessionContext context, long exactEndSequence, Runnable wakeUpHandler) {
        this(
                () -> GatewayStart.discover(
                        context.client(),
                        context.credentials(),
                        context.limits().discoveryTimeout()),
                context.getFirstOrdinal(),
                exactEndSequence,
                wakeUpHandler);
    }

    HistoryDiscovery(Supplier<GatewayStart> query, long firstOrdinal, long exactEndSequence, Runnable wakeUpHandler) {
        this.query = query;
        this.firstOrdinal = firstOrdinal;
        this.exactEndSequence = exactEndSequence;
        this.wakeUpHandler = wakeUpHandler;
    }

    /** Whether history has one ordinal for each final number. Validators answer at different heights while entries become final. */
    static boolean isConsistent(GatewayStart history, long firstOrdinal) {
        return history.nextSequence() - history.cancelledSequences().size() == history.nextOrdinal() - firstOrdinal;
    }

    static boolean isFinal(long sequence, GatewayStart history) {
        return sequence < history.nextSequence()
                && !history.cancelledSequences().contains(sequence);
    }

    void startThread() {
        thread.setDaemon(true);
        thread.start();
    }

    /** Null until a quorum has answered. Throws a permanent failure. */
    @Nullable
    GatewayStart getHistory() {
        RuntimeException permanentFailure = failure;
        if (permanentFailure != null) {
            throw permanentFailure;
        }
        return history;
    }

    /** Why the last attempt failed. */
    @Nullable
    String getLastError() {
        return lastError;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void discoverHistory() {
        try {
            while (!tryDiscovery()) {
                Thread.sleep(RETRY_INTERVAL_MILLIS);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException exception) {
            failure = exception;
        }
        wakeUpHandler.run();
    }

    private boolean tryDiscovery() {
        try {
            GatewayStart discovered = query.get();
            if (isConsistent(discovered, firstOrdinal)
                    || discovered.nextSequence() > exactEndSequence
                    || ++inconsistentCount > MAX_INCONSISTENT_COUNT) {
                history = discovered;
            }
        } catch (ClientException error) {
            if (error.getCode() == ErrorCode.REVOKED) {
                history = REVOKED_HISTORY;
            } else if (error.getCode() != ErrorCode.UNAVAILABLE && error.getCode() != ErrorCode.OVERLOADED) {
                throw error;
            } else if (!Thread.currentThread().isInterrupted()) {
                lastError = error.getMessage();
                LOGGER.warn("Asking again where the key's history ends: {}", error.getMessage());
            }
        }
        return history != null;
    }
}
