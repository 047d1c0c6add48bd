package org.nauset.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.fake.ScriptedClusterPorts;
import org.nauset.client.fake.ScriptedClusterPorts.Fault;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Submission;
import org.nauset.protocol.encoding.Bytes;

/** Validators that are short of CPU must not get further handshakes for being late. In simulated time. */
class SaturatedClusterTest {
    private final ScriptedClusterPorts ports = new ScriptedClusterPorts();
    private final Gateway gateway =
            Gateway.open(ports, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipt -> {});

    /** The lookups of a stalled gateway take one handshake per 10 s. */
    @Test
    void replacesLinksRarelyOnceReplacementsHaveNotHelped() {
        ports.runUntil(30_000);
        ports.setFault(Fault.SATURATED, 0, 16);
        Submission submission = gateway.submit(0, Bytes.EMPTY);

        assertThat(countHandshakes(150_000, 450_000)).isLessThanOrEqualTo(45);

        ports.setFault(Fault.NONE, 0, 16);
        ports.runUntil(460_000);
        assertThat(submission.outcome()).isDone();
    }

    @Test
    void backsOffWhileValidatorsCloseItsQueuedHandshakes() {
        ports.setFault(Fault.HANDSHAKE_QUEUE_FULL, 0, 16);
        Submission submission = gateway.submit(0, Bytes.EMPTY);

        assertThat(countHandshakes(60_000, 360_000)).isLessThanOrEqualTo(30);

        ports.setFault(Fault.NONE, 0, 16);
        // A queued handshake, the longest backoff, and a receipt.
        ports.runUntil(360_000 + 10_000 + 24_000 + 1000);
        assertThat(submission.outcome()).isDone();
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 30_000, 40_000, 50_000, 60_000})
    void reconnectsSoonAfterAnOutageInWhichItsHomeClosesQueuedHandshakes(int outageMillis) {
        ports.setFault(Fault.DOWN, 0, 16);
        ports.setFault(Fault.HANDSHAKE_QUEUE_FULL, 0, 1);
        Submission submission = gateway.submit(0, Bytes.EMPTY);
        ports.runUntil(outageMillis);

        ports.setFault(Fault.NONE, 1, 16);
        ports.runUntil(outageMillis + 3000L);

        assertThat(submission.outcome()).isDone();
    }

    @Test
    void keepsALinkThatDeliversReceiptsWhileItsStatusCallTimesOut() {
        ports.setFault(Fault.STATUS_QUEUE_FULL, 0, 1);
        ports.runUntil(5100);

        for (long sequence = 0; sequence < 60; sequence++) {
            gateway.submit(sequence, Bytes.EMPTY);
            ports.runUntil(ports.getMillis() + 1000);
        }

        assertThat(Collections.frequency(ports.listDialedValidators(), 0)).isOne();
    }

    private int countHandshakes(long startMillis, long endMillis) {
        ports.runUntil(startMillis);
        int earlierCount = ports.listDialedValidators().size();
        ports.runUntil(endMillis);
        return ports.listDialedValidators().size() - earlierCount;
    }
}
