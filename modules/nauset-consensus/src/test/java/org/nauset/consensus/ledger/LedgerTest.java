package org.nauset.consensus.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.EntryList;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;

class LedgerTest {
    private static final int WINDOW = TestLedgerState.WINDOW;

    private final TestLedgerState state = new TestLedgerState();
    private final SampleValues samples = new SampleValues(1);

    @Test
    void givesEachSequenceNumberOnePositionInArrivalOrder() {
        assertThat(List.of(
                        state.executeInstructions(2, 2),
                        state.executeInstructions(0, 5),
                        state.executeInstructions(3, 1)))
                .containsOnly(EnvelopeOutcome.FINAL);

        assertThat(state.entries).extracting(Entry::sequence).containsExactly(2L, 3L, 0L, 1L, 4L);
        assertThat(state.entries).extracting(Entry::position).containsExactly(0L, 1L, 2L, 3L, 4L);
        assertThat(state.entries).allMatch(entry -> entry.ordinal() == entry.position());
        assertThat(state.getGateway().getLowestOpenSequence()).isEqualTo(5);
    }

    @Test
    void windowEndsExactlyAndMovesWithTheLowestOpenSequence() {
        assertThat(state.executeInstructions(WINDOW - 1, 2)).isEqualTo(EnvelopeOutcome.BEYOND_WINDOW);
        // Equal to a final sequence number in its low 32 bits.
        assertThat(state.executeInstructions((1L << 32) + WINDOW - 1, 1)).isEqualTo(EnvelopeOutcome.BEYOND_WINDOW);
        assertThat(state.getGateway().isSequenceFinal((1L << 32) + WINDOW - 1)).isFalse();
        assertThat(state.executeInstructions(ByteReader.MAX_COUNTER, 2)).isEqualTo(EnvelopeOutcome.BEYOND_WINDOW);
        state.executeInstructions(0, 1);

        assertThat(state.executeInstructions(WINDOW - 1, 2)).isEqualTo(EnvelopeOutcome.FINAL);
        assertThat(state.entries).extracting(Entry::sequence).containsExactly(WINDOW - 1L, 0L, (long) WINDOW);
    }

    @Test
    void orderedEnvelopeWaitsForEveryLowerSequenceNumber() {
        Envelope ordered = TestLedgerState.signEnvelope(EntryKind.INSTRUCTION, /* isOrdered= */ true, 1, 3);

        assertThat(state.executeEnvelope(ordered)).isEqualTo(EnvelopeOutcome.OUT_OF_ORDER);
        state.executeInstructions(2, 1);
        state.executeInstructions(0, 1);
        assertThat(state.executeEnvelope(ordered)).isEqualTo(EnvelopeOutcome.FINAL);
        assertThat(state.entries).extracting(Entry::sequence).containsExactly(2L, 0L, 1L, 3L);
    }

    @Test
    void firstOfAnInstructionAndItsCancellationWins() {
        state.executeInstructions(0, 1);
        state.executeEnvelope(TestLedgerState.signEnvelope(EntryKind.CANCELLATION, /* isOrdered= */ false, 0, 2));
        state.executeInstructions(1, 1);

        assertThat(state.entries)
                .extracting(Entry::kind)
                .containsExactly(EntryKind.INSTRUCTION, EntryKind.CANCELLATION);
    }

    @Test
    void envelopeWithoutAValidVerdictUsesNoSequenceNumber() {
        Envelope envelope = TestLedgerState.signEnvelope(EntryKind.INSTRUCTION, /* isOrdered= */ false, 0, 1);
        Bytes snapshot = state.encodeSnapshot();

        assertThat(state.ledger.executeEnvelope(
                        envelope,
                        Verdict.UNKNOWN_CLIENT,
                        (_, run) -> state.entries.addAll(new EntryList(List.of(run)))))
                .isNull();
        assertThat(state.executeEnvelope(Envelope.decode(SampleValues.flipBit(
                        envelope.getEncoded(), envelope.getEncoded().getLength() - 2))))
                .isEqualTo(EnvelopeOutcome.BAD_SIGNATURE);
        assertThat(state.entries).isEmpty();
        assertThat(state.encodeSnapshot()).isEqualTo(snapshot);
    }

