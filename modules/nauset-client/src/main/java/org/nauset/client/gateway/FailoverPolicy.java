package org.nauset.client.gateway;

import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.internal.routing.HeightHistory;
import org.nauset.client.internal.routing.HeightQuery;
import org.nauset.client.internal.routing.ValidatorHealth;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether a late receipt justifies leaving a validator, and which. See journal/client-failover.md. */
final class FailoverPolicy {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailoverPolicy.class);
    /** An envelope's timeout doubles with each failover, up to this or the undoubled timeout. */
    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** A timer that is this late shows a stall of this process, such as a garbage collection. */
    private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** An envelope normally becomes final within 7 blocks, however long the rounds take. */
    private static final int LATE_BLOCK_COUNT = 12;

    /** Validators that keep up differ by about this many blocks. */
    private static final int TOLERATED_LAG_BLOCK_COUNT = 1;

    /** Bounds the delay that a false report of a low height can cause. */
    private static final int MAX_BEHIND_TIMEOUT_COUNT = 2;

    private static final int LARGE_BACKLOG_COUNT = 1024;
    /** Small against the shortest timeout. */
    private static final long SEARCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final ClientContext context;
    private final Credentials credentials;
    /** After a stall, the receipts that look late may be waiting in the socket buffers until this time. */
    private long recoveryEndNanos;

    /** The latest creation time of an envelope whose receipt has arrived. */
    private long newestFinalNanos;

    private long searchNanos;

    FailoverPolicy(ClientContext context, Credentials credentials, long nowNanos) {
        this.context = context;
        this.credentials = credentials;
        recoveryEndNanos = nowNanos;
        newestFinalNanos = nowNanos;
        searchNanos = nowNanos;
    }

    void recordTimerDelay(long delayNanos, long nowNanos) {
        if (delayNanos > STALL_NANOS) {
            recoveryEndNanos = nowNanos + context.getProgress().getTimeoutNanos() / 2;
        }
    }

    /** A search for late envelopes can visit all of them, so a large backlog is not searched at every step. */
    boolean tryStartSearch(int envelopeCount, long nowNanos) {
        if (envelopeCount > LARGE_BACKLOG_COUNT && nowNanos - searchNanos < SEARCH_INTERVAL_NANOS) {
            return false;
        }
        searchNanos = nowNanos;
        return true;
    }

    /** A resent envelope may have become final through its first copy, so only its creation time is evidence. */
    void recordReceipt(PendingEnvelope envelope, long nowNanos) {
        if (envelope.createdNanos - newestFinalNanos > 0) {
            newestFinalNanos = envelope.createdNanos;
        }
        if (context.getProgress().recordReceipt(envelope.createdNanos, nowNanos)) {
            context.getDirectory().clearUnreachable(nowNanos);
        }
    }

    /**
     * Returns the link to leave, or null if no envelope is late or the cluster itself may be the cause.
     *
     * @param isProgressing whether the gateway has had a receipt recently; its queued envelopes are then not late
     */
    @Nullable
    ValidatorLink findFailedLink(
            Collection<PendingEnvelope> envelopesByAge, ValidatorLink source, boolean isProgressing, long nowNanos) {
        if (nowNanos - recoveryEndNanos < 0) {
            return null;
        }
        long timeoutNanos = context.getProgress().getTimeoutNanos();
        for (PendingEnvelope envelope : envelopesByAge) {
            // Envelopes are sent oldest first, so those after a queued one have hardly been sent.
            if (nowNanos - envelope.createdNanos < timeoutNanos || (isProgressing && envelope.link == null)) {
                break;
            }
            // Only 1.5 timeouts after the first failover, whose validator may be faulty too; then doubling.
            long backoffNanos = (timeoutNanos * 3 / 4) << Math.min(envelope.failoverCount, 8);
            // A handshake is timed separately, or a busy process would abandon connections faster than it opens them.
            ValidatorLink link = envelope.link != null ? envelope.link : source;
            long linkTimeoutNanos = link.isConnected() ? timeoutNanos : 2 * timeoutNanos;
            if (nowNanos - link.getStartNanos() >= linkTimeoutNanos
                    && nowNanos - envelope.attemptNanos
                            >= Math.max(timeoutNanos, Math.min(MAX_BACKOFF_NANOS, backoffNanos))) {
                return judgeLateEnvelope(envelope, source, timeoutNanos, nowNanos);
            }
        }
        return null;
    }

    private @Nullable ValidatorLink judgeLateEnvelope(
            PendingEnvelope envelope, ValidatorLink source, long timeoutNanos, long nowNanos) {
        // Receipts arrive in position order. Only the receipt of a much later envelope shows that the source is current
        // and that this envelope is not final; a source that is behind makes every other link look late.
        boolean isSourceCurrent = newestFinalNanos - envelope.attemptNanos > timeoutNanos / 2;
        if (!isSourceCurrent
                && source.hasDeliveredSince(nowNanos - timeoutNanos / 2)
                && nowNanos - envelope.attemptNanos < 2 * timeoutNanos) {
            return null;
        }
        ValidatorLink suspect = isSourceCurrent && envelope.link != null ? envelope.link : source;
        ValidatorHealth health = suspect.getHealth();
        boolean isOvertaken = context.getProgress().isOvertaken(envelope.attemptNanos, nowNanos);
        if (isOvertaken
                && !isSourceCurrent
                && nowNanos - envelope.attemptNanos < MAX_BEHIND_TIMEOUT_COUNT * timeoutNanos
                && mayBeBehind(source, timeoutNanos, nowNanos)) {
            return null;
        }
        // An honest validator with a full queue includes envelopes in bursts, so it needs a longer observation.
        boolean isRefusing = health.hasRefusedSince(nowNanos - 2 * timeoutNanos);
        long recentNanos = nowNanos - (isRefusing ? timeoutNanos * 3 / 2 : timeoutNanos / 2);
        boolean servesNobody = !health.hasIncludedSince(recentNanos)
                || (suspect.equals(source) && !health.hasDeliveredSince(recentNanos));
        if (isOvertaken && confirmFault(suspect, servesNobody, nowNanos)) {
            return suspect;
        }
        // Moving refused envelopes around does not relieve an overloaded cluster, so they get the lower rate.
        if (context.getConnectionBudget().tryAcquireFailover(isOvertaken && !isRefusing, nowNanos)) {
            return suspect;
        }
        // If every validator in use has failed, no envelope is overtaken. Only the others can show the progress.
        HeightHistory history = context.requestSurvey(credentials, nowNanos);
        boolean includesNothing = !health.hasIncludedSince(nowNanos - timeoutNanos);
        boolean isLateInBlocks = !isRefusing
                && !history.isResuming(nowNanos)
                && history.countBlocksSince(envelope.attemptNanos) >= LATE_BLOCK_COUNT;
        return isLateInBlocks && confirmFault(suspect, includesNothing, nowNanos) ? suspect : null;
    }

    /**
     * Validators that withhold their checkpoint shares certify each block before the honest ones can. Their receipts
     * therefore show no fault of a source that lacks the block, and the survey decides whether that source lags.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles a failure.
    private boolean mayBeBehind(ValidatorLink source, long timeoutNanos, long nowNanos) {
        if (!source.isConnected()) {
            return false;
        }
        HeightQuery query = source.getHealth().getHeightQuery();
        if (query.tryStartRequest(nowNanos)) {
            long expectedHeight = context.getProgress().getReceiptHeight() - TOLERATED_LAG_BLOCK_COUNT;
            source.getConnection()
                    .requestStatus(Duration.ofNanos(timeoutNanos / 4))
                    .whenComplete((status, failure) -> query.recordResult(
                            failure == null && status.getCertifiedHeight() < expectedHeight, System.nanoTime()));
        }
        HeightQuery.Result result = query.getResult(timeoutNanos, nowNanos);
        if (result == HeightQuery.Result.BEHIND) {
            context.requestSurvey(credentials, nowNanos);
        }
        return result != HeightQuery.Result.NOT_BEHIND;
    }

    /** Marks the validator faulty if it serves nobody, and returns whether it is marked. */
    private boolean confirmFault(ValidatorLink suspect, boolean servesNobody, long nowNanos) {
        // At most f validators are faulty. Avoiding more would concentrate an overload on the rest.
        if (servesNobody
                && context.getDirectory().countFaulty(nowNanos)
                        < context.getGenesis().getFaultBound()
                && suspect.getHealth().markFaulty(nowNanos)) {
            LOGGER.info(
                    "Avoiding validatorIndex={}: its receipts are late while the cluster makes progress",
                    suspect.getValidatorIndex());
        }
        return suspect.getHealth().isFaulty(nowNanos);
    }
}
