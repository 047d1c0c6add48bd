package org.nauset.consensus.resharing;

import java.util.HashMap;
import java.util.Map;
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

    /** @param dealerIndex -1 unless the record is a dealing */
    private record RecordKey(Class<?> type, long counter, int dealerIndex) {}

    private final Clock clock;
    private final long ownDelayMillis;
    private final int ownMemberIndex;
    private final Map<RecordKey, Long> dueMillis = new HashMap<>();

    RecordPacer(Clock clock, int ownMemberIndex, int committeeIndex) {
        this.ownMemberIndex = ownMemberIndex;
        this.clock = clock;
        ownDelayMillis = Math.floorMod(committeeIndex, GROUP_COUNT) * GROUP_DELAY_MILLIS;
    }

    /** If this returns true, the caller includes record now. */
    boolean tryIncludeRecord(ControlRecord record) {
        long nowMillis = clock.getMonotonicMillis();
        int dealerIndex = record instanceof DealingRecord dealing ? dealing.dealerMemberIndex() : -1;
        RecordKey key = new RecordKey(record.getClass(), record.counter(), dealerIndex);
        dueMillis.keySet().removeIf(known -> known.counter() != key.counter());
        if (nowMillis
                < dueMillis.computeIfAbsent(
                        key, _ -> nowMillis + (dealerIndex == ownMemberIndex ? 0 : ownDelayMillis))) {
            return false;
        }
        dueMillis.put(key, nowMillis + REPEAT_INTERVAL_MILLIS);
        return true;
    }
}
