package org.nauset.protocol.block;

import java.time.Instant;

/** Block times are whole milliseconds from 1970 on. */
public final class BlockTimes {
    /** An idle cluster with a quorum certifies two blocks per second. */
    public static final long CHECKPOINT_TIMEOUT_MILLIS = 5000;

    private BlockTimes() {}

    /**
     * False if a block is provably older than the timeout, as when a restarted validator shows a stopped cluster's last one. It needs no
     * wall clock.
     *
     * @param waitMillis the local time since the previous block has arrived
     * @param gainMillis the block time since that block
     */
    public static boolean mayBeRecent(long waitMillis, long gainMillis) {
        return waitMillis - gainMillis < CHECKPOINT_TIMEOUT_MILLIS;
    }

    /** The lowest block time that is not before time. */
    public static long roundUpToMillis(Instant time) {
        return Math.max(0, time.minusNanos(1).toEpochMilli() + 1);
    }
}
