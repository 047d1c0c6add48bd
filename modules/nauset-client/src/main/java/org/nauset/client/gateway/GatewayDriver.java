package org.nauset.client.gateway;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.EnvelopeBatcher.PendingEnvelope;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.routing.Router;
import org.nauset.client.internal.routing.RouterStatistics;
import org.nauset.client.internal.transport.ErrorTally;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one gateway on its ports: turns instructions into envelopes for the router, and receipts into outcomes.
 *
 * <pre>
 * CONNECTING -> RUNNING   the first validator's status agrees with the GatewayStart
 * CONNECTING -> CHECKING  it or the start itself shows more history, so the next sequence numbers may be final already
 * CHECKING -> RUNNING     the lookup of a new instruction's number finds no receipt; after a wrong start, at f + 1 validators
 * </pre>
 *
 * No payload under a number that the gateway assigns is signed before RUNNING, so its receipt until then is certainly another process's.
 */
final class GatewayDriver implements Router.Listener, ReceiptLookups.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayDriver.class);
    /** A busy gateway sends at most one request in this time, which is small against a round of 50 ms. */
    private static final long MIN_FLUSH_INTERVAL_MILLIS = 4;

    private static final long BATCHING_FLUSH_INTERVAL_MILLIS = 10;

    /** The interval of steps while the gateway is limited or an envelope is this old. */
    private static final long REVIEW_INTERVAL_MILLIS = 2000;

    private static final long CHECK_INTERVAL_MILLIS = 50;
    private static final long STALL_REPORT_MILLIS = 10_000;

    private enum State {
        CONNECTING,
        CHECKING,
        RUNNING
    }

    private record Request(PendingInstruction instruction, boolean isCancellation) {}

    private final GatewayPorts ports;
    private final Digest gatewayId;
    private final long minFlushIntervalMillis;
    private final InstructionTable table;
    private final long startMillis;
    private final long firstOrdinal;
    private final long firstSequence;
    /** True if the start has more ordinals than its sequence numbers can explain. */
    private final boolean isStartWrong;
    /** The validators that have no receipt for checkedSequence. */
    private final BitSet denyingValidators = new BitSet();

    private final Consumer<Receipt> receiptListener;
    private final Router router;
    private final EnvelopeBatcher batcher;
    private final ReceiptLookups lookups;
    private final InFlightLimit inFlightLimit;
    private final ErrorTally errors;
    private final CompletableFuture<Void> connectionFuture = new CompletableFuture<>();
    private final AtomicBoolean isClosed = new AtomicBoolean();
    /** Bounded by the in-flight limit. Guarded by this; non-empty only while a flush is scheduled. */
    private List<Request> requests = new ArrayList<>();

    private volatile Runnable shutdownHandlerRemoval = () -> {};
    private volatile long nextFlushMillis;
    private volatile RouterStatistics routerStatistics;
    private State state = State.CONNECTING;
    /** The requests that wait for RUNNING. */
    private List<Request> heldRequests = new ArrayList<>();

    private long checkedSequence = -1;
    /** The first validator's claim of the next ordinal before this gateway sent anything. */
    private long hintedOrdinal;

    private long timerMillis = Long.MAX_VALUE;
    private long reviewMillis;
    private long stallReportMillis;

    GatewayDriver(
            GatewayPorts ports,
            GatewaySettings settings,
            InstructionTable table,
            GatewayStart start,
            Consumer<Receipt> receiptListener) {
        this.ports = ports;
        this.table = table;
        this.receiptListener = receiptListener;
        gatewayId = ports.getIdentity().computeId();
        minFlushIntervalMillis =
                settings.maxEnvelopeInstructions() > 1 ? BATCHING_FLUSH_INTERVAL_MILLIS : MIN_FLUSH_INTERVAL_MILLIS;
        firstOrdinal = start.nextOrdinal();
        firstSequence = start.nextSequence();
        startMillis = ports.getMillis();
        nextFlushMillis = startMillis;
        reviewMillis = startMillis;
        stallReportMillis = startMillis;
        batcher = new EnvelopeBatcher(gatewayId, settings, ports.getCommittee().parameters());
        inFlightLimit = new InFlightLimit(ports.getCommittee().parameters(), startMillis);
        errors = new ErrorTally(ports::getCommittee, ports::getMillis);
        lookups = new ReceiptLookups(ports, this);
        // Each ordinal but the enrolment's uses a sequence number, so a higher start would skip future receipts.
        long streamOrdinal = firstOrdinal <= firstSequence ? firstOrdinal : firstSequence + (hasEnrolment() ? 1 : 0);
        isStartWrong = streamOrdinal < firstOrdinal;
        router = new Router(ports, settings.isOrdered(), streamOrdinal, this);
        routerStatistics = router.createStatistics();
    }

    void start() {
        shutdownHandlerRemoval = ports.addShutdownHandler(this::handleShutdown);
        scheduleTask(0, this::handleEvent);
    }

    /** Thread-safe. */
    void addRequest(PendingInstruction instruction, boolean isCancellation) {
        synchronized (this) {
            requests.add(new Request(instruction, isCancellation));
            if (requests.size() > 1) {
                return;
            }
        }
        scheduleTask(nextFlushMillis - ports.getMillis(), this::flushRequests);
    }

    /** Thread-safe. */
    void close(ClientException reason) {
        if (isClosed.getAndSet(true)) {
            return;
        }
        table.close(reason).forEach(instruction -> instruction.outcome.completeExceptionally(reason));
        table.signalCapacity();
        connectionFuture.completeExceptionally(reason);
        shutdownHandlerRemoval.run();
        scheduleTask(0, () -> {
            router.close();
            lookups.close();
        });
    }

    CompletableFuture<Void> getConnectionFuture() {
        return connectionFuture;
    }

    /** Thread-safe. */
    RouterStatistics getRouterStatistics() {
        return routerStatistics;
    }

    @Override
    public void handleConnected() {
        connectionFuture.complete(null);
    }

    @Override
    public void handleStatus(int validatorIndex, @Nullable GatewayStatus status) {
        errors.recordAuthentication(validatorIndex);
        if (state != State.CONNECTING) {
            return;
        }
        hintedOrdinal = status == null ? firstOrdinal : status.getNextOrdinal();
        boolean hasMoreHistory =
                hintedOrdinal > firstSequence + 1 || (status != null && status.getLowestOpenSequence() > firstSequence);
        transitionTo(hasMoreHistory || isStartWrong ? State.CHECKING : State.RUNNING);
    }

    @Override
    public void handleReceipt(Receipt receipt) {
        EntryLeaf leaf = receipt.leaf();
        errors.clear();
        if (isClosed.get() || (leaf.ordinal() >= firstOrdinal && !callListener(receipt))) {
            return;
        }
        if (leaf.kind() == EntryKind.REVOCATION) {
            handleRevocation(receipt);
        } else if (leaf.kind() != EntryKind.ENROLMENT) {
            PendingInstruction instruction = removeInstruction(leaf.sequence(), receipt);
            if (instruction != null) {
                completeInstruction(instruction, receipt);
            }
        }
    }

    @Override
    public void handleLinkFailure(int validatorIndex, ClientException error) {
        if (error.getCode() == ErrorCode.BAD_SIGNATURE && state != State.CONNECTING) {
            // The genesis file and the key have worked, so the cause is on the network path and may pass.
            return;
        }
        errors.addError(validatorIndex, error);
        if (router.getNextOrdinal() == 0 && errors.isConfirmed(ErrorCode.PRUNED) && hasEnrolment()) {
            // The first receipt is the enrolment's, on which no outcome depends.
            router.skipOrdinal();
            errors.clear();
        }
        ClientException conclusive = errors.findConclusiveError();
        if (conclusive != null) {
            close(conclusive);
        }
    }

    /** Does everything that is due, and schedules the next timer. */
    @Override
    public void handleEvent() {
        if (isClosed.get()) {
            return;
        }
        try {
            runStep();
        } catch (RuntimeException exception) {
            closeAfterFailure("signing or sending failed", exception);
        }
    }

    @Override
    public void handleFoundReceipt(Receipt receipt) {
        EntryLeaf leaf = receipt.leaf();
        // The receipt stream delivers a later ordinal, so that the listener gets it before the outcome completes.
        PendingInstruction instruction =
                leaf.ordinal() < router.getNextOrdinal() ? removeInstruction(leaf.sequence(), null) : null;
        if (instruction != null) {
            completeInstruction(instruction, receipt);
        }
        // A final number's cancellation has no effect, but its timeout makes the router leave a withholding source.
        heldRequests.stream()
                .map(Request::instruction)
                .filter(held -> held.sequence == leaf.sequence() && !held.outcome.isDone())
                .findFirst()
                .ifPresent(this::addCancellation);
        signRequests(List.of());
    }

    @Override
    public void handleMissingReceipt(long sequence, ClientException error) {
        if (error.getCode() == ErrorCode.PRUNED) {
            PendingInstruction instruction = removeInstruction(sequence, null);
            if (instruction != null) {
                instruction.outcome.completeExceptionally(new ClientException(error.getError().toBuilder()
                        .setMessage(
                                "sequence=" + sequence + " was used earlier, and its receipt is no longer retained: "
                                        + error.getError().getMessage())
                        .build()));
            }
        } else if (state == State.CHECKING && sequence == checkedSequence) {
            handleFailedCheck(error);
        }
        handleEvent();
    }

    /** When the start is known to be wrong, an honest validator must confirm that the number is unused. */
    private void handleFailedCheck(ClientException error) {
        if (error.getCode() == ErrorCode.NOT_FOUND) {
            denyingValidators.set(lookups.getValidatorIndex());
        }
        if (!isStartWrong
                || denyingValidators.cardinality() > ports.getCommittee().getFaultBound()) {
            transitionTo(State.RUNNING);
            return;
        }
        scheduleTask(CHECK_INTERVAL_MILLIS, () -> {
            lookups.retryElsewhere(checkedSequence);
            handleEvent();
        });
    }

    private void flushRequests() {

        nextFlushMillis = ports.getMillis()
                + Math.max(minFlushIntervalMillis, router.getCongestion().recordFlush(ports.getMillis()));
        List<Request> taken;
        synchronized (this) {
            taken = requests;
            requests = new ArrayList<>();
        }
        signRequests(taken);
    }

    private void transitionTo(State nextState) {
        state = nextState;
        List<Request> released = heldRequests;
        heldRequests = new ArrayList<>();
        signRequests(released);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
    private void signRequests(List<Request> taken) {
        for (Request request : taken) {
            PendingInstruction instruction = request.instruction();
            if (instruction.outcome.isDone()) {
                continue;
            }
            if (state != State.RUNNING && !instruction.isSupplied) {
                heldRequests.add(request);
                continue;
            }
            if (instruction.needsLookup) {
                lookups.addSequence(instruction.sequence);
            }
            if (request.isCancellation()) {
                addCancellation(instruction);
            } else {
                batcher.addInstruction(instruction);
            }
        }
        List<PendingEnvelope> envelopes = batcher.takeEnvelopes();
        ports.signEnvelopes(List.copyOf(Lists.transform(envelopes, pending -> pending.envelope)))
                .thenAccept(signed -> routeEnvelopes(envelopes, signed))
                .exceptionally(failure -> {
                    closeAfterFailure("signing or sending failed", failure);
                    return null;
                });
    }

    private void addCancellation(PendingInstruction instruction) {
        batcher.addCancellation(instruction, envelope -> releaseEnvelope(envelope, null));
    }

    private void routeEnvelopes(List<PendingEnvelope> envelopes, List<Envelope> signedEnvelopes) {
        long nowMillis = ports.getMillis();
        for (int index = 0; index < envelopes.size(); index++) {
            PendingEnvelope pending = envelopes.get(index);
            pending.envelope = signedEnvelopes.get(index);
            if (pending.openCount > 0) {
                router.addEnvelope(pending.envelope, pending.envelope.getFirstSequence() < firstSequence, nowMillis);
            }
        }
        handleEvent();
    }

    private void runStep() {
        long dueMillis = router.runStep(heldRequests.size());
        routerStatistics = router.createStatistics();
        long nowMillis = ports.getMillis();
        if (state == State.CHECKING) {
            checkNextSequence();
        }
        long waitedMillis = state == State.CONNECTING ? nowMillis - startMillis : router.getWaitedMillis(nowMillis);
        if (waitedMillis >= REVIEW_INTERVAL_MILLIS && nowMillis - reviewMillis >= REVIEW_INTERVAL_MILLIS) {
            reviewLateInstructions(waitedMillis, nowMillis);
        }
        boolean isLimited = table.updateLimit(inFlightLimit, router, nowMillis);
        if (isLimited || waitedMillis > 0) {
            dueMillis = Math.min(dueMillis, nowMillis + REVIEW_INTERVAL_MILLIS);
        }
        scheduleTimer(Math.min(dueMillis, lookups.runStep(nowMillis)), nowMillis);
        table.signalCapacity();
    }

    /** Looks up the lowest open number. Only a number that the gateway has assigned itself needs the check. */
    private void checkNextSequence() {
        List<Long> sequences = table.listSequences(instruction -> !instruction.isSupplied, 1);
        if (!sequences.isEmpty() && sequences.get(0) != checkedSequence) {
            checkedSequence = sequences.get(0);
            denyingValidators.clear();
            lookups.addSequence(checkedSequence);
        }
    }

    /** The stream never delivers a receipt below its start, which any instruction may have after a wrong GatewayStart. */
    private void reviewLateInstructions(long waitedMillis, long nowMillis) {
        reviewMillis = nowMillis;
        boolean isStalled = waitedMillis >= STALL_REPORT_MILLIS && nowMillis - stallReportMillis >= STALL_REPORT_MILLIS;
        if (isStalled) {
            stallReportMillis = nowMillis;
            LOGGER.warn(
                    "gatewayId={} has waited {} ms for a validator: state={}, {}",
                    gatewayId,
                    waitedMillis,
                    state,
                    router);
        }
        if (state == State.RUNNING) {
            lookups.repeatLookups(table.listSequences(
                    instruction -> (isStalled && waitedMillis >= 2 * STALL_REPORT_MILLIS) || instruction.needsLookup,
                    ReceiptLookups.ROUND_SIZE));
        }
    }

    /** A timer that an earlier one supersedes is not cancelled; it fires and does nothing. */
    private void scheduleTimer(long dueMillis, long nowMillis) {
        if (dueMillis < timerMillis) {
            timerMillis = dueMillis;
            scheduleTask(dueMillis - nowMillis, () -> {
                if (timerMillis == dueMillis) {
                    timerMillis = Long.MAX_VALUE;
                    handleEvent();
                }
            });
        }
    }

    private void scheduleTask(long delayMillis, Runnable task) {
        try {
            ports.scheduleTask(delayMillis, task);
        } catch (RejectedExecutionException exception) {
            handleShutdown();
        }
    }

    private void handleShutdown() {
        close(new ClientException(ErrorCode.UNAVAILABLE, "the gateway's ClientContext is closed"));
    }

    private boolean hasEnrolment() {
        return !ports.getGenesis().initialClients().contains(ports.getIdentity());
    }

    private boolean callListener(Receipt receipt) {
        try {
            receiptListener.accept(receipt);
            return true;
        } catch (RuntimeException | Error exception) {
            closeAfterFailure(
                    "the receipt listener failed at ordinal=" + receipt.leaf().ordinal(), exception);
            return false;
        }
    }

    private void closeAfterFailure(String description, Throwable failure) {
        if (!isClosed.get()) {
            LOGGER.error("Closing gatewayId={}: {}", gatewayId, description, failure);
            close(new ClientException(ErrorCode.UNAVAILABLE, description + ": " + failure.getMessage()));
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

    /** @param streamedReceipt the receipt that the router is delivering, or null after a lookup */
    private @Nullable PendingInstruction removeInstruction(long sequence, @Nullable Receipt streamedReceipt) {
        PendingInstruction instruction = table.removeInstruction(sequence);
        if (instruction != null) {
            inFlightLimit.recordOutcome(ports.getMillis());
            lookups.removeSequence(sequence);
            if (instruction.envelope != null) {
                releaseEnvelope(instruction.envelope, streamedReceipt);
            }
        }
        return instruction;
    }

    private void completeInstruction(PendingInstruction instruction, Receipt receipt) {
        EntryLeaf leaf = receipt.leaf();
        Outcome outcome = instruction.createOutcome(receipt);
        if (outcome.status() == Outcome.Status.FINAL
                && !instruction.isSupplied
                && leaf.ordinal() < firstOrdinal
                && (!isStartWrong || leaf.ordinal() < hintedOrdinal)) {
            instruction.outcome.completeExceptionally(new ClientException(
                    ErrorCode.UNAVAILABLE,
                    "sequence=" + leaf.sequence() + " is final with an equal payload at ordinal=" + leaf.ordinal()
                            + ", below the start's nextOrdinal=" + firstOrdinal
                            + "; the GatewayStart is wrong, so an earlier process may have submitted that entry"));
        } else {
            instruction.outcome.complete(outcome);
        }
    }

    private void releaseEnvelope(PendingEnvelope pending, @Nullable Receipt streamedReceipt) {
        if (--pending.openCount == 0) {
            router.removeEnvelope(pending.envelope, streamedReceipt);
        }
    }
}
