package org.nauset.consensus.port;

import org.nauset.protocol.envelope.Envelope;

/**
 * Keeps one queued envelope out of units whose block could be dated before a deadline that has passed, so that the instruction expires.
 * Only deadlines that had passed when the deferral began count. So it ends once block time reaches that moment, whatever deadlines the
 * gateway has chosen. Not thread-safe.
 */
public final class DeadlineDeferral {
    private static final long NOT_STARTED = Long.MAX_VALUE;

    private long startMillis = NOT_STARTED;

    /**
     * Returns true if the next unit must not take envelope.
     *
     * @param hasDeferredPredecessor true if envelope must stay behind one that is deferred. That deferral has begun no later than this one.
     */
    public boolean tryDefer(Envelope envelope, UnitAncestry ancestry, boolean hasDeferredPredecessor, long nowMillis) {
        long firstMillis = Math.min(startMillis, nowMillis);
        boolean isDeferred =
                hasDeferredPredecessor || ancestry.mayPrecedePassedDeadline(envelope, nowMillis - firstMillis);
        if (isDeferred) {
            startMillis = firstMillis;
        }
        return isDeferred;
    }

    /** Call when the envelope leaves the queue, because it may return after an outage. */
    public void resetDeferral() {
        startMillis = NOT_STARTED;
    }
}
