package org.nauset.client.internal.routing;

import static org.nauset.client.internal.routing.FlowParameters.PROMISED_LATENCY_MILLIS;

import com.google.common.primitives.Longs;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.Delivery;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.SubmitResponse;

/**
 * Gets a gateway's envelopes into blocks, and its receipts back, while up to f validators fail or lie. It is a
 * deterministic state machine without threads or I/O. docs/flow-control.md states its rules.
 */
public final class Router {
    /** The owner of the router. */
    public interface Listener {
        void handleConnected();

        /** @param status an unverified hint, or null if the validator has given none */
        void handleStatus(int validatorIndex, @Nullable GatewayStatus status);

        /** Gets each receipt once, in ordinal order. */
        void handleReceipt(Receipt receipt);

        void handleLinkFailure(int validatorIndex, ClientException error);

        /** No validator delivers the receipt at the next ordinal. The owner must skip that, or close the router. */
        void handlePrunedOrdinal(ClientException error);

        /** An input from a validator has been processed, and the owner must call {@link Router#runStep}. */
        void handleEvent();
    }

    /** How often the owner must call {@link #pollEpoch}. */
    public static final long EPOCH_POLL_INTERVAL_MILLIS = 5000;

    /** About what a validator orders in one latency. It bounds what a liar with false credit can withhold. */
    private static final int WINDOW_UNIT_COUNT = 6;
    /** An ordered gateway cannot overflow to a second link. */
    private static final int ORDERED_WINDOW_UNIT_COUNT = 16;
    /** Late envelopes are resent together at this interval, not one request each. */
    private static final long MIN_STEP_INTERVAL_MILLIS = 25;
    /** The timeouts without any receipt in which probes reach all links of a gateway that is not busy. */
    private static final int SILENT_TIMEOUT_COUNT = 4;
    /** An envelope of this age has been kept out by every link, even if they serve others. */
    private static final long MAX_ENVELOPE_AGE_MILLIS = 8000;

    /** After this wait, an overload no longer counts as an explanation. */
    private static final long MAX_DEFERRAL_MILLIS = 30_000;

    private static final long CONGESTED_WAIT_MILLIS = 2000;

    private final GatewayPorts ports;
    private final Listener listener;
    private final boolean isOrdered;
    private final ClusterTiming timing;
    private final OpenEnvelopes envelopes = new OpenEnvelopes();
    private final SlidingCounter envelopesPerSecond = new SlidingCounter(4, 250);
    private final SlidingCounter instructionsPerSecond = new SlidingCounter(4, 250);
    private final SlidingCounter firstSendsPerSecond = new SlidingCounter(8, 125);
    private final LinkPool pool;
    private final LinkSelector selector;
    private final LossDetector lossDetector;
    private final Hedger hedger;
    private final ActivityReports reports;
    private final ReceiptSources sources;
    private final CreditRequester requester;
    private final RequestSender sender;
    private final OverloadMonitor overload;
    private WaitingInstructions waiting = WaitingInstructions.NONE;
    private ValidatorDirectory directory;
    private boolean hasHadReadyLink;
    private long suspensionEndMillis = Long.MIN_VALUE;
    private @Nullable HistoryCheck historyCheck;
    /** From a link's PRUNED until a link delivers a receipt. */
    private @Nullable RetentionSearch retentionSearch;

    /** Both are cleared by a receipt. */
    private @Nullable ClientException lastRejection;

    private @Nullable ClientException lastFailure;

    public Router(GatewayPorts ports, boolean isOrdered, long nextOrdinal, Listener listener) {
        this.ports = ports;
        this.listener = listener;
        this.isOrdered = isOrdered;
        directory = ports.getDirectory();
        timing = new ClusterTiming(directory.getCommittee());
        sources = new ReceiptSources(timing, nextOrdinal);
        pool = new LinkPool(
                ports,
                directory,
                isOrdered ? ORDERED_WINDOW_UNIT_COUNT : WINDOW_UNIT_COUNT,
                LinkListener::new,
                this::handleClosedLink);
        sender = new RequestSender(ports, listener::handleEvent);
        overload = new OverloadMonitor();
        requester = new CreditRequester(pool, overload, ports.getRandom(), ports.getMillis());
        reports = new ActivityReports(pool);
        selector = new LinkSelector(pool, reports, timing, envelopes, requester, ports.getRandom(), isOrdered);
        lossDetector = new LossDetector(pool, reports, selector, envelopes, sources, timing, isOrdered);
        hedger = new Hedger(pool, reports, selector, envelopes, timing, ports.getRandom(), isOrdered);
    }

