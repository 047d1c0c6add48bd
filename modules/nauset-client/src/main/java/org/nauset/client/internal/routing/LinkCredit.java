package org.nauset.client.internal.routing;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.BatchInterval;
import org.nauset.protocol.grpc.Credit;
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.protocol.grpc.GatewayStatus;

/** What one link may send, as its validator has stated it. Without a statement there is no limit, as in release 0.3.0. */
final class LinkCredit {
    /** A validator that has lost power forgets an open request without closing the link, which only a further packet reveals. */
    private static final long REQUEST_REPETITION_MILLIS = 10_000;

    /** True if, in this step, only the lack of credit has kept an envelope off the link. */
    boolean isNeeded;

    private long sentCost;
    private long limit = Long.MAX_VALUE;
    private Credit.Supply supply = Credit.Supply.STANDING;
    /** When the validator last stated the supply. */
    private long updateMillis = ClusterTiming.DISTANT_PAST;

    private long batchMillis;
    private long retryMillis = ClusterTiming.DISTANT_PAST;
    private long refreshMillis = ClusterTiming.DISTANT_PAST;
    private CreditRequest nextRequest = CreditRequest.getDefaultInstance();
    private boolean isRequestDue;
    private boolean hasOpenRequest;
    private boolean hasStream;
    private long requestMillis;

    /** The first of the requests that have replaced each other without a grant. */
    private long firstRequestMillis;

    boolean hasCredit() {
        return sentCost < limit;
    }

    long getRemainingCost() {
        return limit - sentCost;
    }

    /** True for standing credit, and for a grant that has followed its request quickly and states no overload. */
    boolean isPrompt() {
        return isStanding()
                || (supply != Credit.Supply.OVERLOADED
                        && updateMillis - firstRequestMillis <= FlowParameters.PROMPT_GRANT_MILLIS);
    }

    long getBatchMillis() {
        return batchMillis;
    }

    boolean isStanding() {
        return supply == Credit.Supply.STANDING;
    }

    boolean isUnlimited() {
        return limit == Long.MAX_VALUE;
    }

    boolean isOlderThan(long minMillis) {
        return !isUnlimited() && updateMillis < minMillis;
    }

    /** The supply, if the validator has stated it since minMillis, or has not withdrawn a shortage for an open request. */
    Credit.@Nullable Supply findStatement(long minMillis) {
        return updateMillis >= minMillis || (hasOpenRequest && !isStanding()) ? supply : null;
    }

    boolean isLagging(long nowMillis) {
        return findStatement(nowMillis - FlowParameters.CLAIM_VALIDITY_MILLIS) == Credit.Supply.LAGGING && !hasCredit();
    }

    /** The age of the open request, or 0. */
    long computeWaitedMillis(long nowMillis) {
        return hasOpenRequest ? nowMillis - firstRequestMillis : 0;
    }

    boolean hasOpenRequest() {
        return hasOpenRequest;
    }

    boolean awaitsPassingShortage() {
        return hasOpenRequest && supply == Credit.Supply.SCARCE;
    }

    /** True if a request from minMillis or later stays open after this step. */
    boolean hasOpenRequest(long minMillis) {
        return (isRequestDue ? nextRequest.getCost() != 0 : hasOpenRequest) && requestMillis >= minMillis;
    }

    /** A validator that would give a new stream credit has room for at least one envelope on this one. */
    void recordStatus(GatewayStatus status, long nowMillis) {
        if (!hasStream && status.hasInitialCredit()) {
            limit = status.getInitialCredit();
        }
        if (status.getInitialCredit() > 0 && !hasOpenRequest) {
            supply = Credit.Supply.STANDING;
            updateMillis = nowMillis;
        }
    }

    /** Call if a validator that knows credit has no status to give. Its reply to the first envelope states the limit. */
    void recordMissingStatus() {
        if (isUnlimited() && !hasStream) {
            limit = 1;
        }
    }

    void recordCredit(Credit credit, long nowMillis) {
        limit = credit.getLimit();
        supply = credit.getSupply();
        batchMillis = Math.min(BatchInterval.MAX_MILLIS, Integer.toUnsignedLong(credit.getBatchMillis()));
        updateMillis = nowMillis;
        hasOpenRequest = hasOpenRequest && !hasCredit();
    }

    void addSentCost(int cost) {
        sentCost += cost;
        isRequestDue = true;
    }

    boolean mayRequest(long nowMillis) {
        return nowMillis >= retryMillis
                && (isRequestDue || !hasOpenRequest || nowMillis - requestMillis >= REQUEST_REPETITION_MILLIS);
    }

    void requestCredit(CreditRequest request, long nowMillis) {
        firstRequestMillis = hasOpenRequest ? firstRequestMillis : nowMillis;
        nextRequest = request;
        requestMillis = nowMillis;
        isRequestDue = true;
    }

    /**
     * A validator restores standing credit only in reply to a request, so one that other links have relieved gets an empty request.
     * That reserves nothing while its shortage lasts.
     */
    void refreshCredit(long lastSendMillis, long nowMillis) {
        if (!hasCredit()
                && !hasOpenRequest
                && nowMillis - Math.max(lastSendMillis, refreshMillis) >= FlowParameters.CREDIT_VALIDITY_MILLIS) {
            isRequestDue = true;
            refreshMillis = nowMillis;
        }
    }

    /** Returns a grant that no envelope has used, because it keeps other gateways waiting. */
    void returnUnusedGrant(long nextRequestMillis) {
        if (!isStanding() && hasCredit() && !isRequestDue) {
            isRequestDue = true;
            retryMillis = nextRequestMillis;
        }
    }

    boolean isRequestDue() {
        return isRequestDue;
    }

    /** Call for each Submit request, which ends a grant and replaces an open request. */
    CreditRequest takeRequest(boolean isLastOfStep) {
        CreditRequest request = nextRequest;
        nextRequest = CreditRequest.getDefaultInstance();
        isRequestDue = false;
        hasOpenRequest = request.getCost() != 0;
        hasStream = true;
        if (isLastOfStep && !isStanding()) {
            limit = Math.min(limit, sentCost);
        }
        return request;
    }
}
