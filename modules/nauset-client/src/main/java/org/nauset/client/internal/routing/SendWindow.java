package org.nauset.client.internal.routing;

import java.util.random.RandomGenerator;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Limits the bytes in flight on one link where credit cannot: a liar may grant without limit, a validator of release 0.3.0 only
 * refuses, and no validator knows the gateway's uplink.
 */
final class SendWindow {
    private static final long MIN_PAUSE_MILLIS = 250;

    /** Also bounds the retry delay that a validator asks for. */
    private static final long MAX_PAUSE_MILLIS = 1000;

    /** The units of a small cluster are larger than what an untried path may carry within a timeout. */
    private static final long MAX_INITIAL_BYTES = 1 << 20;

    private final long maxBytes;

    /** So little hardly lengthens a queue. */
    private final long smallBytes;

    private long limitBytes;
    private long inFlightBytes;
    private long pauseEndMillis = ClusterTiming.DISTANT_PAST;

    /** The pauses since the validator last included an envelope. */
    private int pauseCount;

    /** True if the last pause began with UNAVAILABLE, which says nothing about the validator's capacity. */
    private boolean wasUnavailable;

    SendWindow(long maxBytes) {
        this.maxBytes = maxBytes;
        limitBytes = Math.min(maxBytes, MAX_INITIAL_BYTES);
        smallBytes = limitBytes / 32;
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

    /** Whether the link holds less than an eighth of a full window, which is all that an unproven one gets. */
    boolean isNearlyEmpty() {
        return inFlightBytes < 4 * smallBytes;
    }

    /** Whether the link holds less than a sixth of the largest window, which is one unit for an unordered gateway. */
    boolean isLightlyLoaded() {
        return inFlightBytes < maxBytes / 6;
    }

    boolean isRefusing() {
        return pauseCount > 0;
    }

    long getInFlightBytes() {
        return inFlightBytes;
    }

    long getPauseEndMillis() {
        return pauseEndMillis;
    }

    /** The validator has had time to refuse a copy, and has not. */
    void recordAcceptance() {
        if (wasUnavailable) {
            pauseCount = 0;
        }
    }

    /** The limit doubles per latency. */
    void recordInclusion(int sizeBytes) {
        pauseCount = 0;
        limitBytes = Math.min(maxBytes, limitBytes + sizeBytes);
    }

    void capLimit(long capBytes) {
        limitBytes = Math.min(limitBytes, Math.max(2 * smallBytes, capBytes));
    }

    void extendPause(long endMillis) {
        pauseEndMillis = Math.max(pauseEndMillis, endMillis);
    }

    /** Returns false if the link is paused already. */
    boolean startPause(ApiError error, RandomGenerator random, long nowMillis) {
        if (nowMillis < pauseEndMillis) {
            return false;
        }
        wasUnavailable = error.getCode() == ErrorCode.UNAVAILABLE;
        if (error.getCode() == ErrorCode.OVERLOADED) {
            capLimit(inFlightBytes / 2);
        }
        long pauseMillis = Backoff.drawDelay(
                Math.max(MIN_PAUSE_MILLIS, error.getRetryDelayMillis()), pauseCount++, MAX_PAUSE_MILLIS, random);
        // Jitter does not extend the longest pause, which a gateway with one link adds to the end of an outage.
        pauseEndMillis = nowMillis + Math.min(MAX_PAUSE_MILLIS, pauseMillis);
        return true;
    }

    /** Each further refusal leaves a quarter, and at least one envelope. */
    private long getLimitBytes() {
        return isRefusing()
                ? Math.max(1, smallBytes >> (wasUnavailable ? 0 : 2 * Math.min(Integer.SIZE / 2, pauseCount - 1)))
                : limitBytes;
    }
}
