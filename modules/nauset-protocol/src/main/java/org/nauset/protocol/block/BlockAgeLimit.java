package org.nauset.protocol.block;

/** How old the newest certified block of a server that keeps up can be, judged by the observed block times. One thread records. */
public final class BlockAgeLimit {
    /** The validators' default idle_round_interval_millis. */
    private static final long MIN_INTERVAL_MILLIS = 500;

    /** The highest one that they accept. */
    private static final long MAX_INTERVAL_MILLIS = 2500;

    /** A block is certified up to this many rounds after its time. */
    private static final int CERTIFICATION_ROUND_COUNT = 4;

    /** For the next block, its download and the reader's poll. */
    private static final long DELIVERY_MILLIS = 3000;

    /** It rises at once and falls slowly, because block times are uneven. */
    private volatile long intervalMillis = MIN_INTERVAL_MILLIS;

    /** @param blockTimeMillis by which the block time has advanced over blockCount heights */
    public void recordAdvance(long blockCount, long blockTimeMillis) {
        long sampleMillis = Math.min(blockTimeMillis / Math.max(1, blockCount), MAX_INTERVAL_MILLIS);
        intervalMillis = Math.max(MIN_INTERVAL_MILLIS, Math.max(sampleMillis, intervalMillis * 7 / 8));
    }

    public long getMaxAgeMillis() {
        return DELIVERY_MILLIS + CERTIFICATION_ROUND_COUNT * intervalMillis;
    }
}
