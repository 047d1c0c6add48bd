package org.nauset.protocol.block;

import java.util.ArrayDeque;
import java.util.Queue;

/** How old the newest certified block of a server that keeps up can be, judged by the observed block times and arrivals. One thread records. */
public final class BlockAgeLimit {
    /** The validators' default idle_round_interval_millis. */
    private static final long MIN_INTERVAL_MILLIS = 500;

    /** The highest one that they accept. */
    private static final long MAX_INTERVAL_MILLIS = 2500;

    /** A block is certified up to this many rounds after its time. */
    private static final int CERTIFICATION_ROUND_COUNT = 4;

    /** For the next block, its download and the reader's poll. */
    private static final long DELIVERY_MILLIS = 3000;

    /** Those of the newest blocks. */
    private final Queue<Long> arrivalMillis = new ArrayDeque<>();

    private volatile long oldestArrivalMillis = Long.MAX_VALUE;

    /** It rises at once and falls slowly, because block times are uneven. */
    private volatile long intervalMillis = MIN_INTERVAL_MILLIS;

    /** @param blockTimeMillis by which the block time has advanced over blockCount heights */
    public void recordAdvance(long blockCount, long blockTimeMillis) {
        long sampleMillis = Math.min(blockTimeMillis / Math.max(1, blockCount), MAX_INTERVAL_MILLIS);
        intervalMillis = Math.max(MIN_INTERVAL_MILLIS, Math.max(sampleMillis, intervalMillis * 7 / 8));
    }

    /** @param nowMillis the monotonic time at which the height has risen by blockCount */
    public void recordArrival(long blockCount, long nowMillis) {
        for (int index = 0; index < Math.min(blockCount, CERTIFICATION_ROUND_COUNT + 1); index++) {
            arrivalMillis.add(nowMillis);
            if (arrivalMillis.size() > CERTIFICATION_ROUND_COUNT + 1) {
                arrivalMillis.remove();
            }
            oldestArrivalMillis = arrivalMillis.element();
        }
    }

    /**
     * Block times show longer rounds only after those are certified, as when a load ends. But the newest block's round began at about
     * the arrival of the block that is CERTIFICATION_ROUND_COUNT heights lower.
     */
    public long computeMaxAgeMillis(long nowMillis) {
        long certificationMillis = Math.min(
                nowMillis - Math.min(nowMillis, oldestArrivalMillis), CERTIFICATION_ROUND_COUNT * MAX_INTERVAL_MILLIS);
        return Math.max(getMaxAgeMillis(), DELIVERY_MILLIS + certificationMillis);
    }

    long getMaxAgeMillis() {
        return DELIVERY_MILLIS + CERTIFICATION_ROUND_COUNT * intervalMillis;
    }
}