    public void setWaitingInstructions(WaitingInstructions instructions) {
        waiting = instructions;
    }

    /** No envelope is signed or sent before endMillis. It replaces the previous call's time. */
    public void suspendSending(long endMillis) {
        suspensionEndMillis = endMillis;
    }

    /** Call for what the application submits, whether it is accepted yet or not. */
    public void recordArrivals(long cost, long nowMillis) {
        requester.recordArrival(cost, nowMillis);
    }

    public boolean isOverloaded(long nowMillis) {
        return overload.isOverloaded(nowMillis);
    }

    /** How many instructions the owner may have open. It must refuse further ones. Integer.MAX_VALUE unless there is an overload. */
    public int computeInFlightLimit(long nowMillis) {
        return overload.computeInFlightLimit(nowMillis);
    }

    /**
     * How many instructions the owner may accept ahead of credit, beyond those of the open envelopes. It is negative if too many wait
     * already, and follows the rate at which the links have taken instructions.
     *
     * @param acceptanceMillis how long the owner needs to turn an allowance into envelopes
     */
    public long computeUnsentAllowance(long acceptanceMillis, long nowMillis) {
        long queueMillis =
                (isOverloaded(nowMillis) ? FlowParameters.OVERLOAD_QUEUE_MILLIS : FlowParameters.ONSET_QUEUE_MILLIS)
                        + timing.getShortageBatchMillis()
                        + acceptanceMillis;
        return FlowParameters.MIN_IN_FLIGHT_COUNT
                + firstSendsPerSecond.getSum(nowMillis) * queueMillis / 1000
                - envelopes.getUnsentInstructionCount();
    }

    /** True if an envelope waits for a link. */
    public boolean hasQueuedEnvelope() {
        return envelopes.peekQueued() != null;
    }

    /** The instructions of the open envelopes. */
    public long getOpenInstructionCount() {
        return envelopes.getInstructionCount();
    }

    /** True shortly after a link has lacked credit, and has stated a shortage of any kind. */
    public boolean hasShortage(long nowMillis) {
        return requester.hasShortage(nowMillis);
    }

    /** True if a surge or a suspicion of overload meets a shortage. */
    public boolean mayBeOverloadOnset(long nowMillis) {
        return hasShortage(nowMillis) && (requester.isSurge(nowMillis) || requester.suspectsOverload(nowMillis));
    }

    /** How long to collect the instructions of the next request. */
    public long computeFlushIntervalMillis(long nowMillis) {
        long loadMillis = overload.isOverloaded(nowMillis)
                ? FlowParameters.OVERLOAD_FLUSH_MILLIS
                : Math.max(
                        timing.computeBatchingMillis(),
                        requester.isSurge(nowMillis) ? FlowParameters.SURGE_FLUSH_MILLIS : 0);
        return Math.max(loadMillis, timing.getShortageBatchMillis());
    }

    /** For how long an instruction that waits for admission is timely. */
    public long computeTimelyMillis(long nowMillis) {
        return Math.max(
                timing.getShortageBatchMillis() + FlowParameters.PROMPT_GRANT_MILLIS,
                isOverloaded(nowMillis) ? FlowParameters.OVERLOAD_ADMISSION_MILLIS : FlowParameters.ADMISSION_MILLIS);
    }

    /** @param delayMillis by how much a timer of the owner was late */
    public void recordOwnDelay(long delayMillis, long nowMillis) {
        timing.recordOwnDelay(delayMillis, nowMillis);
    }

    /** See {@link RequestSender#isSigningLate}. */
    public boolean isSigningLate(long nowMillis) {
        return sender.isSigningLate(nowMillis);
    }

    /**
     * @param envelope unsigned. A step signs it once a link has credit for it, and throws if the key fails.
     * @param isResumed true if an earlier process may have sent it
     */
    public void addEnvelope(Envelope envelope, boolean isResumed, long nowMillis) {
        envelopes.addEnvelope(envelope, isResumed, nowMillis);
        envelopesPerSecond.addCount(1, nowMillis);
        instructionsPerSecond.addCount(envelope.getPayloads().size(), nowMillis);
    }

