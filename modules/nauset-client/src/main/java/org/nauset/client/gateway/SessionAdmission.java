package org.nauset.client.gateway;

import org.nauset.client.internal.routing.FlowParameters;
import org.nauset.client.internal.routing.Router;
import org.nauset.client.internal.routing.WaitingInstructions;

/**
 * The {@link AdmissionLimit} of a {@link SessionChannel}. Its caller commits an instruction before it is sent, so it accepts a little
 * ahead of the credit. The instructions beyond that wait at the caller, and count towards the router's verdict on an overload.
 */
final class SessionAdmission implements WaitingInstructions {
    /** The interval of steps while there is a limit, which time alone can end. */
    private static final long REVIEW_INTERVAL_MILLIS = 250;

    /** A suspicion after this long without one is another onset. It exceeds a slow commit. */
    private static final long MIN_ONSET_GAP_MILLIS = 2000;

    private final Router router;
    private final Runnable changeHandler;
    private volatile AdmissionLimit limit = AdmissionLimit.NONE;
    private volatile int waitingCount;
    private volatile long oldestMillis = Long.MAX_VALUE;

    /** A new limit waits for the running commit, and then for its own. */
    private volatile long commitMillis;

    private long suspicionMillis = Long.MIN_VALUE;
    private long onsetEndMillis = Long.MIN_VALUE;

    /** Above the session's highest sequence number, or 0 before the first. */
    private long endSequence;
    /** The same for the instructions that the router has got. */
    private long routedEndSequence;
    /** By how much the last flush with new instructions has raised that. */
    private long flushedCount;

    SessionAdmission(Router router, Runnable changeHandler) {
        this.router = router;
        this.changeHandler = changeHandler;
    }

    /** Thread-safe. */
    AdmissionLimit getLimit() {
        return limit;
    }

    /** Thread-safe. */
    void setWaitingInstructions(int count, long oldestArrivalMillis, long lastCommitMillis) {
        commitMillis = lastCommitMillis;
        waitingCount = count;
        oldestMillis = count == 0 ? Long.MAX_VALUE : oldestArrivalMillis;
    }

    void recordSequence(long sequence) {
        endSequence = Math.max(endSequence, sequence + 1);
    }

    void recordFlush() {
        if (routedEndSequence > 0 && endSequence > routedEndSequence) {
            flushedCount = endSequence - routedEndSequence;
        }
        routedEndSequence = endSequence;
    }

    void endSession() {
        endSequence = 0;
        routedEndSequence = 0;
    }

    /** Call after each step of the router. Returns when to call it again. */
    long updateLimit(long nowMillis) {
        boolean isOverloaded = router.isOverloaded(nowMillis);
        boolean isLimited = reviewOnset(isOverloaded, nowMillis) && routedEndSequence > 0;
        AdmissionLimit previous = limit;
        limit = isLimited
                ? new AdmissionLimit(routedEndSequence + computeAllowance(isOverloaded, nowMillis), isOverloaded)
                : AdmissionLimit.NONE;
        if (waitingCount > 0 && !limit.equals(previous)) {
            changeHandler.run();
        }
        return isLimited ? nowMillis + REVIEW_INTERVAL_MILLIS : Long.MAX_VALUE;
    }

    /**
     * Returns whether the limit applies. Without an overload it does so only once per surge, and for MAX_ONSET_MILLIS, because it may
     * itself be why instructions wait.
     */
    private boolean reviewOnset(boolean isOverloaded, long nowMillis) {
        boolean isSuspected = isOverloaded
                || router.mayBeOverloadOnset(nowMillis)
                || (waitingCount > 0 && router.hasShortage(nowMillis));
        if (!isSuspected) {
            return false;
        }
        if (isOverloaded || nowMillis - MIN_ONSET_GAP_MILLIS >= suspicionMillis) {
            onsetEndMillis = nowMillis + FlowParameters.MAX_ONSET_MILLIS;
        }
        suspicionMillis = nowMillis;
        return nowMillis < onsetEndMillis;
    }

    /** Without an overload, it doubles with each flush that finds enough credit, so a burst that the cluster can take hardly waits. */
    private long computeAllowance(boolean isOverloaded, long nowMillis) {
        long allowance = router.computeUnsentAllowance(2 * commitMillis, nowMillis);
        return isOverloaded || router.hasQueuedEnvelope() ? allowance : Math.max(allowance, 2 * flushedCount);
    }

    @Override
    public int getCount() {
        return waitingCount;
    }

    @Override
    public long getOldestMillis() {
        return oldestMillis;
    }

    /** A grant could not wait for their commit. */
    @Override
    public long getCost() {
        return 0;
    }

    @Override
    public boolean canAdmit() {
        return false;
    }

    @Override
    public boolean hasTimelyInstruction() {
        return false;
    }

    @Override
    public void admitInstructions(long maxCost) {}
}
