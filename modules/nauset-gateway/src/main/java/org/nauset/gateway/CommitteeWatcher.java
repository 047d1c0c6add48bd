package org.nauset.gateway;

import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.query.HedgedCaller;
import org.nauset.client.internal.transport.CallbackGuard;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.nauset.protocol.version.ProtocolRules;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the validators for new epochs, so that an idle instance and a standby follow every change too. */
final class CommitteeWatcher implements CommitteeSource {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitteeWatcher.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    private static final Duration NEW_CLUSTER_POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);
    /** Each confirmation connects to every validator. */
    private static final Duration MIN_CONFIRMATION_INTERVAL = Duration.ofMillis(250);

    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(30);
    /** A new cluster activates the newest version by itself, well before this height. */
    private static final long NEW_CLUSTER_HEIGHT = 200;

    private final ClientContext context;
    private final HedgedCaller caller;
    private final Thread thread = new Thread(this::pollEpochs, "nauset-journal-epochs");
    private final ExecutorService confirmationExecutor =
            Executors.newSingleThreadExecutor(CallbackGuard.createThreadFactory("nauset-journal-confirmation"));
    private volatile boolean isClusterNew = true;
    /** The confirmation that has not started yet. Guarded by this. */
    private @Nullable CompletableFuture<Boolean> nextConfirmation;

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
                .orElse(ProtocolRules.FIRST_VERSION);
    }

    @Override
    public boolean hasStartedWithTags() {
        return context.getEpochChain().getEpochs().stream()
                .anyMatch(epoch -> epoch.committee().epoch() <= 1
                        && epoch.startHeight() < NEW_CLUSTER_HEIGHT
                        && epoch.committee().getRules().hasCancellationTags());
    }

    @Override
    public synchronized CompletableFuture<Boolean> confirmCommittee() {
        if (nextConfirmation == null) {
            nextConfirmation = new CompletableFuture<>();
            confirmationExecutor.execute(this::runConfirmation);
        }
        return nextConfirmation;
    }

    @Override
    public boolean isActivationExpected() {
        return isClusterNew && getCommittee().epoch() == 0;
    }

    @Override
    public void close() {
        thread.interrupt();
        caller.close();
        // A queued confirmation still runs, and fails at once.
        confirmationExecutor.shutdown();
    }

    private void runConfirmation() {
        CompletableFuture<Boolean> confirmation;
        synchronized (this) {
            confirmation = Objects.requireNonNull(nextConfirmation);
            nextConfirmation = null;
        }
        try {
            confirmation.complete(askQuorum());
        } finally {
            confirmation.complete(false);
        }
        // Unlike a sleep, join ignores an interrupt and keeps its flag.
        new CompletableFuture<Boolean>()
                .completeOnTimeout(true, MIN_CONFIRMATION_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** One validator may be cut off from a change, or deny it. A quorum includes an honest one that took part. */
    private boolean askQuorum() {
        Set<Integer> answeringIndexes = ConcurrentHashMap.newKeySet();
        try {
            caller.callQuorum(
                    connection -> connection
                            .requestStatus(CONFIRMATION_TIMEOUT)
                            .thenRun(() -> answeringIndexes.add(connection.getValidatorIndex())),
                    "no validator answered");
        } catch (ClientException | RejectedExecutionException error) {
            LOGGER.debug("Confirming the epoch failed: {}", error.getMessage());
        }
        Committee committee = getCommittee();
        return committee.listMemberIndexes().stream()
                        .filter(answeringIndexes::contains)
                        .count()
                >= committee.getQuorumSize();
    }

    private void pollEpochs() {
        try {
            while (true) {
                boolean hasAnswer = tryFetchEpochs();
                Thread.sleep(
                        (hasAnswer && isActivationExpected() ? NEW_CLUSTER_POLL_INTERVAL : POLL_INTERVAL).toMillis());
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean tryFetchEpochs() {
        try {
            // The reply is delayed until the context has verified the validator's epoch.
            ValidatorStatus status = caller.callAnyValidator(
                    connection -> connection.requestStatus(QUERY_TIMEOUT), QUERY_TIMEOUT, "no validator answered");
            isClusterNew = status.getProtocolVersion() > 0 && status.getCertifiedHeight() < NEW_CLUSTER_HEIGHT;
            return true;
        } catch (ClientException | RejectedExecutionException error) {
            LOGGER.debug("Fetching the epochs failed: {}", error.getMessage());
            return false;
        }
    }
}