    /** Null unless the envelope is open and has been sent. */
    public @Nullable Delivery findDelivery(Envelope envelope) {
        RoutedEnvelope routed = envelopes.findEnvelope(envelope);
        return routed == null ? null : routed.describeDelivery(ports.getMillis());
    }

    /** @param receipt the receipt that the listener is handling, if it completes the envelope; otherwise null */
    public void removeEnvelope(Envelope envelope, @Nullable Receipt receipt) {
        RoutedEnvelope routed = envelopes.removeEnvelope(envelope);
        if (routed == null) {
            return;
        }
        if (receipt != null && !routed.copies.isEmpty()) {
            long nowMillis = timing.getReceiptMillis();
            lossDetector.judgeCopies(routed, receipt, envelopesPerSecond.getSum(nowMillis), nowMillis);
        }
        if (receipt != null) {
            overload.recordReceipts(routed.getInstructionCount(), ports.getMillis());
        }
        routed.copies.forEach(copy -> copy.link.advanceCopy(copy, EnvelopeCopy.State.RELEASED));
    }

    /**
     * Does everything that is due. Returns the time of the next step, or Long.MAX_VALUE if only an input needs one.
     *
     * @param heldCount the instructions that the owner will sign once a validator has answered
     */
    public long runStep(int heldCount) {

        long nowMillis = ports.getMillis();
        if (ports.getCommittee().epoch() != directory.getCommittee().epoch()) {
            directory = ports.getDirectory();
            timing.setCommittee(directory.getCommittee());
            pool.changeDirectory(directory, nowMillis);
        }
        for (Link link : pool.getLinks()) {
            lossDetector.checkLink(link, nowMillis);
            checkProof(link);
        }
        long checkMillis = historyCheck == null ? Long.MAX_VALUE : historyCheck.runStep(nowMillis);
        checkMillis = Math.min(checkMillis, advanceRetentionSearch(nowMillis));
        checkMillis = nowMillis < suspensionEndMillis ? Math.min(checkMillis, suspensionEndMillis) : checkMillis;
        long waitedMillis = Math.min(
                Math.max(getWaitedMillis(nowMillis), getHistoryWaitedMillis(nowMillis)),
                nowMillis - timing.getOutageEndMillis());
        long silenceMillis = Math.min(waitedMillis, nowMillis - timing.getReceiptMillis());
        sender.sendSignedRequests(nowMillis);
        sendQueued(false, nowMillis);
        // More links into a saturated cluster would only take more places in its queues.
        long openUnitCount = timing.isOverloaded()
                ? 0
                : envelopes.getSizeBytes()
                        / directory.getCommittee().parameters().maxUnitBytes();
        long dueMillis = pool.maintainLinks(
                computeDemand(waitedMillis, silenceMillis),
                // The backlog of an outage needs links before any of it is admitted.
                instructionsPerSecond.getSum(nowMillis) + (timing.isAfterOutage(nowMillis) ? waiting.getCount() : 0),
                envelopes.getCount() + waiting.getCount() + heldCount,
                openUnitCount,
                timing.getTimeoutMillis(),
                nowMillis);
        if ((silenceMillis >= timing.getTimeoutMillis()
                        && !pool.expectsAnswer(reports.getPollMillis(), timing.getTimeoutMillis(), nowMillis))
                || pool.findNearest(link ->
                                link.isReady() && link.computeSilenceMillis(nowMillis) < timing.getTimeoutMillis())
                        == null) {
            sendQueued(true, nowMillis);
        }
        if (pool.isNewInResponsiveCluster()) {
            hedgeFirstEnvelopes(nowMillis);
        }
        dueMillis = Math.min(
                dueMillis,
                hedger.sendDueCopies(
                        (envelope, link) -> sendCopy(envelope, link, /* isHedge= */ true, nowMillis),
                        silenceMillis,
                        nowMillis));
        sources.updateSources(selector.findPrimary(), nowMillis);
        Link firstSource = sources.isEmpty() ? pool.findNearest(Link::isReady) : null;
        if (firstSource != null) {
            sources.addSource(firstSource, nowMillis);
        }
        dueMillis = Math.min(dueMillis, reviewCredit(nowMillis));
        pool.getLinks().forEach(link -> link.flushRequests(sender));
        sender.sendSignedRequests(ports.getMillis());
        boolean hasQueued = needsLink();
        for (Link link : pool.getLinks()) {
            dueMillis = Math.min(dueMillis, lossDetector.computeNextCheckMillis(link, nowMillis));
            if (hasQueued && link.window.getPauseEndMillis() > nowMillis) {
                dueMillis = Math.min(dueMillis, link.window.getPauseEndMillis());
            }
        }
        return Math.max(Math.min(dueMillis, checkMillis), nowMillis + MIN_STEP_INTERVAL_MILLIS);
    }

