package org.nauset.consensus.forwarding;

/** The highest value of the current period and the previous one. A period ends only when a value is recorded. */
final class PeakMeter {
    private final long periodMillis;
    private long periodEndMillis = Long.MIN_VALUE;
    private long peak;
    private long previousPeak;

    PeakMeter(long periodMillis) {
        this.periodMillis = periodMillis;
    }

    void recordValue(long value, long nowMillis) {
        if (nowMillis >= periodEndMillis) {
            periodEndMillis = nowMillis + periodMillis;
            previousPeak = peak;
            peak = 0;
        }
        peak = Math.max(peak, value);
    }

    void resetPeak(long value) {
        peak = value;
        previousPeak = 0;
    }

    /** 0 before the first value. */
    long getPeak() {
        return Math.max(peak, previousPeak);
    }
}
