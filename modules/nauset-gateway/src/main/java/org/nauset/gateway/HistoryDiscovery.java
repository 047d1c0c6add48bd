package org.nauset.gateway;

import java.util.Map;
import java.util.Set;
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
    private static final long RETRY_INTERVAL_MILLIS = 250;

    private final SessionContext context;
    private final Runnable wakeUpHandler;
    private final Thread thread = new Thread(this::discoverHistory, "nauset-journal-discovery");
    private volatile @Nullable GatewayStart history;
    private volatile @Nullable RuntimeException failure;
    private volatile @Nullable String lastError;

    HistoryDiscovery(SessionContext context, Runnable wakeUpHandler) {
        this.context = context;
        this.wakeUpHandler = wakeUpHandler;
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
            history = GatewayStart.discover(
                    context.client(), context.credentials(), context.limits().discoveryTimeout());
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
