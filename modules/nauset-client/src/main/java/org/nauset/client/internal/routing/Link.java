package org.nauset.client.internal.routing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.grpc.CreditRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's connection to one validator, with the copies in flight on it.
 *
 * <pre>
 * CONNECTING -> READY   the first status call has ended
 * READY -> LATE         a copy has no receipt after the timeout
 * LATE -> READY         no copy is late any more, and none was lost
 * READY, LATE -> FAULTY a copy was lost, a receipt was withheld, or the link has caused several delays in a row
 * FAULTY -> READY       the validator has included a copy that was sent afterwards
 * any -> CLOSED
 * </pre>
 */
final class Link {
    enum State {
        CONNECTING,
        READY,
        LATE,
        FAULTY,
        CLOSED
    }

    /** One Submit request. */
    record Request(List<EnvelopeCopy> copies, CreditRequest creditRequest) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(Link.class);
    /** Longer than any path on Earth. It bounds the time that a validator gains by delaying its status. */
    private static final long MAX_ROUND_TRIP_MILLIS = 400;

    /** A validator queues nothing of a request before its end, which takes a second at 1 Mbit/s. */
    private static final int MAX_REQUEST_BYTES = 128 << 10;

    final int validatorIndex;
    final SendWindow window;
    final LinkCredit credit = new LinkCredit();
    final GatewayConnection connection;

    /** The latest send time of a copy that the validator has included. */
    long includedSentMillis = ClusterTiming.DISTANT_PAST;
    /** When the receipt of the last included copy arrived, or would have if no stream had delayed it. */
    long progressMillis = ClusterTiming.DISTANT_PAST;
    /** The ordinal of an included copy that has not yet counted towards becoming primary, or -1. */
    long proofOrdinal = -1;

    /** The resends and slow refusals since the validator last included a copy that was not resent. */
    int delayCount;
    /** When a Submit response or a receipt last showed that the connection works. */
    long inputMillis = ClusterTiming.DISTANT_PAST;
    /** See {@link ActivityReports}. */
    boolean reportsActivity;

    /** True from reports that all lack this validator until one lists it. */
    boolean wasInactive;

    /** The last poll that this link has answered with a report. */
    long reportedPollMillis = ClusterTiming.DISTANT_PAST;

    /** When a copy last became late. */
    long lateMillis = ClusterTiming.DISTANT_PAST;

    /** True from sending a trial envelope until the link holds no copy. */
    boolean isOnTrial;

    /** True while a {@link HistoryCheck} runs, once this link has been late with its proof. */
    boolean isProofLate;
    /** When that check may ask this link again. */
    long proofRetryMillis = ClusterTiming.DISTANT_PAST;

    /** Negative for a preferred validator, which ranks before every measured round trip; otherwise 0. */
    private final int preferenceRank;
    /** In send order. Only the first is certain to be in flight still. */
    private final Queue<EnvelopeCopy> copies = new ArrayDeque<>(2);

    private State state = State.CONNECTING;
    private long stateMillis;
    private long lastSendMillis = ClusterTiming.DISTANT_PAST;
    private long roundTripMillis = MAX_ROUND_TRIP_MILLIS;
    private long statusRequestMillis;
    private boolean isAwaitingStatus;
    private int replacedCount;
    private long minProofSentMillis = ClusterTiming.DISTANT_PAST;
    private final List<Request> fullRequests = new ArrayList<>(0);
    private List<EnvelopeCopy> request = new ArrayList<>();
    private int requestBytes;

    Link(
            int validatorIndex,
            int preferenceRank,
            long windowBytes,
            Function<Link, GatewayConnection> connector,
            long nowMillis) {
        this.validatorIndex = validatorIndex;
        this.preferenceRank = preferenceRank;
        window = new SendWindow(windowBytes);
        stateMillis = nowMillis;
        connection = connector.apply(this);
    }

    State getState() {
        return state;
    }

    /** When the link entered its state. */
    long getStateMillis() {
        return stateMillis;
    }

    void transitionTo(State nextState, long nowMillis) {
        LOGGER.debug("validatorIndex={}: {} -> {}", validatorIndex, state, nextState);
        state = nextState;
        stateMillis = nowMillis;
        if (nextState != State.READY) {
            proofOrdinal = -1;
        }
    }

    boolean isReady() {
        return state == State.READY;
    }

    boolean isSuspect() {
        return state == State.LATE || state == State.FAULTY;
    }

    boolean isPreferred() {
        return preferenceRank < 0;
    }

    /** Lower is nearer. */
    long getRank() {
        return isPreferred() ? preferenceRank : roundTripMillis;
    }

