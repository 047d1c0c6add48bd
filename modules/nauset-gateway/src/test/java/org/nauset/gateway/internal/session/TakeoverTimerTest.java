package org.nauset.gateway.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The cluster makes one block per second, in simulated time. */
class TakeoverTimerTest {
    private long nowSeconds;

    @Test
    void instancesThatReplaceEachOtherLeaveTimeForASlowRecovery() {
        TakeoverTimer first = new TakeoverTimer();
        TakeoverTimer second = new TakeoverTimer();

        assertThat(measureTakeoverSeconds(first)).isEqualTo(10);
        assertThat(measureTakeoverSeconds(second)).isEqualTo(10);
        assertThat(measureTakeoverSeconds(first)).isEqualTo(20);
        assertThat(measureTakeoverSeconds(second)).isEqualTo(20);
        assertThat(measureTakeoverSeconds(first)).isEqualTo(40);
    }

    @Test
    void resetsTheTimeoutAfterAPeriodWithoutTakeovers() {
        TakeoverTimer timer = new TakeoverTimer();
        measureTakeoverSeconds(timer);
        nowSeconds += 80;

        assertThat(measureTakeoverSeconds(timer)).isEqualTo(10);
    }

    /** A new holder publishes the present height, and never advances. */
    private long measureTakeoverSeconds(TakeoverTimer timer) {
        long startSeconds = nowSeconds;
        while (!timer.isTakeoverDue(OptionalLong.of(startSeconds), nowSeconds, nowSeconds * 1000)) {
            nowSeconds++;
        }
        timer.recordTakeover(nowSeconds * 1000);
        return nowSeconds - startSeconds;
    }
}
