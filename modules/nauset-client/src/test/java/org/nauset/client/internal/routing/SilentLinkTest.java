package org.nauset.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.fake.ScriptedClusterPorts;
import org.nauset.client.fake.ScriptedClusterPorts.Fault;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Submission;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.version.ProtocolRules;

/** Connections that neither answer nor fail, in simulated time. */
@ParameterizedClass
@ValueSource(ints = {ProtocolRules.TAG_VERSION, ProtocolRules.NEWEST_VERSION})
class SilentLinkTest {
    private final ScriptedClusterPorts ports;
    private final Gateway gateway;
    private long nextSequence;

    SilentLinkTest(int protocolVersion) {
        ports = new ScriptedClusterPorts(protocolVersion);
        gateway = Gateway.open(ports, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipt -> {});
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void getsAReceiptInTimeAlthoughItsFirstFiveValidatorsAreFrozen(boolean assignsSequence) {
        Submission submission = assignsSequence ? gateway.submit(Bytes.EMPTY) : gateway.submit(0, Bytes.EMPTY);
        for (long endMillis = 1; endMillis <= 3000; endMillis++) {
            ports.listDialedValidators().stream()
                    .limit(5)
                    .forEach(index -> ports.setFault(Fault.FROZEN, index, index + 1));
            ports.runUntil(endMillis);
        }

        assertThat(submission.outcome()).isDone();
    }

    /** The limit leaves 0.5 s of the promised 3 s for the two orderings, which take no time here. */
    @ParameterizedTest
    @CsvSource({
        "false, false, 1",
        "false, true, 1",
        "true, true, 1",
        "false, false, 3",
        "false, true, 3",
        "true, false, 3",
        "true, true, 3"
    })
    void getsReceiptsInTimeAlthoughItsFirstValidatorsAreCutOff(boolean isOrdered, boolean resumes, int cutOffCount) {
        gateway.close();
        Gateway restarted = Gateway.open(
                ports,
                GatewaySettings.DEFAULTS.withOrdered(isOrdered),
                resumes ? new GatewayStart(0, 1, Map.of(0L, Bytes.EMPTY), Set.of()) : GatewayStart.FIRST_USE,
                receipt -> {});
        List<Submission> submissions = new ArrayList<>(restarted.getResumedSubmissions());
        submissions.add(restarted.submit(Bytes.EMPTY));

        for (long endMillis = 1; endMillis <= 2500; endMillis++) {
            ports.listDialedValidators().stream()
                    .distinct()
                    .limit(cutOffCount)
                    .forEach(index -> ports.setFault(Fault.CUT_OFF, index, index + 1));
            ports.runUntil(endMillis);
        }

        assertThat(submissions).allMatch(submission -> submission.outcome().isDone());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void getsItsFirstReceiptInTimeAlthoughAllOfItsLinksAreCutOff(int linkCount) {
        while (ports.getConnectionCount() < linkCount) {
            ports.runUntil(ports.getMillis() + 1);
        }
        ports.listConnectedValidators().forEach(index -> ports.setFault(Fault.CUT_OFF, index, index + 1));

        Submission submission = gateway.submit(Bytes.EMPTY);
        ports.runUntil(ports.getMillis() + 2500);

        assertThat(submission.outcome()).isDone();
    }

    @Test
    void findsTheReceiptOfARepeatedNumberInTimeAlthoughTheFirstValidatorsAreFrozen() {
        gateway.close();
        ports.addEntry(EntryKind.INSTRUCTION, 0, Bytes.EMPTY);
        ports.setFault(Fault.FROZEN, 0, 3);
        Gateway restarted = Gateway.open(
                ports, GatewaySettings.DEFAULTS, new GatewayStart(1, 1, Map.of(), Set.of()), receipt -> {});

        Submission submission = restarted.submit(0, Bytes.EMPTY);
        ports.runUntil(3000);

        assertThat(submission.outcome()).isDone();
    }

    /** An earlier lookup leaves its connection open. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsTheReceiptOfARepeatedNumberInTimeAlthoughItsPrimaryFreezes(boolean hasEarlierLookup) {
        gateway.submit(0, Bytes.EMPTY);
        ports.runUntil(1000);
        if (hasEarlierLookup) {
            gateway.submit(0, Bytes.EMPTY);
        }
        ports.runUntil(2000);
        ports.setFault(Fault.FROZEN, 0, 1);

        Submission submission = gateway.submit(0, Bytes.EMPTY);
        ports.runUntil(5000);

        assertThat(submission.outcome()).isCompleted();
    }

    @Test
    void replacesDeadConnectionsToAllValidators() {
        submitUntil(10_000);
        assertThat(ports.getConnectionCount()).isEqualTo(16);

        ports.dropConnectionState();
        Submission submission = gateway.submit(nextSequence++, Bytes.EMPTY);
        submitUntil(15_000);

        assertThat(submission.outcome()).isDone();
    }

    @Test
    void replacesTheDeadHomeConnectionOfAnIdleGateway() {
        ports.runUntil(30_000);
        ports.dropConnectionState();

        ports.runUntil(100_000);

        List<Integer> dialedValidators = ports.listDialedValidators();
        assertThat(Collections.frequency(dialedValidators, 0)).isEqualTo(2);
    }

    @Test
    void resendsLessOfAnOrderedBacklogWithEachMove() {
        gateway.close();
        ports.setFault(Fault.LAGGING, 0, 16);
        Gateway ordered =
                Gateway.open(ports, GatewaySettings.DEFAULTS.withOrdered(true), GatewayStart.FIRST_USE, receipt -> {});
        ports.runUntil(30_000);

        for (long sequence = 0; sequence < 1000; sequence++) {
            ordered.submit(sequence, Bytes.wrap(new byte[900]));
        }
        ports.runUntil(45_000);

        assertThat(ports.listSentSequences().size()).isBetween(1001, 3000);
    }

    /** At 1,500 instructions per second, for which a gateway keeps a link to every validator. */
    private void submitUntil(long endMillis) {
        while (ports.getMillis() < endMillis) {
            for (int count = 0; count < 3; count++) {
                gateway.submit(nextSequence++, Bytes.EMPTY);
            }
            ports.runUntil(ports.getMillis() + 2);
        }
    }
}