    long getRoundTripMillis() {
        return roundTripMillis;
    }

    long getStatusRequestMillis() {
        return statusRequestMillis;
    }

    long getLastSendMillis() {
        return lastSendMillis;
    }

    /** A frozen validator never answers, so a link gets no new run until it has. */
    boolean isAwaitingStatus() {
        return isAwaitingStatus;
    }

    /** False if the validator has passed over a copy that is still in flight. */
    boolean includesInOrder() {
        return copies.isEmpty() || copies.element().sentMillis >= includedSentMillis;
    }

    /** From now on, only the inclusion of a copy that was sent at sentMillis or later proves the link. */
    void requireProofFrom(long sentMillis) {
        minProofSentMillis = Math.max(minProofSentMillis, sentMillis);
    }

    boolean hasValidProof() {
        return includedSentMillis >= minProofSentMillis;
    }

    void requestStatus(long nowMillis) {
        if (!isAwaitingStatus) {
            isAwaitingStatus = true;
            statusRequestMillis = nowMillis;
            connection.requestStatus();
        }
    }

    /** How long an open status call has waited without any other input, or 0. */
    long computeSilenceMillis(long nowMillis) {
        return isAwaitingStatus ? nowMillis - Math.max(statusRequestMillis, inputMillis) : 0;
    }

    boolean hasStatusTimedOut(long nowMillis) {
        return computeSilenceMillis(nowMillis) >= GatewayConnection.STATUS_TIMEOUT_MILLIS * 9 / 10;
    }

    /** The first status call leaves only now. */
    void recordHandshake(long nowMillis) {
        statusRequestMillis = nowMillis;
    }

    /** A busy host only ever adds delay, so a sample raises the round trip by at most a quarter. */
    void recordStatus(long nowMillis) {
        isAwaitingStatus = false;
        long elapsedMillis = nowMillis - statusRequestMillis;
        roundTripMillis = Math.min(elapsedMillis, Math.min(MAX_ROUND_TRIP_MILLIS, roundTripMillis * 5 / 4 + 1));
        if (elapsedMillis > GatewayConnection.STATUS_TIMEOUT_MILLIS / 2) {
            // The call has probably ended without an answer.
            requestStatus(nowMillis);
        }
    }

    /** Adds the envelope to the request that {@link #flushRequests} passes on. */
    EnvelopeCopy addCopy(RoutedEnvelope envelope, long nowMillis) {
        if (request.size() == ApiMessages.MAX_REQUEST_ENVELOPES
                || (!request.isEmpty() && requestBytes + envelope.getSizeBytes() > MAX_REQUEST_BYTES)) {
            fullRequests.add(takeRequest(false));
        }
        credit.addSentCost(envelope.creditCost);
        requestBytes += envelope.getSizeBytes();
        window.addInFlight(envelope.getSizeBytes());
        lastSendMillis = nowMillis;
        EnvelopeCopy copy = new EnvelopeCopy(envelope, this, nowMillis);
        copies.add(copy);
        request.add(copy);
        return copy;
    }

    void flushRequests(RequestSender sender) {
        if (credit.isRequestDue()) {
            fullRequests.forEach(full -> sender.addRequest(this, full));
            fullRequests.clear();
            sender.addRequest(this, takeRequest(true));
        }
    }

    private Request takeRequest(boolean isLastOfStep) {
        Request taken = new Request(request, credit.takeRequest(isLastOfStep));
        request = new ArrayList<>();
        requestBytes = 0;
        return taken;
    }

    /** Moves one of this link's copies to REPLACED or RELEASED. */
    void advanceCopy(EnvelopeCopy copy, EnvelopeCopy.State nextState) {
        if (copy.state == EnvelopeCopy.State.IN_FLIGHT) {
            window.addInFlight(-copy.envelope.getSizeBytes());
        } else if (copy.state == EnvelopeCopy.State.REPLACED) {
            replacedCount--;
        }
        if (nextState == EnvelopeCopy.State.REPLACED && replacedCount++ == 0) {
            delayCount++;
        }
        copy.state = nextState;
        while (!copies.isEmpty() && copies.element().state != EnvelopeCopy.State.IN_FLIGHT) {
            copies.remove();
        }
        isOnTrial = isOnTrial && !isIdle();
    }

    /** The oldest copy in flight. */
    @Nullable
    EnvelopeCopy findOldestCopy() {
        return copies.peek();
    }

    boolean hasReplacedCopies() {
        return replacedCount > 0;
    }

    boolean isIdle() {
        return copies.isEmpty() && replacedCount == 0;
    }

    @Override
    public String toString() {
        return validatorIndex + ":" + state;
    }
}
