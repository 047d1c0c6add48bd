package org.nauset.client.internal.transport;

import java.util.function.LongSupplier;

/** Detects pauses of its owner's thread, in which timeouts expire without any fault of a validator. Not thread-safe. */
public final class PauseDetector {
    /** The owner calls {@link #recordStep} at least this often while it waits for validators. */
    public static final long STEP_INTERVAL_MILLIS = 1000;

    private static final long MIN_PAUSE_MILLIS = 3 * STEP_INTERVAL_MILLIS;

    private final LongSupplier clockMillis;
    private long stepMillis;
    private long resumeMillis;

    public PauseDetector(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
        stepMillis = clockMillis.getAsLong();
        resumeMillis = stepMillis;
    }

    /** Returns the time since which the owner has run without a pause. */
    public long recordStep() {
        long nowMillis = clockMillis.getAsLong();
        if (nowMillis - stepMillis >= MIN_PAUSE_MILLIS) {
            resumeMillis = nowMillis;
        }
        stepMillis = nowMillis;
        return resumeMillis;
    }
}
