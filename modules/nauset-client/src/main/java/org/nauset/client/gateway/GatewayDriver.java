package org.nauset.client.gateway;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.routing.Backoff;
import org.nauset.client.internal.transport.ErrorTally;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.SubmitResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one gateway on one event loop: sends its envelopes, delivers its receipts and reacts to failures. */
@SuppressWarnings("FutureReturnValueIgnored") // A scheduled flush is never cancelled.
final class GatewayDriver implements ValidatorLink.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayDriver.class);
    /** A busy gateway sends at most one message in this time, which is small against a round of 50 ms. */
    private static final long FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final long BATCHING_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    /** The timer's period while an envelope is late or waits for a link. */
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);
    /** A burst is divided among the active links in messages of this many envelopes. */
    private static final int MAX_REQUEST_ENVELOPES = 128;

    private static final long STALL_REPORT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** An event loop that is this late cannot keep up with the application, and does not see validators' refusals. */
    private static final long MAX_FLUSH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Request(PendingInstruction instruction, boolean isCancellation) {}

    private final ClientContext context;
    private final Credentials credentials;
    private final GatewaySettings settings;
    private final InstructionTable table;
    private final Consumer<Receipt> receiptListener;
    private final EventLoop eventLoop;
    private final Outbox outbox;
    private final ValidatorSelector selector;
    private final LinkSet links;
    private final FailoverPolicy failoverPolicy;
    private final StepTimer timer;
    private final ReceiptLookups lookups;
    private final InFlightLimit inFlightLimit = new InFlightLimit(System.nanoTime());
    private final ErrorTally errors;
    private final CompletableFuture<Void> connectionFuture = new CompletableFuture<>();
    private final AtomicLong failoverCount = new AtomicLong();
    private final AtomicBoolean isClosed = new AtomicBoolean();
    /** Bounded by the in-flight limit. Guarded by this; non-empty exactly while a flush is scheduled. */
    private List<Request> requests = new ArrayList<>();

    /** Guarded by this. */
    private long firstRequestNanos;

    private final long firstOrdinal;
    private long nextOrdinal;
    private volatile long flushNanos;
    private long stallReportNanos = System.nanoTime();

    GatewayDriver(
            ClientContext context,
            Credentials credentials,
            GatewaySettings settings,
            InstructionTable table,
            long nextOrdinal,
            Consumer<Receipt> receiptListener) {
        this.context = context;
        this.credentials = credentials;
        this.settings = settings;
        this.table = table;
        this.nextOrdinal = nextOrdinal;
        this.receiptListener = receiptListener;
        firstOrdinal = nextOrdinal;
        flushNanos = System.nanoTime() - BATCHING_FLUSH_INTERVAL_NANOS;
        eventLoop = context.selectEventLoop();
        outbox = new Outbox(context, credentials, settings, eventLoop);
        selector = new ValidatorSelector(context, credentials);
        failoverPolicy = new FailoverPolicy(context, credentials, System.nanoTime());
        timer = new StepTimer(eventLoop, failoverPolicy, this::runStep);
        lookups = new ReceiptLookups(context, credentials.getClientId(), eventLoop, this::handleLookup);
        errors = new ErrorTally(context.getGenesis());
        links = new LinkSet(context, selector, this::openLink, settings.isOrdered(), System.nanoTime());
    }

    void start() {
        context.getConnectionBudget().addGateways(credentials.getCaller().memberIndex(), 1);
        eventLoop.execute(this::runStep);
    }

    /** Thread-safe. */
    void addRequest(PendingInstruction instruction, boolean isCancellation) {
        synchronized (this) {
            requests.add(new Request(instruction, isCancellation));
            if (requests.size() > 1) {
                if (System.nanoTime() - firstRequestNanos > MAX_FLUSH_DELAY_NANOS) {
                    // The flush sets the limit again.
                    table.setLimit(0);
                }
                return;
            }
            firstRequestNanos = System.nanoTime();
        }
        long intervalNanos =
                settings.maxEnvelopeInstructions() > 1 ? BATCHING_FLUSH_INTERVAL_NANOS : FLUSH_INTERVAL_NANOS;
        long delayNanos = flushNanos + intervalNanos - System.nanoTime();
        if (delayNanos > 0) {
            eventLoop.schedule(this::flushRequests, delayNanos, TimeUnit.NANOSECONDS);
        } else {
            eventLoop.execute(this::flushRequests);
        }
    }

    /** Thread-safe. */
    void close(ClientException reason) {
        if (isClosed.getAndSet(true)) {
            return;
        }
        table.close(reason).forEach(instruction -> instruction.outcome.completeExceptionally(reason));
        table.signalCapacity();
        connectionFuture.completeExceptionally(reason);
        context.getConnectionBudget().addGateways(credentials.getCaller().memberIndex(), -1);
        if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(links::close);
        }
    }

    CompletableFuture<Void> getConnectionFuture() {
        return connectionFuture;
    }

    GatewayStatistics createStatistics() {
        return table.createStatistics(outbox.getResentCount(), failoverCount.get());
    }

    @Override
    public void handleReceipts(ValidatorLink link, List<Receipt> receipts) {
        long nowNanos = System.nanoTime();
        long startOrdinal = nextOrdinal;
        for (Receipt receipt : receipts) {
            // Each link's stream began at or below nextOrdinal and has no gap, so this skips only repeats.
            if (receipt.leaf().ordinal() == nextOrdinal && !isClosed.get()) {
                nextOrdinal++;
                deliverReceipt(receipt, nowNanos);
            }
        }
        if (nextOrdinal > startOrdinal) {
            context.getProgress()
                    .recordReceiptHeight(receipts.get(0).checkpoint().header().height());
            link.getHealth().recordDelivery(nowNanos);
            links.recordDelivery(link, nowNanos);
            errors.clear();
            inFlightLimit.recordReceipts((nextOrdinal - startOrdinal) / outbox.getMeanEnvelopeInstructions(), nowNanos);
            if (outbox.hasQueued()) {
                runStep();
            } else {
                updateLimit(nowNanos);
            }
        }
    }

    @Override
    public void handleResponse(ValidatorLink link, SubmitResponse response) {
        long nowNanos = System.nanoTime();
        if (response.getHasBacklog()
                || response.getResultsList().stream()
                        .anyMatch(result -> result.getError().getCode() == ErrorCode.OVERLOADED)) {
            links.recordBacklog(link, nowNanos);
        }
        for (EnvelopeResult result : response.getResultsList()) {
            if (!result.hasError() || !outbox.requeueRejected(link, result)) {
                continue;
            }
            ClientException error = ClientException.createForValidator(link.getValidatorIndex(), result.getError());
            if (error.getCode() == ErrorCode.OVERLOADED) {
                link.getHealth().recordRefusal(nowNanos);
                inFlightLimit.recordRefusal(nowNanos);
            }
            switch (error.getCode()) {
                case OVERLOADED, OUT_OF_ORDER, BEYOND_WINDOW, REVOKED ->
                    link.getWindow().recordRejection(result.getError(), settings.isOrdered(), nowNanos);
                default -> {
                    if (error.getCode() != ErrorCode.UNAVAILABLE
                            || !context.getProgress().isStalled(nowNanos)) {
                        handleFailure(link, error, false);
                        return;
                    }
                    // Without a quorum every validator refuses, so another connection would gain nothing.
                    link.getWindow().recordRejection(result.getError(), settings.isOrdered(), nowNanos);
                }
            }
        }
        runStep();
    }

    @Override
    public void handleFailure(ValidatorLink link, ClientException error, boolean isInvalidReply) {
        long nowNanos = System.nanoTime();
        if (isInvalidReply && link.getHealth().markFaulty(nowNanos)) {
            LOGGER.warn("Avoiding a validator: {}", error.getMessage());
        } else if (error.getCode() != ErrorCode.UNAVAILABLE) {
            selector.avoidValidator(link.getValidatorIndex(), nowNanos);
        } else if (link.getHealth().markUnreachable(nowNanos)) {
            LOGGER.debug("Avoiding a validator: {}", error.getMessage());
        }
        errors.addError(link.getValidatorIndex(), error);
        ClientException conclusive = errors.findConclusiveError();
        if (conclusive != null) {
            close(conclusive);
            return;
        }
        leaveLink(link, false, nowNanos);
        if (outbox.getEnvelopes().isEmpty()) {
            // Idle gateways reconnect later, which leaves the handshake capacity to those that wait for a receipt.
            timer.scheduleStep(nowNanos + Backoff.addJitter(IDLE_INTERVAL_NANOS / 4), nowNanos);
        } else {
            runStep();
        }
    }

    private ValidatorLink openLink(int validatorIndex) {
        ValidatorLink link = new ValidatorLink(context, credentials, validatorIndex, eventLoop, this);
        link.getWindow().setInitialSize(inFlightLimit.computeInitialWindow(System.nanoTime()));
        if (!connectionFuture.isDone()) {
            link.getConnection().runWhenConnected(() -> connectionFuture.complete(null));
        }
        return link;
    }

    private void flushRequests() {
        long nowNanos = System.nanoTime();
        flushNanos = nowNanos;
        List<Request> taken;
        synchronized (this) {
            taken = requests;
            requests = new ArrayList<>();
        }
        int previousEnvelopeCount = outbox.getEnvelopes().size();
        for (Request request : taken) {
            PendingInstruction instruction = request.instruction();
            if (instruction.isResolved || isClosed.get()) {
                continue;
            }
            if (instruction.needsLookup) {
                lookups.addSequence(instruction.sequence);
            }
            if (request.isCancellation()) {
                outbox.addCancellation(instruction, nowNanos);
            } else {
                outbox.addInstruction(instruction, nowNanos);
            }
        }
        CompletableFuture<Void> signing = outbox.signEnvelopes(nowNanos);
        links.recordNewEnvelopes(Math.max(0, outbox.getEnvelopes().size() - previousEnvelopeCount), nowNanos);
        context.requestRoundTrips(credentials, nowNanos);
        signing.thenRun(this::runStep).exceptionally(failure -> {
            if (!isClosed.get()) {
                LOGGER.error("Signing or sending failed; closing the gateway", failure);
                close(new ClientException(ErrorCode.UNAVAILABLE, "signing or sending failed: " + failure.getMessage()));
            }
            return null;
        });
    }

    /** Does everything that is due, and schedules the next timer. */
    private void runStep() {
        if (isClosed.get()) {
            return;
        }
        long nowNanos = System.nanoTime();
        if (failoverPolicy.tryStartSearch(outbox.getEnvelopes().size(), nowNanos)) {
            leaveFailedLinks(nowNanos);
        }
        links.rebalanceLinks(outbox.getEnvelopes().size(), inFlightLimit.isCongested(nowNanos), nowNanos);
        links.ensureConnected(nextOrdinal, outbox.getEnvelopes().size(), nowNanos);
        boolean isProgressing = isProgressing(nowNanos);
        while (outbox.hasQueued()) {
            ValidatorLink link = links.selectLink(nowNanos);
            if (link == null) {
                break;
            }
            links.sendRequest(link, outbox.takeRequest(link, MAX_REQUEST_ENVELOPES, isProgressing, nowNanos));
        }
        lookups.startLookups(links.getSource());
        updateLimit(nowNanos);
        reportStall(nowNanos);
        long delayNanos = links.getSource() == null ? Backoff.addJitter(IDLE_INTERVAL_NANOS / 16) : IDLE_INTERVAL_NANOS;
        if (!outbox.getEnvelopes().isEmpty()) {
            long ageNanos = outbox.getOldestAgeNanos(nowNanos);
            long untilLateNanos = outbox.hasQueued() ? 0 : context.getProgress().getTimeoutNanos() - ageNanos;
            // Older backlogs are polled less often, which bounds the timers of thousands of gateways during a pause.
            delayNanos = Math.max(
                    untilLateNanos, Math.max(RETRY_INTERVAL_NANOS, Math.min(ageNanos, IDLE_INTERVAL_NANOS) / 16));
        }
        timer.scheduleStep(nowNanos + delayNanos, nowNanos);
    }

    private void reportStall(long nowNanos) {
        if (outbox.getOldestAgeNanos(nowNanos) > STALL_REPORT_NANOS
                && nowNanos - stallReportNanos > STALL_REPORT_NANOS) {
            stallReportNanos = nowNanos;
            LOGGER.warn(
                    "gatewayId={} has waited {} ms for a receipt: openEnvelopes={}, nextOrdinal={}, failovers={}, {}",
                    credentials.getClientId(),
                    TimeUnit.NANOSECONDS.toMillis(outbox.getOldestAgeNanos(nowNanos)),
                    outbox.getEnvelopes().size(),
                    nextOrdinal,
                    failoverCount.get(),
                    links);
        }
    }

    private void updateLimit(long nowNanos) {
        long envelopeLimit = inFlightLimit.computeLimit(links, outbox.getOldestAgeNanos(nowNanos), nowNanos);
        table.setLimit((int) Math.min(Integer.MAX_VALUE, envelopeLimit * outbox.getMeanEnvelopeInstructions()));
        table.signalCapacity();
    }

    /** While receipts arrive, a refused envelope is waiting for its turn. Otherwise the refusal may be a lie. */
    private boolean isProgressing(long nowNanos) {
        return inFlightLimit.hasReceiptSince(nowNanos - context.getProgress().getTimeoutNanos());
    }

    private void leaveFailedLinks(long nowNanos) {
        ValidatorLink retired = links.findLateRetiredLink(
                outbox.getEnvelopes(), context.getProgress().getTimeoutNanos(), nowNanos);
        if (retired != null) {
            leaveLink(retired, false, nowNanos);
        }
        ValidatorLink source = links.getSource();
        ValidatorLink failed = links.findFaultyLink(nowNanos);
        // The survey has checked every validator for lag and forks, so such a one's replacement needs no race.
        boolean isLate = failed == null
                || !(failed.getHealth().isLagging(nowNanos)
                        || failed.getHealth().isMuted());
        timer.reportDelay(nowNanos);
        context.getProgress().recordWait(outbox.getOldestAgeNanos(nowNanos), nowNanos);
        if (failed == null && source != null) {
            failed = failoverPolicy.findFailedLink(outbox.getEnvelopes(), source, isProgressing(nowNanos), nowNanos);
            if (failed != null) {
                selector.avoidValidator(failed.getValidatorIndex(), nowNanos);
                lookups.addLateEnvelopes(outbox.getEnvelopes());
            }
        }
        if (failed != null) {
            leaveLink(failed, isLate, nowNanos);
        }
    }

    private void leaveLink(ValidatorLink link, boolean isLate, long nowNanos) {
        failoverCount.incrementAndGet();
        links.removeLink(link, isLate, nowNanos);
        outbox.requeueLink(link, isLate, nowNanos);
    }

    private void handleLookup(@Nullable Receipt receipt) {
        if (receipt != null && receipt.leaf().ordinal() < nextOrdinal) {
            PendingInstruction instruction =
                    table.removeInstruction(receipt.leaf().sequence());
            if (instruction != null) {
                // A number that this process assigned cannot have become final before the process started.
                boolean isForeign = !instruction.isSupplied && receipt.leaf().ordinal() < firstOrdinal;
                completeInstruction(
                        instruction,
                        isForeign ? new Outcome(Outcome.Status.CONFLICT, receipt) : instruction.createOutcome(receipt));
                table.signalCapacity();
                lookups.addLateEnvelopes(outbox.getEnvelopes());
            }
        }
        runStep();
    }

    private void deliverReceipt(Receipt receipt, long nowNanos) {
        EntryLeaf leaf = receipt.leaf();
        try {
            receiptListener.accept(receipt);
        } catch (RuntimeException | Error exception) {
            LOGGER.error("The receipt listener failed at ordinal={}; closing the gateway", leaf.ordinal(), exception);
            close(new ClientException(
                    ErrorCode.UNAVAILABLE, "the receipt listener failed at ordinal=" + leaf.ordinal()));
            return;
        }
        if (leaf.kind() == EntryKind.REVOCATION) {
            handleRevocation(receipt);
        } else if (leaf.kind() != EntryKind.ENROLMENT) {
            PendingInstruction instruction = table.removeInstruction(leaf.sequence());
            if (instruction != null) {
                recordLatency(instruction.envelope, nowNanos);
                completeInstruction(instruction, instruction.createOutcome(receipt));
            }
        }
    }

    private void handleRevocation(Receipt receipt) {
        ClientException reason = new ClientException(
                ErrorCode.REVOKED,
                "the gateway was revoked at position=" + receipt.leaf().position());
        for (PendingInstruction instruction : table.close(reason)) {
            if (instruction.needsLookup) {
                // It may have become final before the receipt stream's start, so REVOKED could be wrong.
                instruction.outcome.completeExceptionally(reason);
            } else {
                instruction.outcome.complete(instruction.createOutcome(receipt));
            }
        }
        close(reason);
    }

    private void recordLatency(@Nullable PendingEnvelope envelope, long nowNanos) {
        if (envelope != null && envelope.link != null && envelope.openCount == 1) {
            // Crediting a censor with what another validator included would send further gateways to it.
            if (!links.mayHaveRaced(envelope.sentNanos)) {
                envelope.link.getHealth().recordInclusion(envelope.sentNanos, nowNanos);
            }
            envelope.link.getWindow().recordReceipt();
            failoverPolicy.recordReceipt(envelope, nowNanos);
        }
    }

    private void completeInstruction(PendingInstruction instruction, Outcome outcome) {
        instruction.isResolved = true;
        outbox.releaseInstruction(instruction);
        instruction.outcome.complete(outcome);
    }
}
