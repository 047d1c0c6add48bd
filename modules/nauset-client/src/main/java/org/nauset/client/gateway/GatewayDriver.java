package org.nauset.client.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.EnvelopeBatcher.PendingEnvelope;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.envelope.SessionStart;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one gateway on its ports: turns instructions into envelopes for the router, and receipts into outcomes.
 *
 * <p>An entry under a number that the gateway has assigned is its own only if it has the instruction's random request digest. Protocol
 * version 3 has no request digests, so there no such payload is signed before the router's history check has ended. After the
 * revocation's receipt, only the lookups go on, for the instructions that may be final below the receipt stream's start.
 */
final class GatewayDriver extends AbstractGatewayDriver implements ReceiptLookups.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayDriver.class);

    /** The interval of steps while an activation may be all that the gateway waits for. */
    private static final long ACTIVATION_CHECK_MILLIS = 50;

    /** The interval of steps while an envelope is open. */
    private static final long REVIEW_INTERVAL_MILLIS = 2000;

    private static final long STALL_REPORT_MILLIS = 10_000;

    private final InstructionTable table;
    private final long startMillis;
    private final long firstOrdinal;
    private final long firstSequence;
    /** Where the receipt stream starts. */
    private long streamOrdinal;

    private final Consumer<Receipt> receiptListener;
    private final int enrolmentCount;

    /** Null for an unordered gateway. */
    private final @Nullable RequestSorter sorter;

    private final ReceiptLookups lookups;
    private final Admission admission;
    private final StreamStartCheck startCheck = new StreamStartCheck();

    private final CompletableFuture<Void> connectionFuture = new CompletableFuture<>();
    private final CompletableFuture<ClientException> terminationFuture = new CompletableFuture<>();

    /** Bounded by the in-flight limit. Guarded by this. */
    private List<Request> requests = new ArrayList<>();

    /** Guarded by this. */
    private boolean isFlushScheduled;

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

    /** True once a receipt or any link has reported a session, which may have freed numbers below hintedOpenSequence. */
    private boolean mayHaveSessions;

    /** True once a lookup has shown that the GatewayStart skips the receipt of an open number. */
    private boolean hasSkippedReceipt;

    /** True from a review, which looks up a few late numbers, until one is found. All others are then looked up too. */
    private boolean isSampling;

    private @Nullable Receipt revocation;
    private long reviewMillis;
    private long stallReportMillis;

    GatewayDriver(
            GatewayPorts ports,
            GatewaySettings settings,
            InstructionTable table,
            GatewayStart start,
            Consumer<Receipt> receiptListener) {
        super(ports, settings, Math.min(start.nextOrdinal(), start.nextSequence() + countEnrolments(ports)));
        this.table = table;
        this.receiptListener = receiptListener;
        enrolmentCount = countEnrolments(ports);
        streamOrdinal = router.getNextOrdinal();
        firstOrdinal = start.nextOrdinal();
        firstSequence = start.nextSequence();
        startMillis = ports.getMillis();
        reviewMillis = startMillis;
        stallReportMillis = startMillis;
        admission = new Admission(settings, table, () -> !needsHistoryCheck(), this::routeAdmittedRequests);
        router.setWaitingInstructions(admission);
        sorter = settings.isOrdered() ? new RequestSorter(firstSequence) : null;
        lookups = new ReceiptLookups(ports, this);
    }

    /** Thread-safe. */
    void addRequest(PendingInstruction instruction, boolean isCancellation) {
        synchronized (this) {
            requests.add(new Request(instruction, isCancellation));
        }
        requestFlush();
    }

    /** Thread-safe. */
    void addOffer(AdmissionQueue.Offer offer) {
        admission.addOffer(offer);
        requestFlush();
    }

    private void requestFlush() {
        synchronized (this) {
            if (isFlushScheduled) {
                return;
            }
            isFlushScheduled = true;
        }
        scheduleFlush();
    }

    @Override
    void handleClose(ClientException reason) {
        table.close(reason).forEach(instruction -> instruction.outcome.completeExceptionally(reason));
        admission.close(reason);
        table.signalCapacity();
        connectionFuture.completeExceptionally(reason);
        terminationFuture.complete(reason);
    }

    @Override
    void closeQueries() {
        lookups.close();
    }

    @Override
    boolean isResumed(Envelope envelope) {
        return envelope.getFirstSequence() < firstSequence;
    }

    CompletableFuture<ClientException> getTerminationFuture() {
        return terminationFuture;
    }

    CompletableFuture<Void> getConnectionFuture() {
        return connectionFuture;
    }

    @Override
    public void handleConnected() {
        connectionFuture.complete(null);
    }

    @Override
    public void handleStatus(int validatorIndex, @Nullable GatewayStatus status) {
        super.handleStatus(validatorIndex, status);
        if (status != null) {
            mayHaveSessions |= status.getSessionNumber() != 0;
            raiseStreamOrdinal(status.getSessionNumber());
            startCheck.recordStatus(status.getNextOrdinal(), ports.getMillis());
        }
        boolean isFirstStatus = hintedOpenSequence < 0;
        hintedOpenSequence =
                Math.max(Math.max(0, hintedOpenSequence), status == null ? 0 : status.getLowestOpenSequence());
        if (isFirstStatus && !deferredRequests.isEmpty()) {
            reviewDeferredRequests();
        }
    }

    @Override
    public void handleLinkFailure(int validatorIndex, ClientException error) {
        if (error.getCode() == ErrorCode.PRUNED) {
            startCheck.recordPrunedAnswer(validatorIndex, ports.getCommittee().getFaultBound(), ports.getMillis());
        }
        super.handleLinkFailure(validatorIndex, error);
    }

    @Override
    public void handleReceipt(Receipt receipt) {
        startCheck.recordReceipt();
        EntryLeaf leaf = receipt.leaf();
        super.handleReceipt(receipt);
        if (isClosed()) {
            return;
        }
        // Removed first, so that a close on another thread cannot fail an outcome whose receipt the listener has.
        PendingInstruction instruction =
                leaf.kind().usesGatewaySequence() ? removeInstruction(leaf.sequence(), receipt) : null;
        if (sorter != null && instruction == null && leaf.kind().usesGatewaySequence()) {
            sorter.recordSequence(leaf.sequence());
        }
        SessionStart sessionStart = leaf.attributes().getSessionStart();
        if (sessionStart != null) {
            table.closeSequencesBelow(sessionStart.firstSequence());
        }
        ClientException failure = leaf.ordinal() >= firstOrdinal ? callListener(receipt) : null;
        if (instruction != null && failure != null) {
            instruction.outcome.completeExceptionally(failure);
        } else if (instruction != null) {
            completeInstruction(instruction, receipt);
        } else if (leaf.kind() == EntryKind.REVOCATION && failure == null) {
            handleRevocation(receipt);
        } else if (sessionStart != null && failure == null) {
            handleSessionStart(sessionStart.firstSequence());
        }
    }

    @Override
    public void handlePrunedOrdinal(ClientException error) {
        if (router.getNextOrdinal() < enrolmentCount) {
            // The first receipt is the enrolment's, on which no outcome depends.
            router.restartReceipts(enrolmentCount);
        } else {
            close(error);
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
        if (error.getCode() == ErrorCode.NOT_FOUND && mayHaveSessions && sequence < hintedOpenSequence) {
            lookups.addSuspectedGap(sequence);
        }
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
            instruction.outcome.completeExceptionally(error.withMessagePrefix("sequence=" + sequence
                    + " was used earlier or freed by a session, and no validator supplies its receipt: "));
            extendLookups(instruction);
        }
    }

    @Override
    public void handleUnusedSequence(long sequence) {
        PendingInstruction instruction = removeInstruction(sequence, null);
        if (instruction != null && revocation != null) {
            completeInstruction(instruction, revocation);
        } else if (instruction != null) {
            instruction.outcome.completeExceptionally(
                    new ClientException(
                            ErrorCode.NOT_FOUND,
                            "sequence=" + sequence
                                    + " has no entry and never will: a durable gateway has opened a session with this key, which frees all gaps"));
        }
    }

    @Override
    public int getPrimaryIndex() {
        return getRouterStatistics().primaryValidatorIndex();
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

    @Override
    void flushRequests() {
        adoptCommittee();
        List<Request> taken;
        synchronized (this) {
            taken = requests;
            requests = new ArrayList<>();
            isFlushScheduled = false;
        }
        router.recordArrivals(admission.flushArrivals(), ports.getMillis());
        if (admission.getCount() > 0 && needsHistoryCheck()) {
            router.startHistoryCheck();
        }
        batchRequests(taken);
        signBatches();
    }

    private void routeAdmittedRequests(List<Request> admitted) {
        if (!isClosed()) {
            batchRequests(admitted);
            routeBatches();
        }
    }

    private void batchRequests(List<Request> taken) {
        for (Request request : sorter == null ? taken : sorter.sortRequests(taken, ports.getMillis())) {
            PendingInstruction instruction = request.instruction();
            if (instruction.outcome.isDone() || revocation != null) {
                continue;
            }
            if (isFormatOutdated()) {
                // The next step schedules the flush that adopts the format.
                heldRequests.add(request);
                continue;
            }
            if (!instruction.isSupplied && needsHistoryCheck()) {
                router.startHistoryCheck();
                heldRequests.add(request);
                continue;
            }
            addRequestDigest(instruction);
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

    @Override
    long runStep(long nowMillis) {
        if (revocation != null) {
            long lookupMillis = lookups.runStep(nowMillis);
            if (table.isEmpty()) {
                close(createRevocationError(revocation));
            }
            return lookupMillis;
        }
        if (isFormatOutdated()) {
            scheduleFlush();
        }
        if (historyEndHeight < 0 && router.getHistoryEndHeight() >= 0) {
            historyEndHeight = router.getHistoryEndHeight();
            releaseHeldRequests();
            scheduleFlush();
        }
        updateLimits(nowMillis);
        refuseExpired(nowMillis);
        router.suspendSending(startCheck.computeEndMillis(Math.max(router.getNextOrdinal(), enrolmentCount)));
        long dueMillis = runRouterStep(heldRequests.size() + deferredRequests.size());
        updateLimits(nowMillis);
        dueMillis = Math.min(dueMillis, refuseExpired(nowMillis));
        if (mayAwaitActivation()) {
            dueMillis = Math.min(dueMillis, nowMillis + ACTIVATION_CHECK_MILLIS);
        }
        if (sorter != null && nowMillis >= sorter.getDeadlineMillis()) {
            scheduleFlush();
        } else if (sorter != null) {
            dueMillis = Math.min(dueMillis, sorter.getDeadlineMillis());
        }
        long waitedMillis = Math.max(
                hintedOpenSequence < 0 ? nowMillis - startMillis : router.getWaitedMillis(nowMillis),
                router.getHistoryWaitedMillis(nowMillis));
        if (waitedMillis >= REVIEW_INTERVAL_MILLIS && nowMillis - reviewMillis >= REVIEW_INTERVAL_MILLIS) {
            reviewLateInstructions(waitedMillis, nowMillis);
        }
        if (waitedMillis > 0) {
            dueMillis = Math.min(dueMillis, nowMillis + REVIEW_INTERVAL_MILLIS);
        }
        dueMillis = Math.min(dueMillis, lookups.runStep(nowMillis));
        table.signalCapacity();
        return dueMillis;
    }

    private void updateLimits(long nowMillis) {
        table.setLimits(
                router.computeInFlightLimit(nowMillis),
                router.isOverloaded(nowMillis)
                        ? router.getOpenInstructionCount()
                                + router.computeUnsentAllowance(/* acceptanceMillis= */ 0, nowMillis)
                        : Long.MAX_VALUE);
    }

    private long refuseExpired(long nowMillis) {
        return admission.refuseExpired(
                router.isOverloaded(nowMillis), router.computeTimelyMillis(nowMillis), nowMillis);
    }

    /** Another thread can verify an activation at any time. */
    private boolean isFormatOutdated() {
        return ports.getCommittee().getWireFormat() != batcher.getFormat();
    }

    private void addRequestDigest(PendingInstruction instruction) {
        if (batcher.getFormat() != WireFormat.V1 && instruction.needsRequestDigest()) {
            instruction.attributes = instruction.attributes.withRequestDigest(ports.drawRequestDigest());
        }
    }

    private boolean needsHistoryCheck() {
        return batcher.getFormat() == WireFormat.V1 && historyEndHeight < 0;
    }

    /** No event announces a verified epoch proof. */
    private boolean mayAwaitActivation() {
        ClientException error = getLastError();
        return batcher.getFormat() == WireFormat.V1
                && (!heldRequests.isEmpty()
                        || (needsHistoryCheck() && admission.getCount() > 0)
                        || (error != null && error.getCode() == ErrorCode.MALFORMED));
    }

    /** An activation invalidates every envelope of the earlier format, so each open one is signed again under the same numbers. */
    private void adoptCommittee() {
        Committee committee = ports.getCommittee();
        WireFormat format = committee.getWireFormat();
        batcher.setParameters(committee.parameters());
        if (format == batcher.getFormat() || revocation != null) {
            return;
        }
        batcher.setFormat(format, SessionId.NONE);
        for (PendingInstruction instruction : table.listInstructionsBelow(Long.MAX_VALUE)) {
            PendingEnvelope earlier = instruction.envelope;
            if (earlier != null) {
                releaseEnvelope(earlier, null);
                instruction.envelope = null;
                addRequestDigest(instruction);
                addToBatch(new Request(instruction, earlier.envelope.getKind() == EntryKind.CANCELLATION));
            }
        }
        router.stopHistoryCheck();
        releaseHeldRequests();
    }

    /** Later requests must not overtake these. */
    private void releaseHeldRequests() {
        synchronized (this) {
            requests.addAll(0, heldRequests);
        }
        heldRequests = new ArrayList<>();
    }

    /** Each open number below the session's first is a freed gap, unless its receipt precedes the stream. */
    private void handleSessionStart(long lowestOpenSequence) {
        mayHaveSessions = true;

        hintedOpenSequence = Math.max(hintedOpenSequence, lowestOpenSequence);
        if (sorter != null) {
            sorter.recordSequence(lowestOpenSequence - 1);
        }
        table.listInstructionsBelow(lowestOpenSequence).forEach(this::decideClosedSequence);
    }

    /** The instruction's number can no longer become final. */
    private void decideClosedSequence(PendingInstruction instruction) {
        if ((instruction.isSupplied || instruction.isPayloadSigned) && mayPrecedeStream(instruction)) {
            lookups.addSequence(instruction.sequence);
        } else {
            handleUnusedSequence(instruction.sequence);
        }
    }

    /**
     * Only the enrolment and the sessions take an ordinal without a sequence number, so a stream that started any higher would
     * skip future receipts. A false sessionCount cannot raise the start above the application's.
     */
    private void raiseStreamOrdinal(long sessionCount) {
        long ordinal = Math.min(firstOrdinal, firstSequence + enrolmentCount + sessionCount);
        if (ordinal > router.getNextOrdinal()) {
            streamOrdinal = ordinal;
            router.restartReceipts(ordinal);
        }
    }

    /** The stream never delivers a receipt below its start, which any instruction may have after a wrong GatewayStart. */
    private void reviewLateInstructions(long waitedMillis, long nowMillis) {
        reviewMillis = nowMillis;
        boolean isStalled = waitedMillis >= STALL_REPORT_MILLIS && nowMillis - stallReportMillis >= STALL_REPORT_MILLIS;
        if (isStalled) {
            stallReportMillis = nowMillis;
            LOGGER.warn("gatewayId={} has waited {} ms for a receipt: {}", gatewayId, waitedMillis, router);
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
        return instruction.needsLookup || streamOrdinal > enrolmentCount;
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

    /** The next step closes the gateway, unless it has to look up instructions first. */
    private void handleRevocation(Receipt receipt) {
        revocation = receipt;
        router.close();
        deferredRequests.clear();
        lookups.recordRevocation(receipt.leaf().ordinal());
        table.stopAdding(createRevocationError(receipt)).forEach(this::decideClosedSequence);
        admission.close(createRevocationError(receipt));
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
            lookups.removeSequence(sequence);
            deferredRequests.remove(sequence);
            releaseEnvelope(instruction.envelope, streamedReceipt);
        }
        return instruction;
    }

    private void completeInstruction(PendingInstruction instruction, Receipt receipt) {
        instruction.outcome.complete(instruction.createOutcome(receipt, historyEndHeight));
    }
}
