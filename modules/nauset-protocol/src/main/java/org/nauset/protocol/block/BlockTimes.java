package org.nauset.protocol.block;

import java.time.Instant;

/** Block times are whole milliseconds from 1970 on. */
public final class BlockTimes {
    private BlockTimes() {}

    /** The lowest block time that is not before time. */
    public static long roundUpToMillis(Instant time) {
        return Math.max(0, time.minusNanos(1).toEpochMilli() + 1);
    }
}
