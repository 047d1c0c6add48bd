package org.nauset.consensus.resharing;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.Clock;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.DealingRecord;

/** Decides when a control record enters an own unit, for the first time or again. */
final class RecordPacer {
    /** Longer than ordering takes. A repetition is needed only if the unit was never ordered. */
    private static final long REPEAT_INTERVAL_MILLIS = 3000;

    /** Many validators complete the same record at once, and it has up to 40 kB, so each group of them has its own delay. */
    private static final int GROUP_COUNT = 8;

    private static final long GROUP_DELAY_MILLIS = 250;

    private record RecordKey(Class<?> type, long counter) {}

    private final Clock clock;
    private final long ownDelayMillis;
    private @Nullable RecordKey pendingKey;
    private long dueMillis;

    RecordPacer(Clock clock, int committeeIndex) {
        this.clock = clock;
        ownDelayMillis = Math.floorMod(committeeIndex, GROUP_COUNT) * GROUP_DELAY_MILLIS;
    }

    /** If this returns true, the caller includes record now. */
    boolean tryIncludeRecord(ControlRecord record) {
        long nowMillis = clock.getMonotonicMillis();
        RecordKey key = new RecordKey(record.getClass(), record.counter());
        if (!key.equals(pendingKey)) {
            pendingKey = key;
            dueMillis = nowMillis + (record instanceof DealingRecord ? 0 : ownDelayMillis);
        }
        if (nowMillis < dueMillis) {
            return false;
        }
        dueMillis = nowMillis + REPEAT_INTERVAL_MILLIS;
        return true;
    }
}
