package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.client.ClientException;
import org.nauset.client.fake.FullClusterPorts;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;

/** One gateway in a cluster with full blocks, whose validators know no credit and refuse nothing. Times are simulated. */
class FullClusterRefusalTest {
    private static final int STEP_MILLIS = 100;
    private static final Bytes PAYLOAD = Bytes.wrap(new byte[] {1});

    private final FullClusterPorts ports = new FullClusterPorts();
    private final Gateway gateway =
            Gateway.open(ports, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipt -> {});

    @Test
    void refusesNothingWhileTheBacklogOfAPauseShrinks() {
        ports.setCapacity(1400);
        submitLoad(1000, 40_000);
        ports.setCapacity(0);
        submitLoad(1000, 8000);
        ports.setCapacity(1400);

        submitLoad(1000, 30_000);

        assertThat(gateway.getStatistics().refusedCount()).isZero();
        assertThat(gateway.getStatistics().inFlightCount()).isLessThan(1000);
    }

    @Test
    void refusesNothingAtARisingRateWhileEveryReceiptIsOnTime() {
        ports.setCapacity(10_000);
        ports.setLatencyMillis(2500);
        submitLoad(10, 40_000);

        for (int rate = 20; rate <= 1280; rate *= 2) {
            submitLoad(rate, 2000);
        }

        assertThat(gateway.getStatistics().refusedCount()).isZero();
    }

    @Test
    void refusesWhenReceiptsAreLateAlthoughNoValidatorRefuses() {
        ports.setCapacity(1400);
        submitLoad(1000, 40_000);

        submitLoad(4000, 10_000);

        assertThat(gateway.getStatistics().refusedCount()).isPositive();
        submitLoad(4000, 20_000);
        assertThat(gateway.getStatistics().inFlightCount()).isLessThanOrEqualTo(3 * 1400);
    }

    /** One gateway of GatewayLoadTest's overload, without that test's max_in_flight_instructions. */
    @Test
    void refusesTheExcessOfALightGatewayThatHasJustStarted() {
        ports.setCapacity(30);
        submitLoad(10, 1000);

        submitLoad(90, 30_000);

        assertThat(gateway.getStatistics().refusedCount()).isPositive();
        assertThat(gateway.getStatistics().inFlightCount()).isLessThanOrEqualTo(200);
    }

    /** A known issue: without credit, only seconds of a growing backlog show an overload. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void acceptsAtMostThreeSecondsOfReceiptsAtTheOnsetOfAnOverload() {
        ports.setCapacity(1400);
        submitLoad(1000, 10_000);

        submitLoad(4000, 3000);

        assertThat(gateway.getStatistics().inFlightCount()).isLessThanOrEqualTo(3 * 1400);
    }

    private void submitLoad(int ratePerSecond, int durationMillis) {
        for (int step = 0; step < durationMillis / STEP_MILLIS; step++) {
            for (int count = 0; count < ratePerSecond * STEP_MILLIS / 1000; count++) {
                try {
                    gateway.submit(PAYLOAD);
                } catch (ClientException exception) {
                    assertThat(exception.getCode()).isEqualTo(ErrorCode.OVERLOADED);
                }
            }
            ports.runUntil(ports.getMillis() + STEP_MILLIS);
        }
    }
}
