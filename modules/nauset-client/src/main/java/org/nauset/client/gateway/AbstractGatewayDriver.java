package org.nauset.client.gateway;

import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.EnvelopeBatcher.PendingEnvelope;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.routing.Router;
import org.nauset.client.internal.routing.RouterStatistics;
import org.nauset.client.internal.transport.ErrorTally;
import org.nauset.protocol.api.CreditCost;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What every writer under a gateway key does on its ports: it batches envelopes, runs the router, and closes on a
 * conclusive error. A subclass decides what to sign, and what a receipt means. Only the event loop calls a method that is not
 * marked thread-safe.
 */
abstract class AbstractGatewayDriver implements Router.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(AbstractGatewayDriver.class);
    /** A busy gateway sends at most one request in this time, which is small against a round of 50 ms. */
    private static final long MIN_FLUSH_INTERVAL_MILLIS = 4;

    /** A flush also starts the timeouts of admission, so an unavailable key must not delay it for ever. */
    private static final long MAX_SIGNER_WAIT_MILLIS = 250;

    final GatewayPorts ports;
    final Digest gatewayId;
    final Router router;
    final EnvelopeBatcher batcher;

    private final boolean isBatching;
    private final ErrorTally errors;
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private volatile Runnable shutdownHandlerRemoval = () -> {};
    private volatile long nextFlushMillis;
    private volatile RouterStatistics routerStatistics;
    private long timerMillis = Long.MAX_VALUE;

    AbstractGatewayDriver(GatewayPorts ports, GatewaySettings settings, long streamOrdinal) {
        this.ports = ports;
        gatewayId = ports.getIdentity().computeId();
        isBatching = settings.maxEnvelopeInstructions() > 1;
        nextFlushMillis = ports.getMillis();
        batcher = new EnvelopeBatcher(gatewayId, settings, ports.getCommittee());
        router = new Router(ports, settings.isOrdered(), streamOrdinal, this);
        errors = new ErrorTally(ports::getCommittee, ports::getMillis);
        routerStatistics = router.createStatistics();
    }

    /** A gateway of the genesis file has no enrolment entry. */
    static int countEnrolments(GatewayPorts ports) {
        return ports.getGenesis().initialClients().contains(ports.getIdentity()) ? 0 : 1;
    }

    /** Does everything that is due, and returns the time of the next step. */
    abstract long runStep(long nowMillis);

    /** Runs after {@link #scheduleFlush}, and ends with {@link #signBatches}. */
    abstract void flushRequests();

    /** Whether an earlier process may have sent the same numbers. */
    abstract boolean isResumed(Envelope envelope);

    /** Runs once, on the closing thread. */
    abstract void handleClose(ClientException reason);

    /** Closes the connections that are not the router's. */
    abstract void closeQueries();

    /** Thread-safe. */
    final void start() {
        shutdownHandlerRemoval = ports.addShutdownHandler(this::handleShutdown);
        scheduleTask(0, this::handleEvent);
        scheduleTask(Router.EPOCH_POLL_INTERVAL_MILLIS, this::pollEpoch);
    }

    /** Thread-safe. */
    final void close(ClientException reason) {
        if (isClosed.getAndSet(true)) {
            return;
        }
        handleClose(reason);
        shutdownHandlerRemoval.run();
        scheduleTask(0, () -> {
            router.close();
            closeQueries();
        });
    }

    /** Thread-safe. */
    final boolean isClosed() {
        return isClosed.get();
    }

    /** Thread-safe. */
    final RouterStatistics getRouterStatistics() {
        return routerStatistics;
    }

    /** Thread-safe. */
    final @Nullable ClientException getLastError() {
        return routerStatistics.lastError();
    }

    @Override
    public void handleStatus(int validatorIndex, @Nullable GatewayStatus status) {
        errors.recordAuthentication(validatorIndex);
    }

    @Override
    public void handleReceipt(Receipt receipt) {
        errors.clear();
    }

    @Override
    public void handleLinkFailure(int validatorIndex, ClientException error) {
        // The router decides PRUNED.
        boolean isTransient = error.getCode() == ErrorCode.PRUNED;
        errors.addError(
                validatorIndex, isTransient ? new ClientException(ErrorCode.UNAVAILABLE, error.toString()) : error);
        ClientException conclusive = errors.findConclusiveError();
        if (conclusive != null) {
            errors.clear();
            handleConclusiveError(conclusive);
        }
    }

    /** Does everything that is due, and schedules the next timer. */
    @Override
    public final void handleEvent() {
        runGuarded(() -> {
            long nowMillis = ports.getMillis();
            scheduleTimer(runStep(nowMillis), nowMillis);
        });
    }

    /** An honest validator has ended a call with error. */
    void handleConclusiveError(ClientException error) {
        close(error);
    }

    /** See {@link Router#runStep}. */
    final long runRouterStep(int heldCount) {
        long dueMillis = router.runStep(heldCount);
        routerStatistics = router.createStatistics();
        return dueMillis;
    }

    /** Thread-safe. */
    final void scheduleFlush() {
        scheduleFlush(
                nextFlushMillis - ports.getMillis(),
                Math.max(nextFlushMillis, ports.getMillis()) + MAX_SIGNER_WAIT_MILLIS);
    }

    /** While a slow key signs, waiting costs no time and lets one signature cover more instructions. */
    private void scheduleFlush(long delayMillis, long deadlineMillis) {
        long dueMillis = ports.getMillis() + Math.max(0, delayMillis);
        scheduleTask(delayMillis, () -> {
            long nowMillis = ports.getMillis();
            router.recordOwnDelay(nowMillis - dueMillis, nowMillis);
            if (isBatching && nowMillis < deadlineMillis && router.isSigningLate(nowMillis)) {
                scheduleFlush(MIN_FLUSH_INTERVAL_MILLIS, deadlineMillis);
                return;
            }
            nextFlushMillis =
                    nowMillis + Math.max(MIN_FLUSH_INTERVAL_MILLIS, router.computeFlushIntervalMillis(nowMillis));
            runGuarded(this::flushRequests);
        });
    }

    final void addToBatch(Request request) {
        PendingInstruction instruction = request.instruction();
        if (request.isCancellation() || batcher.fitsOnlyEarlierFormat(instruction)) {
            batcher.addCancellation(instruction, envelope -> releaseEnvelope(envelope, null));
        } else {
            batcher.addInstruction(instruction);
        }
    }

    /** The router signs each envelope once a link has credit for it. */
    final void signBatches() {
        router.recordArrivals(routeBatches(), ports.getMillis());
        handleEvent();
    }

    /** Adds the batcher's envelopes to the router, and returns their cost. */
    final long routeBatches() {
        long cost = 0;
        long nowMillis = ports.getMillis();
        for (PendingEnvelope pending : batcher.takeEnvelopes()) {
            if (pending.openCount > 0) {
                router.addEnvelope(pending.envelope, isResumed(pending.envelope), nowMillis);
                cost += CreditCost.computeCost(pending.envelope);
            }
        }
        return cost;
    }

    /**
     * One instruction less depends on the envelope.
     *
     * @param streamedReceipt the receipt that the router is delivering, if that is the cause
     */
    final void releaseEnvelope(@Nullable PendingEnvelope pending, @Nullable Receipt streamedReceipt) {
        if (pending != null && --pending.openCount == 0) {
            router.removeEnvelope(pending.envelope, streamedReceipt);
        }
    }

    /** Thread-safe. */
    final void scheduleTask(long delayMillis, Runnable task) {
        try {
            ports.scheduleTask(delayMillis, task);
        } catch (RejectedExecutionException exception) {
            handleShutdown();
        }
    }

    /** Runs task unless the driver is closed, and closes the driver if it throws. */
    final void runGuarded(Runnable task) {
        if (isClosed()) {
            return;
        }
        try {
            task.run();
        } catch (Throwable exception) { // A SigningKey in another language may throw a checked exception.
            closeAfterFailure("signing or sending failed", exception);
        }
    }

    final ClientException closeAfterFailure(String description, Throwable failure) {
        ClientException reason = new ClientException(ErrorCode.UNAVAILABLE, description + ": " + failure.getMessage());
        if (!isClosed()) {
            LOGGER.error("Closing gatewayId={}: {}", gatewayId, description, failure);
            close(reason);
        }
        return reason;
    }

    private void pollEpoch() {
        if (!isClosed()) {
            router.pollEpoch();
            scheduleTask(Router.EPOCH_POLL_INTERVAL_MILLIS, this::pollEpoch);
        }
    }

    /** A timer that an earlier one supersedes is not cancelled; it fires and does nothing. */
    private void scheduleTimer(long dueMillis, long nowMillis) {
        if (dueMillis < timerMillis) {
            timerMillis = dueMillis;
            scheduleTask(dueMillis - nowMillis, () -> {
                if (timerMillis == dueMillis) {
                    timerMillis = Long.MAX_VALUE;
                    router.recordOwnDelay(ports.getMillis() - dueMillis, ports.getMillis());
                    handleEvent();
                }
            });
        }
    }

    private void handleShutdown() {
        close(new ClientException(ErrorCode.UNAVAILABLE, "the gateway's ClientContext is closed"));
    }
}
