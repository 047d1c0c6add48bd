package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The cluster orders 1,000 instructions per second, and no validator reports a backlog. Times are simulated. */
class InFlightLimitTest {
    private final InFlightLimit limit = new InFlightLimit(0);
    private long nowMillis;
    private int inFlightCount;
    private long refusedCount;

    @Test
    void limitsALastingOverloadToThreeSecondsOfReceiptsAndRecovers() {
        offerLoad(3, 4000);
        assertThat(refusedCount).isZero();
        offerLoad(3, 2000);
        assertThat(refusedCount).isPositive();
        offerLoad(3, 10_000);
        assertThat(inFlightCount).isBetween(2500, 3001);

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
                inFlightCount += 1000;
                assertThat(limit.computeLimit(inFlightCount, 0, false, nowMillis))
                        .isPositive();
            }
            for (int count = 0; count < 4000; count++) {
                inFlightCount--;
                limit.recordOutcome(nowMillis);
            }
        }

        assertThat(limit.computeLimit(inFlightCount, 0, false, nowMillis)).isLessThan(inFlightCount);
    }

    private void offerLoad(int countPerMillisecond, int durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            if (inFlightCount > 0) {
                inFlightCount--;
                limit.recordOutcome(nowMillis);
            }
            int freeCount = limit.computeLimit(inFlightCount, refusedCount, false, nowMillis) - inFlightCount;
            int acceptedCount = Math.max(0, Math.min(countPerMillisecond, freeCount));
            inFlightCount += acceptedCount;
            refusedCount += countPerMillisecond - acceptedCount;
        }
    }
}