    /** Starts a {@link HistoryCheck} with the next step, unless there has been one. */
    public void startHistoryCheck() {
        if (historyCheck == null) {
            historyCheck = new HistoryCheck(ports, pool, selector, envelopes, timing, listener::handleEvent);
        }
    }

    /** From protocol version 4 on, request digests replace the check. */
    public void stopHistoryCheck() {
        if (historyCheck != null) {
            historyCheck.stopCheck();
            historyCheck = null;
        }
    }

    /** The height that no entry from before the history check exceeds, or -1 until that has ended. */
    public long getHistoryEndHeight() {
        return historyCheck == null ? -1 : historyCheck.getEndHeight();
    }

    /** The age of the running history check, or 0. */
    public long getHistoryWaitedMillis(long nowMillis) {
        return historyCheck == null ? 0 : historyCheck.getWaitedMillis(nowMillis);
    }

    /** Validators report their epoch only with a reply, so an idle gateway asks its links in turn. */
    public void pollEpoch() {
        long nowMillis = ports.getMillis();
        if (envelopes.getCount() == 0 && nowMillis - timing.getReceiptMillis() >= EPOCH_POLL_INTERVAL_MILLIS) {
            pool.getLinks().stream()
                    .filter(link -> !link.isAwaitingStatus())
                    .min(Comparator.comparingLong(Link::getStatusRequestMillis))
                    .ifPresent(link -> link.requestStatus(nowMillis));
        }
    }

    public long getNextOrdinal() {
        return sources.getNextOrdinal();
    }

    /** Continues the receipts at ordinal, also after {@link #pauseReceipts}. */
    public void restartReceipts(long ordinal) {
        pauseReceipts();
        sources.resumeAt(ordinal);
    }

    /** Stops the receipt streams, for an owner that cannot keep up with them. */
    public void pauseReceipts() {
        sources.pause();
        closeRetentionSearch();
    }

    /** The age of the oldest open envelope, without the time that it queued behind others; 0 if there is none. */
    public long getWaitedMillis(long nowMillis) {
        RoutedEnvelope oldest = envelopes.findOldest();
        if (oldest == null) {
            return waiting.canAdmit() ? nowMillis - Math.max(waiting.getOldestMillis(), timing.getReceiptMillis()) : 0;
        }
        return nowMillis
                - (oldest.wasSent ? oldest.startMillis : Math.max(oldest.startMillis, timing.getReceiptMillis()));
    }

    public RouterStatistics createStatistics() {
        Link primary = selector.findPrimary();
        return new RouterStatistics(
                envelopes.getResentCount(),
                selector.getFailoverCount(),
                primary == null ? -1 : primary.validatorIndex,
                pool.getLinks().size(),
                timing.getLatencyMillis(),
                needsLink() && requester.isAwaitingCredit(),
                sender.getKeyError(),
                findLastError());
    }

    public void close() {
        pool.closeLinks(ports.getMillis());
        closeRetentionSearch();
    }

    @Override
    public String toString() {
        ClientException lastError = findLastError();
        return "openEnvelopeCount=" + envelopes.getCount() + ", nextOrdinal=" + getNextOrdinal() + ", links="
                + pool.getLinks() + (lastError == null ? "" : ", lastError=" + lastError.getMessage());
    }

    private @Nullable ClientException findLastError() {
        if (sender.getKeyError() != null) {
            return sender.getKeyError();
        }
        ClientException error = lastRejection != null ? lastRejection : lastFailure;
        return error == null
                        && historyCheck != null
                        && historyCheck.getWaitedMillis(ports.getMillis()) >= CONGESTED_WAIT_MILLIS
                ? historyCheck.createWaitError()
                : error;
    }

