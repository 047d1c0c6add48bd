package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.grpc.ErrorCode;

/** All times are simulated. */
final class SendWindowTest {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    @Test
    void growsGraduallyAfterARefusal() {
        SendWindow window = new SendWindow(0);
        assertThat(window.getSize(0)).isInfinite();
        window.addOutstanding(10);
        window.recordRejection(ApiErrors.createError(ErrorCode.OVERLOADED, "full", 80), false, 0);

        assertThat(window.getSize(SECOND_NANOS)).isEqualTo(10);
        assertThat(window.getSize(2 * SECOND_NANOS)).isBetween(80.0, 160.0);
        assertThat(window.getSize(4 * SECOND_NANOS)).isGreaterThan(20_000);
    }

    @Test
    void limitsANewLinkOnlyWhileTheGatewayIsRefused() {
        InFlightLimit limit = new InFlightLimit(0);
        limit.recordReceipts(400, 0);
        assertThat(limit.computeInitialWindow(0)).isInfinite();
        limit.recordRefusal(0);

        assertThat(limit.computeInitialWindow(0)).isEqualTo(200);
        assertThat(limit.computeInitialWindow(5 * SECOND_NANOS)).isInfinite();
    }
}
