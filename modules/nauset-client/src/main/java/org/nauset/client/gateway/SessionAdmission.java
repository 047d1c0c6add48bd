package org.nauset.client.gateway;

import org.nauset.client.internal.routing.Router;
import org.nauset.client.internal.routing.WaitingInstructions;

/**
 * The {@link AdmissionLimit} of a {@link SessionChannel}. Its caller commits an instruction before it is sent, so it accepts a little
 * ahead of the credit. The instructions beyond that wait at the caller, and count towards the router's verdict on an overload.
 */
final class SessionAdmission implements WaitingInstructions {
    /** The interval of steps while there is a limit, which time alone can end. */
    private static final long REVIEW_INTERVAL_MILLIS = 250;

    private final Router router;
    private final Runnable changeHandler;
    private volatile AdmissionLimit limit = AdmissionLimit.NONE;
    private volatile int waitingCount;
    private volatile long oldestMillis = Long.MAX_VALUE;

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
    void setWaitingInstructions(int count, long oldestArrivalMillis) {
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
        boolean isLimited = routedEndSequence > 0 && (isOverloaded || router.mayBeOverloadOnset(nowMillis));
        AdmissionLimit previous = limit;
        limit = isLimited
                ? new AdmissionLimit(routedEndSequence + computeAllowance(isOverloaded, nowMillis), isOverloaded)
                : AdmissionLimit.NONE;
        if (waitingCount > 0 && !limit.equals(previous)) {
            changeHandler.run();
        }
        return isLimited ? nowMillis + REVIEW_INTERVAL_MILLIS : Long.MAX_VALUE;
    }

    /** Without an overload, it doubles with each flush that finds enough credit, so a burst that the cluster can take hardly waits. */
    private long computeAllowance(boolean isOverloaded, long nowMillis) {
        long allowance = router.computeUnsentAllowance(nowMillis);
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
