package org.nauset.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import org.junit.jupiter.api.Test;

/**
 * A gateway submits at a constant rate, and the cluster falls to 47% of that rate. Its blocks are not full, and no
 * validator knows credit, as when validators are short of CPU. Times are simulated.
 */
class SlowClusterRefusalTest {
    private static final int STEP_MILLIS = 100;
    private static final int SUBMISSIONS_PER_STEP = 100;
    private static final int RECEIPTS_PER_STEP = 47;
    private static final int ONSET_MILLIS = 30_000;
    private static final int END_MILLIS = 90_000;

    /** The documented time for which a backlog above 3 s of receipts may grow. */
    private static final int REFUSAL_DELAY_MILLIS = 4000;

    @Test
    void refusesInTimeWhenReceiptsArriveSteadily() {
        assertThat(measureRefusalDelayMillis(STEP_MILLIS)).isLessThanOrEqualTo(REFUSAL_DELAY_MILLIS);
    }

    /** The gateway decides only when receipts arrive, so the limit includes one more block. */
    @Test
    void refusesInTimeWhenReceiptsArriveEveryTwoSeconds() {
        assertThat(measureRefusalDelayMillis(2000)).isLessThanOrEqualTo(REFUSAL_DELAY_MILLIS + 2000);
    }

    /** From the first block that leaves a backlog above 3 s of receipts to the first refusal. */
    private static long measureRefusalDelayMillis(int blockIntervalMillis) {
        OverloadMonitor monitor = new OverloadMonitor();
        int blockReceiptCount = RECEIPTS_PER_STEP * blockIntervalMillis / STEP_MILLIS;
        int excessiveCount = (int) Math.ceil(3000.0 / blockIntervalMillis) * blockReceiptCount;
        long excessStartMillis = END_MILLIS;
        int inFlightCount = 0;
        for (long nowMillis = 0; nowMillis < END_MILLIS; nowMillis += STEP_MILLIS) {
            int receiptCount = nowMillis <= ONSET_MILLIS
                    ? inFlightCount
                    : nowMillis % blockIntervalMillis == 0 ? blockReceiptCount : 0;
            for (int index = 0; index < receiptCount; index++) {
                inFlightCount--;
                monitor.recordReceipts(1, nowMillis);
            }
            if (receiptCount > 0 && inFlightCount > excessiveCount) {
                excessStartMillis = Math.min(excessStartMillis, nowMillis);
            }
            inFlightCount += SUBMISSIONS_PER_STEP;
            monitor.reviewBacklog(
                    inFlightCount, (long) inFlightCount * STEP_MILLIS / SUBMISSIONS_PER_STEP, false, nowMillis);
            if (monitor.computeInFlightLimit(nowMillis) < inFlightCount) {
                Preconditions.checkState(nowMillis >= excessStartMillis, "early refusal at nowMillis=%s", nowMillis);
                return nowMillis - excessStartMillis;
            }
        }
        throw new IllegalStateException("no refusal within endMillis=" + END_MILLIS);
    }
}
