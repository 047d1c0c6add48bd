package org.nauset.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.client.fake.StalledClusterPorts;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;

/** The bounds on one gateway's backlog and connections. */
class ResourceBoundsTest {
    private final StalledClusterPorts ports = new StalledClusterPorts();

    @Test
    void refusesOnlyAtTheConfiguredLimitDuringAPauseAndKeepsFewConnections() {
        try (Gateway gateway = Gateway.open(
                ports,
                GatewaySettings.DEFAULTS.withMaxInFlightInstructions(121),
                GatewayStart.FIRST_USE,
                receipt -> {})) {
            for (long timeMillis = 60_000; timeMillis <= 72_000; timeMillis += 100) {
                ports.runUntil(timeMillis);
                gateway.submit(Bytes.EMPTY);
            }
            ports.runUntil(72_100);

            assertThatThrownBy(() -> gateway.submit(Bytes.EMPTY)).hasMessageStartingWith("OVERLOADED");
            assertThat(gateway.waitForCapacity()).isNotDone();
            assertThat(gateway.getStatistics().inFlightLimit()).isEqualTo(121);
            assertThat(gateway.getStatistics().inFlightCount()).isEqualTo(121);
            assertThat(ports.getConnectionCount()).isEqualTo(7);
        }
    }

    @Test
    void addsLinksWhileBusyAndClosesThemWhenIdle() {
        LinkPool pool =
                new LinkPool(ports, ports.getDirectory(), 1, link -> new GatewayConnection.Listener() {}, link -> {});

        maintainLinks(pool, 2000, 10_000);
        assertThat(ports.getConnectionCount()).isEqualTo(ports.getGenesis().getValidatorCount());

        maintainLinks(pool, 0, 70_000);
        assertThat(ports.getConnectionCount()).isEqualTo(7);
    }

    /** The other validators include envelopes all the time. The pool is called every 10 ms, as by a busy gateway's events. */
    @ParameterizedTest
    @CsvSource({
        "NONE, UNAVAILABLE, 20",
        "NONE, OVERLOADED, 20",
        "NONE, NOT_ENROLLED, 20",
        "CAPACITY, UNAVAILABLE, 85",
        "CAPACITY, NOT_ENROLLED, 85"
    })
    void busyGatewayBacksOffFromAFailingValidator(LinkPool.Demand demand, ErrorCode code, int maxDialCount) {
        int failingIndex = 5;
        LinkPool pool =
                new LinkPool(ports, ports.getDirectory(), 1, link -> new GatewayConnection.Listener() {}, link -> {});
        for (long nowMillis = 0; nowMillis < 60_000; nowMillis += 10) {
            pool.maintainLinks(demand, 2000, 0, 0, 1000, nowMillis);
            for (Link link : List.copyOf(pool.getLinks())) {
                if (link.validatorIndex == failingIndex) {
                    pool.closeFailedLink(link, code, nowMillis);
                } else {
                    pool.recordStatus(link, nowMillis);
                    pool.recordInclusion(link);
                }
            }
        }

        assertThat(Collections.frequency(ports.listDialedValidators(), failingIndex))
                .isBetween(10, maxDialCount);
        assertThat(ports.getConnectionCount()).isEqualTo(ports.getGenesis().getValidatorCount() - 1);
    }

    /** An idle gateway has no event, so only the pool's own timer calls it. */
    private void maintainLinks(LinkPool pool, long instructionsPerSecond, long endMillis) {
        while (ports.getMillis() < endMillis) {
            long dueMillis =
                    pool.maintainLinks(LinkPool.Demand.NONE, instructionsPerSecond, 0, 0, 1000, ports.getMillis());
            ports.runUntil(Math.min(dueMillis, endMillis));
        }
    }
}
