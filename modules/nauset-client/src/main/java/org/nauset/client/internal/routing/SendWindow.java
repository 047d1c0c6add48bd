package org.nauset.client.internal.routing;

import java.util.random.RandomGenerator;

/** Limits the bytes in flight on one link. Refusals and backlog reports shrink it, and receipts widen it again. */
final class SendWindow {
    private static final long MIN_PAUSE_MILLIS = 250;
    /** Also bounds the retry delay that a validator asks for. */
    private static final long MAX_PAUSE_MILLIS = 1000;

    /** After this time without a reduction, the limit doubles per latency instead of growing by a quarter. */
    private static final long QUIET_MILLIS = 1000;

    private final long maxBytes;
    /** An eighth of a unit, which hardly lengthens a queue. Below it, the limit doubles per latency. */
    private final long smallBytes;

    private long limitBytes;
    private long inFlightBytes;
    private long pauseEndMillis = ClusterTiming.DISTANT_PAST;
    private long reductionMillis = ClusterTiming.DISTANT_PAST;
    /** The pauses since the validator last included an envelope. */
    private int pauseCount;

    SendWindow(long maxBytes) {
        this.maxBytes = maxBytes;
        smallBytes = maxBytes / 32;
        limitBytes = maxBytes;
    }

    void addInFlight(int sizeBytes) {
        inFlightBytes += sizeBytes;
    }

    boolean hasRoom(long nowMillis) {
        return nowMillis >= pauseEndMillis && inFlightBytes < getLimitBytes();
    }

    /** Refilling each small space at once would cost a request, and a signature in a unit, per few envelopes. */
    boolean hasRoomForRun(long nowMillis) {
        return nowMillis >= pauseEndMillis && inFlightBytes <= getLimitBytes() * 7 / 8;
    }

    boolean isRefusing() {
        return pauseCount > 0;
    }

    long getPauseEndMillis() {
        return pauseEndMillis;
    }

    void recordInclusion(int sizeBytes, long sentMillis) {
        pauseCount = 0;
        if (sentMillis > reductionMillis) {
            boolean doubles = limitBytes < smallBytes || sentMillis - reductionMillis > QUIET_MILLIS;
            limitBytes = Math.min(maxBytes, limitBytes + (doubles ? sizeBytes : sizeBytes / 4));
        }
    }

    /** The validator's queue holds more of the member's envelopes than its next units take. */
    void reduceLimit(boolean wasRefused, long nowMillis) {
        limitBytes = Math.min(limitBytes, Math.max(wasRefused ? 1 : smallBytes, inFlightBytes * 3 / 4));
        reductionMillis = nowMillis;
    }

    /** Returns false if the link is paused already. */
    boolean startPause(long retryDelayMillis, RandomGenerator random, long nowMillis) {
        if (nowMillis < pauseEndMillis) {
            return false;
        }
        pauseEndMillis = nowMillis
                + Backoff.drawDelay(
                        Math.max(MIN_PAUSE_MILLIS, retryDelayMillis), pauseCount++, MAX_PAUSE_MILLIS, random);
        return true;
    }

    private long getLimitBytes() {
        return isRefusing() ? Math.min(smallBytes, limitBytes) : limitBytes;
    }
}