    private RetentionSearch openRetentionSearch() {
        if (retentionSearch == null) {
            retentionSearch = new RetentionSearch(
                    ports, sources, receipts -> deliverReceipts(null, receipts), listener::handleEvent);
        }
        return retentionSearch;
    }

    /** Returns when to call it again. */
    private long advanceRetentionSearch(long nowMillis) {
        if (retentionSearch == null) {
            return Long.MAX_VALUE;
        }
        long dueMillis = retentionSearch.runStep(nowMillis);
        ClientException pruned = retentionSearch.findPrunedError();
        if (pruned == null) {
            return dueMillis;
        }
        listener.handlePrunedOrdinal(pruned);
        return nowMillis;
    }

    private void closeRetentionSearch() {
        if (retentionSearch != null) {
            retentionSearch.close();
            retentionSearch = null;
        }
    }

    /** @param link null for the receipts of the {@link RetentionSearch} */
    private void deliverReceipts(@Nullable Link link, List<Receipt> receipts) {
        long nowMillis = ports.getMillis();
        lastRejection = null;
        lastFailure = null;
        timing.recordBlock(receipts.get(0).checkpoint().header(), getWaitedMillis(nowMillis), nowMillis);
        for (Receipt receipt : receipts) {
            if (sources.acceptOrdinal(link, receipt.leaf().ordinal())) {
                listener.handleReceipt(receipt);
            }
        }
        listener.handleEvent();
    }

    /** A link that streams receipts proves itself only by also delivering the receipt of what it included. */
    private void checkProof(Link link) {
        if (link.proofOrdinal < 0 || !link.isReady() || !link.includesInOrder() || !link.hasValidProof()) {
            return;
        }
        boolean isStreaming = sources.isStreaming(link);
        if (isStreaming && !sources.hasDelivered(link, link.proofOrdinal)) {
            return;
        }
        link.proofOrdinal = -1;
        if (isStreaming || selector.findPrimary() == null || !pool.hasPenalty(link, ports.getMillis())) {
            selector.offerPrimary(link, ports.getMillis());
        }
    }

    private boolean needsLink() {
        long nowMillis = ports.getMillis();
        return nowMillis >= suspensionEndMillis
                && (envelopes.peekQueued() != null || (waiting.canAdmit() && !sender.isSigningLate(nowMillis)));
    }

    /** Call after the links have taken their envelopes. Returns when to call it again. */
    private long reviewCredit(long nowMillis) {
        RoutedEnvelope next = envelopes.peekQueued();
        long startMillis = Math.min(next == null ? Long.MAX_VALUE : next.addedMillis, waiting.getOldestMillis());
        long waitedMillis = needsLink() ? nowMillis - startMillis : -1;
        overload.reviewClaims(pool, waitedMillis, nowMillis);
        RoutedEnvelope oldest = envelopes.findOldest();
        overload.reviewBacklog(
                envelopes.getInstructionCount() + waiting.getCount(),
                nowMillis - Math.min(oldest == null ? nowMillis : oldest.addedMillis, startMillis),
                timing.isRecovering(nowMillis) || pool.findNearest(link -> link.credit.awaitsPassingShortage()) != null,
                nowMillis);
        timing.setOverloaded(overload.isOverloaded(nowMillis));
        long requestMillis = requester.requestCredit(
                envelopes.getQueuedCost() + waiting.getCost() + hedger.getDueCost(),
                Math.max(waitedMillis, hedger.getWaitedMillis(nowMillis)),
                next != null && next.hasPriority(),
                selector.findPrimary(),
                timing.getShortageBatchMillis(),
                nowMillis);
        boolean awaitsClaims = waitedMillis >= 0 && waitedMillis < FlowParameters.CLAIM_WAIT_MILLIS;
        return Longs.min(
                requestMillis,
                overload.getEndMillis(nowMillis),
                awaitsClaims ? startMillis + FlowParameters.CLAIM_WAIT_MILLIS : Long.MAX_VALUE);
    }

    private void sendQueued(boolean usesSuspects, long nowMillis) {
        while (needsLink()) {
            RoutedEnvelope envelope = envelopes.peekQueued();
            SendHistory history = envelope != null
                    ? envelope
                    : new SendHistory(waiting.getOldestMillis(), !waiting.hasTimelyInstruction());
            Link link = selector.selectLink(history, usesSuspects, nowMillis);
            if (link == null) {
                return;
            }
            if (envelope == null) {
                waiting.admitInstructions(link.credit.getRemainingCost());
                envelope = envelopes.peekQueued();
                if (envelope == null) {
                    continue;
                }
            }
            envelopes.removeQueued();
            sendCopy(envelope, link, /* isHedge= */ false, nowMillis);
        }
    }

