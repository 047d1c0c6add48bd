package org.nauset.gateway.internal.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.client.Delivery;

class TimedDeliveryTest {
    /** The envelope is created at 7,699 ms and sent at 7,700 ms, and its receipt arrives at 8,000 ms. */
    @ParameterizedTest
    @CsvSource({"0, 7700, 300", "7650, 50, 300", "7900, 0, 100", "8001, 0, 0"})
    void stagesDivideTheTimeFromTheRequestToTheReceipt(long startMillis, long creditMillis, long clusterMillis) {
        TimedDelivery timed = new TimedDelivery(new Delivery(List.of(2), 0, 1, 300), 8000 * 1_000_000L);

        assertThat(timed.measureFrom(startMillis * 1_000_000))
                .isEqualTo(new Delivery(List.of(2), 0, creditMillis, clusterMillis));
    }
}
