package org.nauset.consensus.verification;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.Clock;

/** The heavy units that await the check before their acknowledgement. Creators are served round-robin, each oldest unit first. */
final class HeavyQueues {
    /** A pass that has met an unknown gateway is repeated after this time. */
    private static final long RETRY_DELAY_MILLIS = 50;
    /** Per creator, one unit with an unknown gateway is acknowledged after this time. */
    private static final long UNKNOWN_GATEWAY_TIMEOUT_MILLIS = 2000;

    private static final class CreatorQueue {
        final Queue<UnitVerdicts> units =
                new PriorityQueue<>(Comparator.comparing(verdicts -> verdicts.unit.getReference()));
        long retryMillis = Long.MIN_VALUE;
        long timeoutMillis = Long.MAX_VALUE;
    }

    private final List<CreatorQueue> queues;
    private final Clock clock;
    private int lastCreator;

    HeavyQueues(int validatorCount, Clock clock) {
        queues = Stream.generate(CreatorQueue::new).limit(validatorCount).toList();
        this.clock = clock;
    }

    Queue<UnitVerdicts> getQueue(UnitVerdicts verdicts) {
        return queues.get(verdicts.unit.getReference().creator()).units;
    }

    /** Returns the next creator's queue that has a due unit. */
    @Nullable
    Queue<UnitVerdicts> selectQueue() {
        for (int count = 0; count < queues.size(); count++) {
            lastCreator = (lastCreator + 1) % queues.size();
            CreatorQueue queue = queues.get(lastCreator);
            if (!queue.units.isEmpty() && clock.getMonotonicMillis() >= queue.retryMillis) {
                return queue.units;
            }
        }
        return null;
    }

    /**
     * Call at the end of a pass. Returns true if it must be repeated, because the signature of an unknown gateway costs no check
     * now, and one after its enrolment. A peer may have linked the unit as a light one, so the repetitions must end.
     */
    boolean scheduleRetry(UnitVerdicts verdicts) {
        CreatorQueue queue = queues.get(verdicts.unit.getReference().creator());
        long nowMillis = clock.getMonotonicMillis();
        if (!verdicts.hasUnknownClient() || nowMillis >= queue.timeoutMillis) {
            queue.timeoutMillis = Long.MAX_VALUE;
            return false;
        }
        queue.timeoutMillis = Math.min(queue.timeoutMillis, nowMillis + UNKNOWN_GATEWAY_TIMEOUT_MILLIS);
        queue.retryMillis = nowMillis + RETRY_DELAY_MILLIS;
        return true;
    }
}