    /** A new gateway's first timeout is half of the promised latency, so it cannot try the other links one by one. */
    private void hedgeFirstEnvelopes(long nowMillis) {
        for (RoutedEnvelope envelope : envelopes.listOldest(LossDetector.PROBE_ENVELOPE_COUNT)) {

            if (nowMillis - envelope.startMillis < timing.getTimeoutMillis() || !envelope.isInFlight()) {
                continue;
            }
            for (Link link : pool.getLinks()) {
                if (link.isReady()
                        && !link.isAwaitingStatus()
                        && !link.window.isRefusing()
                        && link.window.hasRoom(nowMillis)
                        && envelope.findCopy(link) == null
                        && link.credit.hasCredit()) {
                    sendCopy(envelope, link, /* isHedge= */ true, nowMillis);
                }
            }
        }
    }

    private void sendCopy(RoutedEnvelope envelope, Link link, boolean isHedge, long nowMillis) {
        firstSendsPerSecond.addCount(envelope.wasSent ? 0 : envelope.getInstructionCount(), nowMillis);
        envelopes.sendCopy(envelope, link, isHedge, nowMillis);
        requester.recordSend(nowMillis);

        if (link.isOnTrial
                || ((selector.findPrimary() == null || getWaitedMillis(nowMillis) >= timing.getTimeoutMillis())
                        && !timing.hasRecentBlock(nowMillis))) {
            sources.addSource(link, nowMillis);
        }
    }

    private LinkPool.Demand computeDemand(long waitedMillis, long silenceMillis) {
        long timeoutMillis = timing.getTimeoutMillis();
        if (overload.isStarved(ports.getMillis())) {
            return LinkPool.Demand.REPLACEMENT;
        }
        if (waitedMillis >= timeoutMillis
                && waitedMillis < MAX_DEFERRAL_MILLIS
                && silenceMillis < SILENT_TIMEOUT_COUNT * timeoutMillis
                && timing.isOverloaded()) {
            return LinkPool.Demand.DEFERRED;
        }
        if (silenceMillis >= SILENT_TIMEOUT_COUNT * timeoutMillis || waitedMillis >= MAX_ENVELOPE_AGE_MILLIS) {
            return LinkPool.Demand.REPLACEMENT;
        }
        if (ports.getMillis() < suspensionEndMillis) {
            // Another validator's status may end the suspension.
            return LinkPool.Demand.CAPACITY;
        }
        if (needsLink()) {
            boolean isWindowFull =
                    !isOrdered && pool.findNearest(link -> link.isReady() && !link.window.isRefusing()) != null;
            return isWindowFull ? LinkPool.Demand.CAPACITY : LinkPool.Demand.FAILOVER;
        }
        if (!hasHadReadyLink || waitedMillis >= timeoutMillis || (historyCheck != null && historyCheck.needsLink())) {
            return LinkPool.Demand.FAILOVER;
        }
        return timing.isAfterOutage(ports.getMillis()) ? LinkPool.Demand.POSTPONED : LinkPool.Demand.NONE;
    }

    /** A link has become ready, and the gateway has no other. */
    private void handleOnlyLink(long nowMillis) {
        timing.recordDisruption(nowMillis);
        if (pool.indicatesOutage()) {
            timing.recordOutageEnd(nowMillis);
            if (!isOrdered) {
                envelopes.deferBacklog(
                        nowMillis - PROMISED_LATENCY_MILLIS,
                        directory.getCommittee().parameters().sequenceWindow());
            }
        }
    }

    /** Its receipt stream is probably silent too. */
    private void leaveInactivePrimary(long nowMillis) {
        Link primary = selector.findPrimary();
        if (primary != null && reports.isInactive(primary, nowMillis)) {
            selector.leaveLink(primary);
            Link source = pool.findNearest(link -> link.isReady() && !reports.isInactive(link, nowMillis));
            if (source != null) {
                sources.addSource(source, nowMillis);
            }
        }
    }

    private void handleClosedLink(Link link) {
        selector.leaveLink(link);
        sources.removeLink(link);
        envelopes.replaceCopies(link);
    }

