package org.nauset.consensus.creation;

import java.util.EnumMap;
import java.util.Map;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.RoundWait;

/** Divides the time among the reasons for which the next own unit waits. */
final class RoundWaits {
    private final Clock clock;
    private final Map<RoundWait, Long> totalMillis = new EnumMap<>(RoundWait.class);
    private RoundWait reason = RoundWait.PAUSE;
    private long recordedMillis;

    RoundWaits(Clock clock) {
        this.clock = clock;
        recordedMillis = clock.getMonotonicMillis();
    }

    /** The time since the previous call counts for the previous reason. */
    void recordWait(RoundWait newReason) {
        long nowMillis = clock.getMonotonicMillis();
        totalMillis.merge(reason, nowMillis - recordedMillis, Long::sum);
        recordedMillis = nowMillis;
        reason = newReason;
    }

    RoundWait getReason() {
        return reason;
    }

    Map<RoundWait, Long> copyTotalMillis() {
        return new EnumMap<>(totalMillis);
    }
}
