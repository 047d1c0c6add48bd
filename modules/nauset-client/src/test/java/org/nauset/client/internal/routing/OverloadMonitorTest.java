package org.nauset.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cluster orders 1,000 instructions per second, and no validator knows credit. Times are simulated. */
class OverloadMonitorTest {
    /** As in {@link ClusterTiming}. */
    private static final int RECOVERY_MILLIS = 6000;

    private final OverloadMonitor monitor = new OverloadMonitor();
    private long nowMillis;
    private final Queue<Long> arrivalMillis = new ArrayDeque<>();
    private long refusedCount;
    private long recoveryEndMillis;

    @Test
    void limitsALastingOverloadToThreeSecondsOfReceiptsAndRecovers() {
        offerLoad(3, 4000);
        assertThat(refusedCount).isZero();
        offerLoad(3, 2000);
        assertThat(refusedCount).isPositive();
        offerLoad(3, 10_000);
        assertThat(arrivalMillis.size()).isBetween(2500, 3001);

        offerLoad(0, 12_000);
        long earlierRefusedCount = refusedCount;
        offerLoad(20_000, 1);
        assertThat(refusedCount).isEqualTo(earlierRefusedCount);
    }

    @Test
    void refusesASurgeWhoseReceiptsComeInRareBursts() {
        offerLoad(1, 30_000);

        for (int burstIndex = 0; burstIndex < 3; burstIndex++) {
            for (int stepIndex = 0; stepIndex < 20; stepIndex++) {
                nowMillis += 100;
                arrivalMillis.addAll(Collections.nCopies(1000, nowMillis));
                assertThat(computeLimit()).isPositive();
            }
            for (int count = 0; count < 4000; count++) {
                arrivalMillis.remove();
                monitor.recordReceipts(1, nowMillis);
            }
        }

        assertThat(computeLimit()).isLessThan(arrivalMillis.size());
    }

    @Test
    void backlogOfAPauseCausesNoRefusalWhenTheRecoveryEnds() {
        runPauseAndRecovery();

        offerLoad(1, 1000);

        assertThat(refusedCount).as("refusedCount").isZero();
    }

    /** A known issue: ordered gateways that share a validator can drain nothing, although other validators are idle. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void backlogOfAPauseThatDoesNotShrinkCausesNoRefusal() {
        runPauseAndRecovery();

        offerLoad(1, 10_000);

        assertThat(refusedCount).as("refusedCount").isZero();
    }

    private void runPauseAndRecovery() {
        offerLoad(1, 5000);
        for (long endMillis = nowMillis + 6000; nowMillis < endMillis; nowMillis++) {
            arrivalMillis.add(nowMillis);
        }
        recoveryEndMillis = nowMillis + RECOVERY_MILLIS;
        offerLoad(1, RECOVERY_MILLIS);
        Preconditions.checkState(refusedCount == 0, "refusedCount=%s in the recovery; expected 0", refusedCount);
    }

    private void offerLoad(int countPerMillisecond, int durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            if (!arrivalMillis.isEmpty()) {
                arrivalMillis.remove();
                monitor.recordReceipts(1, nowMillis);
            }
            int freeCount = computeLimit() - arrivalMillis.size();
            int acceptedCount = Math.max(0, Math.min(countPerMillisecond, freeCount));
            arrivalMillis.addAll(Collections.nCopies(acceptedCount, nowMillis));
            refusedCount += countPerMillisecond - acceptedCount;
        }
    }

    private int computeLimit() {
        monitor.reviewBacklog(
                arrivalMillis.size(),
                arrivalMillis.isEmpty() ? 0 : nowMillis - arrivalMillis.element(),
                nowMillis < recoveryEndMillis,
                nowMillis);
        return monitor.computeInFlightLimit(nowMillis);
    }
}
