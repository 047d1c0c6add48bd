package org.nauset.gateway;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.query.HedgedCaller;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps deadlines out of the journal of a cluster that cannot order them, where such a row would stay pending and in time block
 * every new key. An idle gateway learns of no epoch, so each decision needs a recent answer. Thread-safe.
 */
final class DeadlineSupport {
    private static final Logger LOGGER = LoggerFactory.getLogger(DeadlineSupport.class);
    private static final Duration ANSWER_VALIDITY = Duration.ofSeconds(5);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(30);
    /** A new cluster activates the newest version by itself, well before this height. */
    private static final long NEW_CLUSTER_HEIGHT = 200;

    private final ClientContext context;
    private final Credentials credentials;
    private final AtomicBoolean isFetching = new AtomicBoolean();
    private volatile long answerExpiryNanos = System.nanoTime();
    private volatile boolean isClusterNew;

    DeadlineSupport(ClientContext context, Credentials credentials) {
        this.context = context;
        this.credentials = credentials;
    }

    /** Does not block. Throws MALFORMED if the protocol version is too low, and UNAVAILABLE while that is uncertain. */
    void checkProtocolVersion() {
        boolean hasRecentAnswer = answerExpiryNanos - System.nanoTime() > 0;
        int version = context.getEpochChain().getNewest().committee().protocolVersion();
        if (version >= Committee.EXPIRY_PROTOCOL_VERSION || (isClusterNew && hasRecentAnswer)) {
            return;
        }
        if (hasRecentAnswer) {
            throw new ClientException(
                    ErrorCode.MALFORMED,
                    "a deadline needs protocol_version=" + Committee.EXPIRY_PROTOCOL_VERSION + "; the cluster has "
                            + version);
        }
        startFetch();
        throw new ClientException(
                ErrorCode.UNAVAILABLE, "the gateway is asking whether the cluster supports deadlines");
    }

    void startFetch() {
        if (!isFetching.getAndSet(true)) {
            Thread thread = new Thread(this::fetchEpochs, "nauset-journal-epochs");
            thread.setDaemon(true);
            thread.start();
        }
    }

    private void fetchEpochs() {
        try (HedgedCaller caller = new HedgedCaller(context, credentials)) {
            // The reply is delayed until the context has verified the validator's epoch.
            ValidatorStatus status = caller.callAnyValidator(
                    connection -> connection.requestStatus(QUERY_TIMEOUT), QUERY_TIMEOUT, "no validator answered");
            isClusterNew = status.getProtocolVersion() > 0 && status.getCertifiedHeight() < NEW_CLUSTER_HEIGHT;
            answerExpiryNanos = System.nanoTime() + ANSWER_VALIDITY.toNanos();
        } catch (ClientException error) {
            LOGGER.debug("Fetching the epochs failed: {}", error.getMessage());
        } finally {
            isFetching.set(false);
        }
    }
}
