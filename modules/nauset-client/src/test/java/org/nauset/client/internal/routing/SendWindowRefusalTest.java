package org.nauset.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.grpc.ErrorCode;

/** The window of a small cluster is thousands of envelopes, far more than a full validator accepts. */
class SendWindowRefusalTest {
    private static final int ENVELOPE_BYTES = 450;

    private final SendWindow window = new SendWindow(8 << 20);

    @Test
    void repeatedRefusalsCostLessThanATenthOfTheFirstAttempt() {
        int firstCount = sendAndRefuseWindow(0);
        int secondCount = sendAndRefuseWindow(2000);
        int laterCount = IntStream.range(2, 20)
                .map(attemptIndex -> sendAndRefuseWindow(2000L * attemptIndex))
                .sum();

        assertThat(secondCount).isBetween(firstCount / 32, firstCount / 32 + 1);
        assertThat(secondCount + laterCount).isLessThan(firstCount / 10);
        assertThat(sendAndRefuseWindow(40_000)).isEqualTo(1);
    }

    private int sendAndRefuseWindow(long nowMillis) {
        int sentCount = 0;
        for (; window.hasRoom(nowMillis); sentCount++) {
            window.addInFlight(ENVELOPE_BYTES);
        }
        window.startPause(
                ApiErrors.createError(ErrorCode.OVERLOADED, "", 3_600_000), new SplittableRandom(nowMillis), nowMillis);
        window.addInFlight(-sentCount * ENVELOPE_BYTES);
        assertThat(window.hasRoom(nowMillis + 999)).isFalse();
        return sentCount;
    }
}
