package org.nauset.validator.submission;

/**
 * Detects that the event loops of the client API lack CPU time. Requests then wait in socket buffers, where no other limit
 * sees them. One probe task at a time measures the wait. Not thread-safe.
 */
final class LoopDelay {
    private static final long PROBE_INTERVAL_MILLIS = 10;
    private static final long MAX_DELAY_MILLIS = 100;

    /** A pause of the whole process delays the probe too, but then no units are created meanwhile. */
    private static final int MIN_UNIT_COUNT = 2;

    /** A probe that starts near the end of an iteration waits little, so one late probe counts for this long. */
    private static final long VALIDITY_MILLIS = 500;

    private boolean isProbing;
    private long probeMillis = Long.MIN_VALUE;
    private int unitCount;
    private long lateEndMillis = Long.MIN_VALUE;

    boolean isLate(long nowMillis) {
        return nowMillis < lateEndMillis;
    }

    boolean tryStartProbe(long nowMillis) {
        if (isProbing || nowMillis < probeMillis + PROBE_INTERVAL_MILLIS) {
            return false;
        }
        isProbing = true;
        probeMillis = nowMillis;
        unitCount = 0;
        return true;
    }

    void endProbe() {
        isProbing = false;
    }

    void recordUnit(long nowMillis) {
        if (isProbing && ++unitCount >= MIN_UNIT_COUNT && nowMillis - probeMillis >= MAX_DELAY_MILLIS) {
            lateEndMillis = nowMillis + VALIDITY_MILLIS;
        }
    }
}
