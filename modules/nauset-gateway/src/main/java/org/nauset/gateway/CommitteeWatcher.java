package org.nauset.gateway;

import java.time.Duration;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.query.HedgedCaller;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the validators for new epochs, so that an idle instance and a standby follow every change too. */
final class CommitteeWatcher implements CommitteeSource {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitteeWatcher.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    private static final Duration NEW_CLUSTER_POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration ANSWER_VALIDITY = Duration.ofSeconds(10);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(30);
    /** A new cluster activates the newest version by itself, well before this height. */
    private static final long NEW_CLUSTER_HEIGHT = 200;

    private final ClientContext context;
    private final HedgedCaller caller;
    private final Thread thread = new Thread(this::pollEpochs, "nauset-journal-epochs");
    private volatile long answerExpiryNanos = System.nanoTime();
    private volatile boolean isClusterNew = true;

    CommitteeWatcher(ClientContext context, Credentials credentials) {
        this.context = context;
        caller = new HedgedCaller(context, credentials);
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public Committee getCommittee() {
        return context.getEpochChain().getNewest().committee();
    }

    /** No epoch lowers the version. */
    @Override
    public int getProtocolVersion(long height) {
        return context.getEpochChain().getEpochs().stream()
                .filter(epoch -> epoch.startHeight() < height)
                .mapToInt(epoch -> epoch.committee().protocolVersion())
                .max()
                .orElse(Committee.FIRST_PROTOCOL_VERSION);
    }

    @Override
    public boolean hasStartedWithTags() {
        return getProtocolVersion(NEW_CLUSTER_HEIGHT) >= Committee.TAG_PROTOCOL_VERSION;
    }

    @Override
    public boolean isCurrent() {
        return answerExpiryNanos - System.nanoTime() > 0;
    }

    @Override
    public boolean isActivationExpected() {
        return isClusterNew && getCommittee().epoch() == 0;
    }

    @Override
    public void close() {
        thread.interrupt();
        caller.close();
    }

    private void pollEpochs() {
        try {
            while (true) {
                fetchEpochs();
                Thread.sleep(
                        (isCurrent() && isActivationExpected() ? NEW_CLUSTER_POLL_INTERVAL : POLL_INTERVAL).toMillis());
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void fetchEpochs() {
        try {
            // The reply is delayed until the context has verified the validator's epoch.
            ValidatorStatus status = caller.callAnyValidator(
                    connection -> connection.requestStatus(QUERY_TIMEOUT), QUERY_TIMEOUT, "no validator answered");
            isClusterNew = status.getProtocolVersion() > 0 && status.getCertifiedHeight() < NEW_CLUSTER_HEIGHT;
            answerExpiryNanos = System.nanoTime() + ANSWER_VALIDITY.toNanos();
        } catch (ClientException error) {
            LOGGER.debug("Fetching the epochs failed: {}", error.getMessage());
        }
    }
}
