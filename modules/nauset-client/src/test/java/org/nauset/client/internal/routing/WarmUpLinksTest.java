package org.nauset.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.ScriptedClusterPorts;
import org.nauset.client.fake.ScriptedClusterPorts.Fault;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Submission;
import org.nauset.protocol.encoding.Bytes;

/** All 16 validators refuse connections for 3 s, and then start. Validator 0 is home. Times are simulated. */
class WarmUpLinksTest {
    private final ScriptedClusterPorts ports = new ScriptedClusterPorts();
    private final Gateway gateway =
            Gateway.open(ports, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipt -> {});

    @BeforeEach
    void runOutage() {
        ports.setFault(Fault.DOWN, 0, 16);
        submitSteadily(3000);
    }

    @Test
    void opensItsStandbysOnlyAfterTheWarmUp() {
        ports.setFault(Fault.NONE, 0, 16);

        submitSteadily(20_000);
        assertThat(ports.listConnectedValidators()).hasSizeLessThanOrEqualTo(2).contains(0);
        submitSteadily(40_000);

        assertThat(ports.getConnectionCount()).isEqualTo(7);
    }

    @Test
    void closesTheHandshakesThatHaveLostTheRaceForTheFirstLink() {
        ports.setFault(Fault.FROZEN, 0, 16);
        submitSteadily(5000);
        assertThat(ports.getConnectionCount()).isGreaterThan(2);
        ports.setFault(Fault.NONE, 0, 16);

        submitSteadily(10_000);

        assertThat(ports.getConnectionCount()).isLessThanOrEqualTo(2);
    }

    @Test
    void leavesItsOnlyLinksWhenTheyBeginToCensor() {
        ports.setFault(Fault.NONE, 0, 16);
        submitSteadily(10_000);
        ports.listConnectedValidators().forEach(index -> ports.setFault(Fault.CUT_OFF, index, index + 1));

        Submission submission = gateway.submit(Bytes.EMPTY);
        ports.runUntil(ports.getMillis() + 3000);

        assertThat(submission.outcome()).isCompleted();
    }

    private void submitSteadily(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 200) {
            gateway.submit(Bytes.EMPTY);
            ports.runUntil(ports.getMillis() + 200);
        }
    }
}
