package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.assertAllFinal;
import static org.nauset.client.fake.FakeCluster.createPayload;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.sealing.Instruction;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.ProtocolParameters;

/** The client knows only the genesis, whose max_payload_bytes is 32,768. */
final class InstructionCheckerTest {
    private static final Bytes LARGE_PAYLOAD = Bytes.wrap(new byte[40_000]);

    enum Numbering {
        RESUMED,
        SUPPLIED,
        ASSIGNED
    }

    @AutoClose
    private final FakeCluster cluster = new FakeCluster(4, 1);

    InstructionCheckerTest() throws IOException {}

    @ParameterizedTest
    @EnumSource
    void acceptsAPayloadThatOnlyALaterEpochPermits(Numbering numbering) {
        raisePayloadLimit();

        assertAllFinal(List.of(submitPayload(numbering, LARGE_PAYLOAD)));
    }

    @ParameterizedTest
    @EnumSource
    void refusesForGoodOnlyInAConfirmedEpoch(Numbering numbering) {
        cluster.getValidators().forEach(FakeValidator::crash);

        assertThatThrownBy(() -> submitPayload(numbering, LARGE_PAYLOAD))
                .hasMessageContainingAll("UNAVAILABLE", "payloadBytes=40000", "epoch_file");
    }

    @Test
    void refusesASavedInstructionAsAPayload() {
        Gateway gateway = cluster.openGateway(0);
        Bytes saved = gateway.sealInstruction(Instruction.createUnsealed(createPayload(0), Set.of(2)))
                .encode();

        for (ThrowingCallable call : List.<ThrowingCallable>of(
                () -> submitPayload(Numbering.RESUMED, saved),
                () -> gateway.submit(0, saved),
                () -> gateway.submit(saved),
                () -> gateway.submit(Instruction.createPublic(saved)))) {
            assertThatIllegalArgumentException().isThrownBy(call).withMessageContaining("PreparedInstruction.decode");
        }
        assertAllFinal(List.of(gateway.submit(saved.slice(0, saved.getLength() - 1))));
    }

    private Submission submitPayload(Numbering numbering, Bytes payload) {
        return switch (numbering) {
            case RESUMED ->
                cluster.openGateway(
                                0,
                                GatewaySettings.DEFAULTS,
                                new GatewayStart(0, 1, Map.of(0L, payload), Set.of()),
                                receipt -> {})
                        .getResumedSubmissions()
                        .get(0);
            case SUPPLIED -> cluster.openGateway(0).submit(0, payload);
            case ASSIGNED -> cluster.openGateway(0).submit(payload);
        };
    }

    private void raisePayloadLimit() {
        Committee committee = cluster.getContext().getCommittee();
        ProtocolParameters base = committee.parameters();
        ProtocolParameters raised = new ProtocolParameters(
                50_000,
                base.maxEnvelopeBytes(),
                base.maxUnitBytes(),
                base.maxUnitEnvelopes(),
                base.maxUnitInstructions(),
                base.fixedVotes(),
                base.priorityTierSize(),
                base.gcDepth(),
                base.sequenceWindow(),
                base.snapshotInterval(),
                base.maxGatewaysPerMember(),
                base.maxReadersPerMember());
        EpochProof proof = cluster.createEpochProof(
                new ProposalBuilder(committee, 0).setParameters(raised).build(), 4);
        cluster.getValidators().forEach(validator -> validator.setEpochProofs(proof));
    }
}
