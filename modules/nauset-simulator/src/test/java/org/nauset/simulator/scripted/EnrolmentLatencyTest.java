package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.simulator.cluster.ProcessTiming;

class EnrolmentLatencyTest {
    private static final int GATEWAY_COUNT = 64;

    /** A task takes up to 20 ms, so one pass over the unit per enrolment would take about 900 ms. By default the unit is heavy, and its
     * unknown gateways first postpone it for 2 s. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unitThatAlternatesEnrolmentsAndFirstInstructionsNeedsOnePass(boolean ignoresAcknowledgements) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.byzantineIndexes = List.of(3);
            script.ignoresAcknowledgements = ignoresAcknowledgements;
            script.timing = new ProcessTiming(0, 20_000, 0, 0);
        });
        SigningContext context = cluster.getSigningContext();
        List<Envelope> envelopes = new ArrayList<>();
        for (int index = 0; index < GATEWAY_COUNT; index++) {
            SigningKey key = cluster.keys
                    .suite()
                    .generateSigningKey(cluster.simulation.getContext().random());
            ClientIdentity gateway = new ClientIdentity(ClientRole.GATEWAY, 3, Bytes.wrap(key.getPublicKey()));
            Envelope enrolment =
                    Envelope.signRegistration(context, cluster.keys.memberKeys().get(3), EntryKind.ENROLMENT, gateway);
            Envelope instruction = Envelope.sign(
                    context,
                    key,
                    EntryKind.INSTRUCTION,
                    /* isOrdered= */ false,
                    gateway.computeId(),
                    0,
                    List.of(Bytes.EMPTY));
            envelopes.add(cluster.recordSigned(gateway, enrolment));
            envelopes.add(cluster.recordSigned(gateway, instruction));
        }
        ByzantinePeer creator = cluster.getByzantinePeer(3);
        creator.network.broadcast(creator.signUnit(cluster.pauseRounds(), UnitPayload.encode(envelopes)));
        cluster.runFor(20);

        cluster.resumeRounds();
        if (!ignoresAcknowledgements) {
            long height = cluster.getStatus(0).certifiedHeight();
            cluster.runFor(2200);
            assertThat(cluster.getStatus(0).certifiedHeight()).isGreaterThan(height + 30);
        }
        cluster.runFor(350);

        assertThat(cluster.getStatus(0).nextPosition()).isEqualTo(2 * GATEWAY_COUNT);
        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(1)))
                .hasSize(2 * GATEWAY_COUNT);
    }
}
