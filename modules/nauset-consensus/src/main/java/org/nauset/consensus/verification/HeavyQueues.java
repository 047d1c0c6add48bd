package org.nauset.consensus.verification;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The heavy units that await the check before their acknowledgement. Creators are served round-robin, each oldest unit first. */
final class HeavyQueues {
    private static final Comparator<UnitVerdicts> UNIT_ORDER =
            Comparator.comparing(verdicts -> verdicts.unit.getReference());

    private final List<Queue<UnitVerdicts>> queues;
    private int lastCreator;

    HeavyQueues(int validatorCount) {
        queues = Stream.<Queue<UnitVerdicts>>generate(() -> new PriorityQueue<>(UNIT_ORDER))
                .limit(validatorCount)
                .toList();
    }

    Queue<UnitVerdicts> getQueue(UnitVerdicts verdicts) {
        return queues.get(verdicts.unit.getReference().creator());
    }

    /** Returns the next creator's queue whose first unit is due, or needs no check any longer. */
    @Nullable
    Queue<UnitVerdicts> selectQueue(long nowMillis) {
        for (int count = 0; count < queues.size(); count++) {
            lastCreator = (lastCreator + 1) % queues.size();
            UnitVerdicts first = queues.get(lastCreator).peek();
            if (first != null && (first.isAllValid() || nowMillis >= first.deferralEndMillis)) {
                return queues.get(lastCreator);
            }
        }
        return null;
    }
}
