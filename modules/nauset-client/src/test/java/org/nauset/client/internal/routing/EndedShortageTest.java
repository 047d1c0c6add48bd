package org.nauset.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.fake.ScriptedClusterPorts;
import org.nauset.client.fake.ScriptedClusterPorts.Fault;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.protocol.encoding.Bytes;

/** A gateway whose own validator has lacked credit, in simulated time. */
class EndedShortageTest {
    private static final int HOME_INDEX = 0;

    @ParameterizedTest
    @ValueSource(ints = {100, 2000})
    void returnsToItsOwnValidator(int intervalMillis) {
        ScriptedClusterPorts ports = new ScriptedClusterPorts();
        ports.setFault(Fault.SCARCE, HOME_INDEX, HOME_INDEX + 1);
        Gateway gateway = Gateway.open(ports, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipt -> {});
        submitUntil(ports, gateway, intervalMillis, 6000);
        assertThat(ports.listRecipients().get(ports.listRecipients().size() - 1))
                .isNotEqualTo(HOME_INDEX);

        ports.setFault(Fault.NONE, HOME_INDEX, HOME_INDEX + 1);
        submitUntil(ports, gateway, intervalMillis, 40_000);
        int earlierCount = ports.listRecipients().size();
        submitUntil(ports, gateway, intervalMillis, 50_000);

        List<Integer> recipients = ports.listRecipients();
        assertThat(recipients.subList(earlierCount, recipients.size())).containsOnly(HOME_INDEX);
    }

    private static void submitUntil(ScriptedClusterPorts ports, Gateway gateway, int intervalMillis, long endMillis) {
        while (ports.getMillis() < endMillis) {
            gateway.submit(ports.getMillis() / intervalMillis, Bytes.EMPTY);
            ports.runUntil(ports.getMillis() + intervalMillis);
        }
    }
}
