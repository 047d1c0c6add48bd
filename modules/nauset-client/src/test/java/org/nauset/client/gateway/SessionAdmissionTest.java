package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.FullClusterPorts;
import org.nauset.protocol.api.CreditCost;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.grpc.Credit.Supply;

/** An idle session gets 100 instructions while every validator states SCARCE, and one grant for 80 of them. Times are simulated. */
class SessionAdmissionTest {
    private static final Bytes PAYLOAD = Bytes.wrap(new byte[300]);
    private static final Attributes ATTRIBUTES = Attributes.NONE.withRequestDigest(Bytes.wrap(new byte[32]));

    private final FullClusterPorts ports = new FullClusterPorts();
    private SessionChannel channel;

    @BeforeEach
    void startSurge() {
        ports.setCapacity(1000);
        ports.setSupplies(validatorIndex -> Supply.SCARCE);
        channel = SessionChannel.open(
                ports,
                GatewaySettings.DEFAULTS,
                0,
                Reflection.newProxy(SessionChannel.Listener.class, (proxy, method, arguments) -> null));
        channel.startSession(SessionId.NONE.createSuccessor(1));
        runFor(40_000);
        sendInstructions(0, 100);
        runFor(100);
        ports.grantCredit(0, 80L * CreditCost.computeCost(PAYLOAD));
    }

    @Test
    void slowJournalGetsRoomForWhatIsSentDuringTwoCommits() {
        runFor(300);
        assertThat(channel.getAdmissionLimit()).isEqualTo(new AdmissionLimit(80 + 4 + 80 / 8, false));

        channel.setWaitingInstructions(1, 0, /* commitMillis= */ 250);
        runFor(300);

        assertThat(channel.getAdmissionLimit().endSequence()).isEqualTo(80 + 4 + 80 / 8 + 80 / 2);
    }

    @Test
    void limitEndsWithoutAnOverloadAlthoughInstructionsKeepWaiting() {
        List<Boolean> limitedSteps = new ArrayList<>();
        for (int stepIndex = 0; stepIndex < 40; stepIndex++) {
            channel.setWaitingInstructions(10, 0, 0);
            sendInstructions(100 + 20 * stepIndex, 20);
            runFor(250);
            limitedSteps.add(!channel.getAdmissionLimit().equals(AdmissionLimit.NONE));
            ports.grantCredit(0, 20L * CreditCost.computeCost(PAYLOAD));
        }

        assertThat(limitedSteps.subList(0, 11)).containsOnly(true);
        assertThat(limitedSteps.subList(13, 40)).containsOnly(false);
    }

    private void sendInstructions(long firstSequence, int count) {
        channel.sendInstructions(LongStream.range(firstSequence, firstSequence + count)
                .mapToObj(sequence -> new SessionChannel.Instruction(sequence, PAYLOAD, ATTRIBUTES, false))
                .toList());
    }

    private void runFor(long durationMillis) {
        ports.runUntil(ports.getMillis() + durationMillis);
    }
}
