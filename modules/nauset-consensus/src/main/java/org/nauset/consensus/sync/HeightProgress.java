package org.nauset.consensus.sync;

/** Tests whether a claimed height keeps rising. Only a new maximum counts, so a claim that falls and returns renews nothing. */
final class HeightProgress {
    private final int stepBlocks;
    private final long timeoutMillis;
    private long reachedHeight;
    private long expiryMillis = Long.MIN_VALUE;

    /** The height counts as rising while it gains stepBlocks within every timeoutMillis. */
    HeightProgress(int stepBlocks, long timeoutMillis) {
        this.stepBlocks = stepBlocks;
        this.timeoutMillis = timeoutMillis;
    }

    void recordHeight(long height, long nowMillis) {
        if (height >= reachedHeight + stepBlocks) {
            reachedHeight = height;
            expiryMillis = nowMillis + timeoutMillis;
        }
    }

    boolean isRising(long nowMillis) {
        return nowMillis < expiryMillis;
    }
}