    @Test
    void gatewaySubmitsOnlyBetweenItsEnrolmentAndItsRevocation() {
        ClientIdentity gateway = new ClientIdentity(ClientRole.GATEWAY, 1, TestLedgerState.GATEWAY.publicKey());

        assertThat(executeInstruction(gateway, 0)).isEqualTo(EnvelopeOutcome.NOT_ENROLLED);
        state.executeRegistration(EntryKind.ENROLMENT, gateway);
        assertThat(state.executeRegistration(EntryKind.ENROLMENT, gateway)).isEqualTo(EnvelopeOutcome.FINAL);
        assertThat(executeInstruction(gateway, 0)).isEqualTo(EnvelopeOutcome.FINAL);
        state.executeRegistration(EntryKind.REVOCATION, gateway);
        assertThat(state.executeRegistration(EntryKind.REVOCATION, gateway)).isEqualTo(EnvelopeOutcome.FINAL);
        assertThat(state.executeRegistration(EntryKind.ENROLMENT, gateway)).isEqualTo(EnvelopeOutcome.REVOKED);
        assertThat(executeInstruction(gateway, 1)).isEqualTo(EnvelopeOutcome.REVOKED);

        assertThat(state.entries)
                .extracting(Entry::kind)
                .containsExactly(EntryKind.ENROLMENT, EntryKind.INSTRUCTION, EntryKind.REVOCATION);
        assertThat(state.entries).extracting(Entry::ordinal).containsExactly(0L, 1L, 2L);
    }

    @Test
    void revocationBeforeTheEnrolmentIsPermanent() {
        ClientIdentity identity = samples.createIdentity();
        state.executeRegistration(EntryKind.REVOCATION, identity);

        assertThat(state.executeRegistration(EntryKind.ENROLMENT, identity)).isEqualTo(EnvelopeOutcome.REVOKED);
        assertThat(state.entries).extracting(Entry::kind).containsExactly(EntryKind.REVOCATION);
    }

    @Test
    void readerCannotSubmit() {
        ClientIdentity reader = new ClientIdentity(ClientRole.READER, 0, TestLedgerState.GATEWAY.publicKey());
        state.executeRegistration(EntryKind.ENROLMENT, reader);

        assertThat(executeInstruction(reader, 0)).isEqualTo(EnvelopeOutcome.NOT_ENROLLED);
    }

    @Test
    void onlyItsOwnMemberRegistersAClient() {
        ClientIdentity ofUnknownMember = new ClientIdentity(ClientRole.GATEWAY, 4, TestLedgerState.GATEWAY.publicKey());

        assertThat(state.executeEnvelope(
                        TestLedgerState.signRegistration(EntryKind.REVOCATION, TestLedgerState.GATEWAY, 1)))
                .isEqualTo(EnvelopeOutcome.BAD_SIGNATURE);
        assertThat(state.executeEnvelope(TestLedgerState.signRegistration(EntryKind.ENROLMENT, ofUnknownMember, 0)))
                .isEqualTo(EnvelopeOutcome.BAD_SIGNATURE);
        assertThat(state.entries).isEmpty();
    }

    @Test
    void capCountsRevokedIdsPerMemberAndRoleAndNeverBlocksARevocation() {
        state.executeRegistration(EntryKind.REVOCATION, createIdentity(ClientRole.GATEWAY, 0));

        assertThat(state.executeRegistration(EntryKind.ENROLMENT, createIdentity(ClientRole.GATEWAY, 0)))
                .isEqualTo(EnvelopeOutcome.REGISTRY_FULL);
        assertThat(state.executeRegistration(EntryKind.REVOCATION, createIdentity(ClientRole.GATEWAY, 0)))
                .isEqualTo(EnvelopeOutcome.REGISTRY_FULL);
        assertThat(state.executeRegistration(EntryKind.ENROLMENT, createIdentity(ClientRole.READER, 0)))
                .isEqualTo(EnvelopeOutcome.FINAL);
        assertThat(state.executeRegistration(EntryKind.ENROLMENT, createIdentity(ClientRole.GATEWAY, 1)))
                .isEqualTo(EnvelopeOutcome.FINAL);
        state.executeRegistration(EntryKind.REVOCATION, TestLedgerState.GATEWAY);
        assertThat(state.getGateway().isRevoked()).isTrue();
    }

    @Test
    void certifiedEntryOutOfOrderStopsTheValidator() {
        state.executeInstructions(0, 2);

        assertThatThrownBy(() -> new TestLedgerState().ledger.applyEntries(state.entries.get(1)))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("position=1");
    }

    private ClientIdentity createIdentity(ClientRole role, int memberIndex) {
        return new ClientIdentity(role, memberIndex, samples.createIdentity().publicKey());
    }

    private EnvelopeOutcome executeInstruction(ClientIdentity identity, long sequence) {
        return state.executeEnvelope(Envelope.sign(
                TestLedgerState.CLUSTER.getSigningContext(),
                SampleValues.GATEWAY_KEY,
                EntryKind.INSTRUCTION,
                /* isOrdered= */ false,
                identity.computeId(),
                sequence,
                List.of(Bytes.EMPTY)));
    }
}
