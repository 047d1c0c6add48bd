package org.nauset.validator.submission;

import org.nauset.protocol.api.BatchInterval;

/**
 * Measures how much the event loops of the client API lack CPU time. Requests then wait in socket buffers, where no other limit
 * sees them. One probe task at a time measures the wait. Not thread-safe.
 */
final class LoopDelay {
    private static final long PROBE_INTERVAL_MILLIS = 10;

    /** A pause of the whole process delays the probe too, so a longer time without a request or a unit counts as this long. */
    private static final long MAX_STEP_MILLIS = 50;

    /** From this delay on, the longest batch interval is not enough. Grants come last, because they add two packets per request. */
    private static final long LATE_DELAY_MILLIS = 500;

    /** A probe that starts near the end of an iteration waits little, so one late probe counts for this long. */
    private static final long VALIDITY_MILLIS = 500;

    private final BatchInterval batchInterval = new BatchInterval();
    private boolean isProbing;
    private long probeMillis = Long.MIN_VALUE;
    private long stepMillis;
    /** Of the running probe, or 0. */
    private long delayMillis;

    private long lateEndMillis = Long.MIN_VALUE;

    boolean isLate(long nowMillis) {
        return nowMillis < lateEndMillis;
    }

    int getBatchMillis() {
        return batchInterval.getMillis();
    }

    boolean tryStartProbe(long nowMillis) {
        if (isProbing || nowMillis < probeMillis + PROBE_INTERVAL_MILLIS) {
            return false;
        }
        isProbing = true;
        probeMillis = nowMillis;
        stepMillis = nowMillis;
        return true;
    }

    void endProbe() {
        isProbing = false;
        delayMillis = 0;
    }

    /** Call for each request and each own unit. */
    void recordStep(long nowMillis) {
        if (isProbing) {
            delayMillis = Math.min(LATE_DELAY_MILLIS, delayMillis + Math.min(MAX_STEP_MILLIS, nowMillis - stepMillis));
            stepMillis = nowMillis;
        }
        batchInterval.recordDelay(delayMillis, nowMillis);
        if (delayMillis == LATE_DELAY_MILLIS) {
            lateEndMillis = nowMillis + VALIDITY_MILLIS;
        }
    }
}