    private final class LinkListener implements GatewayConnection.Listener {
        private final Link link;

        LinkListener(Link link) {
            this.link = link;
        }

        @Override
        public void handleConnected() {
            link.recordHandshake(ports.getMillis());
            listener.handleConnected();
        }

        @Override
        public void handleStatus(@Nullable GatewayStatus status) {
            long nowMillis = ports.getMillis();
            boolean isNew = link.getState() == Link.State.CONNECTING;
            if (status == null && !isNew && link.hasStatusTimedOut(nowMillis)) {
                handleFailure(new ClientException(
                        ErrorCode.UNAVAILABLE, "validatorIndex=" + link.validatorIndex + " has stopped answering"));
                return;
            }
            if (pool.findNearest(other -> other.getState() != Link.State.CONNECTING) == null) {
                handleOnlyLink(nowMillis);
            }
            pool.recordStatus(link, nowMillis);
            if (status != null) {
                link.credit.recordStatus(status, nowMillis);
            } else if (directory.getCommittee().getWireFormat() != WireFormat.V1) {
                link.credit.recordMissingStatus();
            }
            if (isNew
                    && (!hasHadReadyLink
                            || pool.getLinks().size() == 1
                            || (link.isPreferred() && status != null && !pool.hasFailed(link)))) {
                selector.offerPrimary(link, ports.getMillis());
            }
            hasHadReadyLink = true;
            reports.recordStatus(link, status, directory, nowMillis);
            leaveInactivePrimary(nowMillis);
            selector.recordStatus(link, status != null, nowMillis);
            if (status != null
                    && status.getNextOrdinal() > getNextOrdinal()
                    && envelopes.getCount() == 0
                    && nowMillis - timing.getReceiptMillis() >= timing.getTimeoutMillis()) {
                // No envelope can become late, and so reveal a source that is cut off or withholds receipts.
                sources.addSource(link, nowMillis);
            }
            listener.handleStatus(link.validatorIndex, status);
            listener.handleEvent();
        }

        @Override
        public void handleResponse(SubmitResponse response) {
            long nowMillis = ports.getMillis();
            link.inputMillis = nowMillis;
            if (response.hasCredit()) {
                link.credit.recordCredit(response.getCredit(), nowMillis);
                Link primary = selector.findPrimary();
                timing.setStatedBatchMillis((primary == null ? link : primary).credit.getBatchMillis());
                if (link.credit.isLagging(nowMillis)) {
                    selector.leaveLink(link);
                } else if (link.credit.isStanding() && link.equals(primary)) {
                    requester.clearSuspicion();
                }
            }
            for (EnvelopeResult result : response.getResultsList()) {
                EnvelopeCopy copy = result.hasError() ? envelopes.rejectCopy(link, result) : null;
                if (copy == null) {
                    continue;
                }
                ApiError error = result.getError();
                if (!copy.isHedge) {
                    selector.recordRejection();
                }
                if (link.window.startPause(error, ports.getRandom(), nowMillis)) {
                    lastRejection = ClientException.createForValidator(link.validatorIndex, error);
                    lossDetector.recordRejection(copy, nowMillis);
                }
            }
            listener.handleEvent();
        }

        @Override
        public long getNextOrdinal() {
            return sources.getNextOrdinal();
        }

        @Override
        public void handleReceipts(List<Receipt> receipts, long endOrdinal) {
            link.inputMillis = ports.getMillis();
            sources.recordDelivery(link, endOrdinal);
            if (endOrdinal > sources.getNextOrdinal()) {
                closeRetentionSearch();
                deliverReceipts(link, receipts);
            } else {
                listener.handleEvent();
            }
        }

        @Override
        public void handleStreamProgress() {
            link.inputMillis = ports.getMillis();
            if (retentionSearch != null) {
                retentionSearch.recordLinkProgress(link.validatorIndex);
            }
        }

        @Override
        public void handleFailure(ClientException error) {
            lastFailure = error;
            pool.closeFailedLink(link, error.getCode(), ports.getMillis());
            if (error.getCode() == ErrorCode.PRUNED) {
                openRetentionSearch().recordPrunedLink(link.validatorIndex);
            }
            listener.handleLinkFailure(link.validatorIndex, error);
            listener.handleEvent();
        }
    }
}
