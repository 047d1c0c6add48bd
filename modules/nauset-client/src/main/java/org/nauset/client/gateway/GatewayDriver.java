package org.nauset.client.gateway;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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
 * <p>No payload under a number that the gateway assigns is signed before the router's history check has ended. After the revocation's
 * receipt, only the lookups go on, for the instructions that may be final below the receipt stream's start.
 */
final class GatewayDriver implements Router.Listener, ReceiptLookups.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayDriver.class);
    /** A busy gateway sends at most one request in this time, which is small against a round of 50 ms. */
    private static final long MIN_FLUSH_INTERVAL_MILLIS = 4;

    private static final long BATCHING_FLUSH_INTERVAL_MILLIS = 10;

    /** The interval of steps while the gateway is limited or an envelope is this old. */
    private static final long REVIEW_INTERVAL_MILLIS = 2000;

    private static final long STALL_REPORT_MILLIS = 10_000;

    private final GatewayPorts ports;
    private final Digest gatewayId;
    private final long minFlushIntervalMillis;
    private final InstructionTable table;
    private final long startMillis;
    private final long firstOrdinal;
    private final long firstSequence;
    /** Where the receipt stream starts. */
    private final long streamOrdinal;

    private final Consumer<Receipt> receiptListener;
    private final Router router;
    private final EnvelopeBatcher batcher;

    /** Null for an unordered gateway. */
    private final @Nullable RequestSorter sorter;

    private final ReceiptLookups lookups;
    private final InFlightLimit inFlightLimit;
    private final ErrorTally errors;
    private final CompletableFuture<Void> connectionFuture = new CompletableFuture<>();
    private final CompletableFuture<ClientException> terminationFuture = new CompletableFuture<>();
    private final AtomicBoolean isClosed = new AtomicBoolean();
    /** Bounded by the in-flight limit. Guarded by this; non-empty only while a flush is scheduled. */
    private List<Request> requests = new ArrayList<>();

    private volatile Runnable shutdownHandlerRemoval = () -> {};
    private volatile long nextFlushMillis;
    private volatile RouterStatistics routerStatistics;

    /** The result of the history check, or -1. */
    private long historyEndHeight = -1;

    /** The requests that wait for the history check. */
    private List<Request> heldRequests = new ArrayList<>();

    /**
     * By sequence number, the repeats that are signed only if their lookup does not decide them. The envelope of a final
     * number gets no reply, so it would fill the links' windows and make them late.
     */
    private final Map<Long, Request> deferredRequests = new TreeMap<>();

    /** True once a validator has denied a number that another has reported as final. */
    private boolean hasContradictedHint;

    /** The highest claim of any link that all lower numbers are final; -1 until a validator has answered. */
    private long hintedOpenSequence = -1;

    /** True once a lookup has shown that the GatewayStart skips the receipt of an open number. */
    private boolean hasSkippedReceipt;

    /** True from a review, which looks up a few late numbers, until one is found. All others are then looked up too. */
    private boolean isSampling;

    private @Nullable Receipt revocation;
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
        sorter = settings.isOrdered() ? new RequestSorter(firstSequence) : null;
        lookups = new ReceiptLookups(ports, this);
        // Each ordinal but the enrolment's uses a sequence number, so a higher start would skip future receipts.
        streamOrdinal = firstOrdinal <= firstSequence ? firstOrdinal : firstSequence + countEnrolments();
        router = new Router(ports, settings.isOrdered(), streamOrdinal, this);
        errors = new ErrorTally(ports::getCommittee, ports::getMillis);
        routerStatistics = router.createStatistics();
    }

    void start() {
        shutdownHandlerRemoval = ports.addShutdownHandler(this::handleShutdown);
        scheduleTask(0, this::handleEvent);
        scheduleTask(Router.EPOCH_POLL_INTERVAL_MILLIS, this::pollEpoch);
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
        terminationFuture.complete(reason);
        shutdownHandlerRemoval.run();
        scheduleTask(0, () -> {
            router.close();
            lookups.close();
        });
    }

    CompletableFuture<ClientException> getTerminationFuture() {
        return terminationFuture;
    }

    CompletableFuture<Void> getConnectionFuture() {
        return connectionFuture;
    }

    /** Thread-safe. */
    RouterStatistics getRouterStatistics() {
        return routerStatistics;
    }

    /** Thread-safe. */
    @Nullable
    ClientException getLastError() {
        return routerStatistics.lastError();
    }

    @Override
    public void handleConnected() {
        connectionFuture.complete(null);
    }

    @Override
    public void handleStatus(int validatorIndex, @Nullable GatewayStatus status) {
        errors.recordAuthentication(validatorIndex);
        boolean isFirstStatus = hintedOpenSequence < 0;
        hintedOpenSequence =
                Math.max(Math.max(0, hintedOpenSequence), status == null ? 0 : status.getLowestOpenSequence());
        if (isFirstStatus && !deferredRequests.isEmpty()) {
            reviewDeferredRequests();
        }
    }

    @Override
    public void handleReceipt(Receipt receipt) {
        EntryLeaf leaf = receipt.leaf();
        errors.clear();
        if (isClosed.get()) {
            return;
        }
        // Removed first, so that a close on another thread cannot fail an outcome whose receipt the listener has.
        PendingInstruction instruction =
                leaf.kind().isRegistration() ? null : removeInstruction(leaf.sequence(), receipt);
        if (sorter != null && instruction == null && !leaf.kind().isRegistration()) {
            sorter.recordSequence(leaf.sequence());
        }
        ClientException failure = leaf.ordinal() >= firstOrdinal ? callListener(receipt) : null;
        if (instruction != null && failure != null) {
            instruction.outcome.completeExceptionally(failure);
        } else if (instruction != null) {
            completeInstruction(instruction, receipt);
        } else if (leaf.kind() == EntryKind.REVOCATION && failure == null) {
            handleRevocation(receipt);
        }
    }

    @Override
    public void handleLinkFailure(int validatorIndex, ClientException error) {
        // Once the genesis file and the key have worked, the cause is on the network path and may pass. The router
        // decides PRUNED.
        boolean isTransient = error.getCode() == ErrorCode.PRUNED
                || (error.getCode() == ErrorCode.BAD_SIGNATURE && hintedOpenSequence >= 0);
        errors.addError(
                validatorIndex, isTransient ? new ClientException(ErrorCode.UNAVAILABLE, error.toString()) : error);
        ClientException conclusive = errors.findConclusiveError();
        if (conclusive != null) {
            close(conclusive);
        }
    }

    @Override
    public void handlePrunedOrdinal(ClientException error) {
        if (router.getNextOrdinal() < countEnrolments()) {
            // The first receipt is the enrolment's, on which no outcome depends.
            router.skipOrdinal();
        } else {
            close(error);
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
        } catch (Throwable exception) { // A SigningKey in another language may throw a checked exception.
            closeAfterFailure("signing or sending failed", exception);
        }
    }

    @Override
    public void handleFoundReceipt(Receipt receipt) {
        EntryLeaf leaf = receipt.leaf();
        // The receipt stream delivers a later ordinal, so that the listener gets it before the outcome completes.
        PendingInstruction instruction =
                leaf.ordinal() < router.getNextOrdinal() ? removeInstruction(leaf.sequence(), null) : null;
        if (instruction == null) {
            // The envelope's timeout makes the router leave a source that withholds the receipt.
            signDeferredRequest(leaf.sequence());
            return;
        }
        completeInstruction(instruction, receipt);
        extendLookups(instruction);
    }

    @Override
    public void handleFailedLookup(long sequence, ClientException error) {
        if (sequence >= firstSequence && deferredRequests.containsKey(sequence)) {
            lookups.retryElsewhere(sequence);
            return;
        }
        boolean isContradiction = error.getCode() == ErrorCode.NOT_FOUND
                && !hasContradictedHint
                && deferredRequests.containsKey(sequence);
        signDeferredRequest(sequence);
        if (isContradiction) {
            hasContradictedHint = true;
            reviewDeferredRequests();
        }
    }

    @Override
    public void handlePrunedReceipt(long sequence, ClientException error) {
        PendingInstruction instruction = removeInstruction(sequence, null);
        if (instruction != null) {
            instruction.outcome.completeExceptionally(error.withMessagePrefix(
                    "sequence=" + sequence + " was used earlier, and no validator supplies its receipt: "));
            extendLookups(instruction);
        }
    }

    @Override
    public void handleUnusedSequence(long sequence) {
        PendingInstruction instruction = removeInstruction(sequence, null);
        if (instruction != null) {
            completeInstruction(instruction, Objects.requireNonNull(revocation));
        }
    }

    @Override
    public int getPrimaryIndex() {
        return routerStatistics.primaryValidatorIndex();
    }

    /** A lookup has decided instruction, so the other late ones probably need one too. */
    private void extendLookups(PendingInstruction instruction) {
        hasSkippedReceipt = hasSkippedReceipt || !instruction.needsLookup;
        if (isSampling) {
            isSampling = false;
            table.listSequences(open -> open.needsLookup || hasSkippedReceipt, Integer.MAX_VALUE)
                    .forEach(lookups::addSequence);
        }
    }

    private void pollEpoch() {
        if (!isClosed.get()) {
            router.pollEpoch();
            scheduleTask(Router.EPOCH_POLL_INTERVAL_MILLIS, this::pollEpoch);
        }
    }

    private void flushRequests() {

        nextFlushMillis = ports.getMillis()
                + Math.max(minFlushIntervalMillis, router.getCongestion().recordFlush(ports.getMillis()));
        List<Request> taken;
        synchronized (this) {
            taken = requests;
            requests = new ArrayList<>();
        }
        signRequests(sorter == null ? taken : sorter.sortRequests(taken, ports.getMillis()));
    }

    private void signRequests(List<Request> taken) {
        for (Request request : taken) {
            PendingInstruction instruction = request.instruction();
            if (instruction.outcome.isDone() || revocation != null) {
                continue;
            }
            if (historyEndHeight < 0 && !instruction.isSupplied) {
                router.startHistoryCheck();
                heldRequests.add(request);
                continue;
            }
            if (instruction.needsLookup || (hasSkippedReceipt && instruction.sequence < hintedOpenSequence)) {
                lookups.addSequence(instruction.sequence);
            }
            if (isProbablyFinal(instruction)) {
                deferredRequests.merge(
                        instruction.sequence, request, (first, second) -> first.isCancellation() ? first : second);
            } else {
                addToBatch(request);
            }
        }
        signBatches();
    }

    /** A repeated number from firstSequence on has had its receipt. For a lower one there are only hints. */
    private boolean isProbablyFinal(PendingInstruction instruction) {
        return instruction.needsLookup
                && (instruction.sequence >= firstSequence
                        || hintedOpenSequence < 0
                        || (instruction.sequence < hintedOpenSequence && !hasContradictedHint));
    }

    private void reviewDeferredRequests() {
        List<Request> released = deferredRequests.values().stream()
                .filter(request -> !isProbablyFinal(request.instruction()))
                .toList();
        for (Request request : released) {
            deferredRequests.remove(request.instruction().sequence);
            addToBatch(request);
        }
        signBatches();
    }

    private void signDeferredRequest(long sequence) {
        Request request = deferredRequests.remove(sequence);
        if (request != null) {
            addToBatch(request);
            signBatches();
        }
    }

    private void addToBatch(Request request) {
        if (request.isCancellation()) {
            batcher.addCancellation(request.instruction(), envelope -> releaseEnvelope(envelope, null));
        } else {
            batcher.addInstruction(request.instruction());
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
    private void signBatches() {
        List<PendingEnvelope> envelopes = batcher.takeEnvelopes();
        ports.signEnvelopes(List.copyOf(Lists.transform(envelopes, pending -> pending.envelope)))
                .thenAccept(signed -> routeEnvelopes(envelopes, signed))
                .exceptionally(failure -> {
                    closeAfterFailure("signing or sending failed", failure);
                    return null;
                });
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
        long nowMillis = ports.getMillis();
        if (revocation != null) {
            long lookupMillis = lookups.runStep(nowMillis);
            if (table.isEmpty()) {
                close(createRevocationError(revocation));
            } else {
                scheduleTimer(lookupMillis, nowMillis);
            }
            return;
        }
        if (historyEndHeight < 0 && router.getHistoryEndHeight() >= 0) {
            releaseHeldRequests();
        }
        long dueMillis = router.runStep(heldRequests.size() + deferredRequests.size());
        if (sorter != null && nowMillis >= sorter.getDeadlineMillis()) {
            scheduleTask(0, this::flushRequests);
        } else if (sorter != null) {
            dueMillis = Math.min(dueMillis, sorter.getDeadlineMillis());
        }
        routerStatistics = router.createStatistics();
        long waitedMillis = Math.max(
                hintedOpenSequence < 0 ? nowMillis - startMillis : router.getWaitedMillis(nowMillis),
                router.getHistoryWaitedMillis(nowMillis));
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

    private void releaseHeldRequests() {
        historyEndHeight = router.getHistoryEndHeight();
        // In a task, because signing ends with a step. Later requests must not overtake these.
        synchronized (this) {
            requests.addAll(0, heldRequests);
        }
        heldRequests = new ArrayList<>();
        scheduleTask(0, this::flushRequests);
    }

    /** The stream never delivers a receipt below its start, which any instruction may have after a wrong GatewayStart. */
    private void reviewLateInstructions(long waitedMillis, long nowMillis) {
        reviewMillis = nowMillis;
        boolean isStalled = waitedMillis >= STALL_REPORT_MILLIS && nowMillis - stallReportMillis >= STALL_REPORT_MILLIS;
        if (isStalled) {
            stallReportMillis = nowMillis;
            LOGGER.warn("gatewayId={} has waited {} ms for a validator: {}", gatewayId, waitedMillis, router);
        }
        if (hintedOpenSequence >= 0) {
            isSampling = true;
            lookups.repeatLookups(table.listSequences(
                    instruction -> (isStalled && waitedMillis >= 2 * STALL_REPORT_MILLIS)
                            || instruction.needsLookup
                            || (mayPrecedeStream(instruction) && instruction.sequence < hintedOpenSequence),
                    ReceiptLookups.ROUND_SIZE));
        }
    }

    /** Whether an entry with the instruction's number may have an ordinal that the receipt stream does not deliver to it. */
    private boolean mayPrecedeStream(PendingInstruction instruction) {
        return instruction.needsLookup || streamOrdinal > countEnrolments();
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

    /** A gateway of the genesis file has no enrolment entry. */
    private int countEnrolments() {
        return ports.getGenesis().initialClients().contains(ports.getIdentity()) ? 0 : 1;
    }

    /** Returns null, or the reason for which it has closed the gateway. */
    private @Nullable ClientException callListener(Receipt receipt) {
        try {
            receiptListener.accept(receipt);
            return null;
        } catch (Throwable exception) { // A listener in another language may throw a checked exception.
            return closeAfterFailure(
                    "the receipt listener failed at ordinal=" + receipt.leaf().ordinal(), exception);
        }
    }

    private ClientException closeAfterFailure(String description, Throwable failure) {
        ClientException reason = new ClientException(ErrorCode.UNAVAILABLE, description + ": " + failure.getMessage());
        if (!isClosed.get()) {
            LOGGER.error("Closing gatewayId={}: {}", gatewayId, description, failure);
            close(reason);
        }
        return reason;
    }

    /** The next step closes the gateway, unless it has to look up instructions first. */
    private void handleRevocation(Receipt receipt) {
        revocation = receipt;
        router.close();
        deferredRequests.clear();
        lookups.recordRevocation(receipt.leaf().ordinal());
        for (PendingInstruction instruction : table.stopAdding(createRevocationError(receipt))) {
            if ((instruction.isSupplied || instruction.isPayloadSigned) && mayPrecedeStream(instruction)) {
                lookups.addSequence(instruction.sequence);
            } else {
                handleUnusedSequence(instruction.sequence);
            }
        }
        table.signalCapacity();
    }

    private static ClientException createRevocationError(Receipt revocation) {
        return new ClientException(
                ErrorCode.REVOKED,
                "the gateway was revoked at position=" + revocation.leaf().position());
    }

    /** @param streamedReceipt the receipt that the router is delivering, or null after a lookup */
    private @Nullable PendingInstruction removeInstruction(long sequence, @Nullable Receipt streamedReceipt) {
        PendingInstruction instruction = table.removeInstruction(sequence);
        if (instruction != null) {
            inFlightLimit.recordOutcome(ports.getMillis());
            lookups.removeSequence(sequence);
            deferredRequests.remove(sequence);
            if (instruction.envelope != null) {
                releaseEnvelope(instruction.envelope, streamedReceipt);
            }
        }
        return instruction;
    }

    private void completeInstruction(PendingInstruction instruction, Receipt receipt) {
        instruction.outcome.complete(instruction.createOutcome(receipt, historyEndHeight));
    }

    private void releaseEnvelope(PendingEnvelope pending, @Nullable Receipt streamedReceipt) {
        if (--pending.openCount == 0) {
            router.removeEnvelope(pending.envelope, streamedReceipt);
        }
    }
}
