package org.nauset.consensus.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.envelope.SessionStart;

class SessionRulesTest {
    private static final SessionId FIRST = new SessionId(1, 11);
    private static final SessionId SECOND = new SessionId(2, -22);

    private final TestLedgerState state = new TestLedgerState();
    private final ClientRegistry registry = state.ledger.getRegistry();

    @Test
    void openingASessionIsACompareAndSet() {
        Envelope first = signOpening(SessionId.NONE, FIRST);
        assertThat(state.executeEnvelope(signOpening(FIRST, SECOND))).isEqualTo(EnvelopeOutcome.WRONG_SESSION);
        assertThat(state.executeEnvelope(first)).isEqualTo(EnvelopeOutcome.FINAL);

        assertThat(Stream.of(first, signOpening(SessionId.NONE, SECOND), signOpening(new SessionId(1, 12), SECOND))
                        .map(state::executeEnvelope))
                .containsOnly(EnvelopeOutcome.WRONG_SESSION);
        assertThat(state.getGateway().getSessionId()).isEqualTo(FIRST);
        assertThat(state.getGateway().getNextOrdinal()).isEqualTo(1);
        assertThat(state.getGateway().isSequenceFinal(0)).isFalse();
    }

    @Test
    void onlyTheCurrentSessionAndClientsWithoutOneAddEntries() {
        state.executeEnvelope(signOpening(SessionId.NONE, FIRST));
        state.executeEnvelope(signOpening(FIRST, SECOND));

        for (TestLedgerState replica : state.createReplicas()) {
            for (EntryKind kind : List.of(EntryKind.INSTRUCTION, EntryKind.CANCELLATION)) {
                assertThat(Stream.of(FIRST, new SessionId(2, 0), new SessionId(3, SECOND.nonce()))
                                .map(sessionId -> replica.executeEnvelope(signPayload(kind, sessionId, 0))))
                        .containsOnly(EnvelopeOutcome.WRONG_SESSION);
            }
            assertThat(replica.getGateway().getLowestOpenSequence()).isZero();
            replica.executeEnvelope(signInstruction(SECOND, 0));
            replica.executeEnvelope(signInstruction(SessionId.NONE, 1));
            assertThat(replica.getGateway().getLowestOpenSequence()).isEqualTo(2);
        }
    }

    @Test
    void sessionStartsAboveTheHighestFinalNumberAndFreesTheGaps() {
        state.executeInstructions(0, 1);
        state.executeInstructions(3, 1);
        state.executeInstructions(7, 2);
        state.executeEnvelope(signOpening(SessionId.NONE, FIRST));
        assertThat(state.entries.getLast().attributes().getSessionStart()).isEqualTo(new SessionStart(FIRST, 9, 0));

        for (TestLedgerState replica : state.createReplicas()) {
            replica.entries.clear();
            replica.executeEnvelope(signInstruction(SessionId.NONE, 1));
            replica.executeEnvelope(signInstruction(FIRST, 2));
            replica.executeEnvelope(signInstruction(FIRST, 3));
            replica.executeEnvelope(signInstruction(FIRST, 9));
            assertThat(replica.entries).extracting(Entry::sequence).containsExactly(9L);
            assertThat(replica.getGateway().getGapCount()).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "INSTRUCTION, true, 0, 1",
        "CANCELLATION, true, 0, 1",
        "INSTRUCTION, true, 2000, 1",
        "INSTRUCTION, false, 0, 0"
    })
    void usedSessionIsTheNewestOneWithASequenceNumber(
            EntryKind kind, boolean hasSession, long blockMillis, long expectedUsedSession) {
        state.ledger.startBlock(blockMillis);
        state.executeEnvelope(signOpening(SessionId.NONE, FIRST));
        Envelope envelope = signPayload(kind, hasSession ? FIRST : SessionId.NONE, 0);
        state.executeEnvelope(envelope);
        assertThat(state.entries.getLast().isExpiry()).isEqualTo(blockMillis > 0);
        assertThat(state.entries.getLast().attributes())
                .isEqualTo(Attributes.NONE.withRequestDigest(
                        envelope.getAttributes(0).getRequestDigest()));
        state.executeEnvelope(signOpening(FIRST, SECOND));

        SessionId third = SECOND.createSuccessor(33);
        for (TestLedgerState replica : state.createReplicas()) {
            replica.executeEnvelope(signOpening(SECOND, third));
            assertThat(replica.entries.getLast().attributes().getSessionStart())
                    .isEqualTo(new SessionStart(third, 1, expectedUsedSession));
        }
    }

    /** An obsolete envelope's signature is never checked. */
    @Test
    void onlyALowerSessionNumberMakesAnEnvelopeObsolete() {
        state.executeInstructions(0, 1);
        assertThat(registry.isObsolete(signOpening(SessionId.NONE, FIRST))).isFalse();
        state.executeEnvelope(signOpening(SessionId.NONE, FIRST));
        assertThat(registry.isObsolete(signOpening(SessionId.NONE, FIRST))).isTrue();
        List<Envelope> ofFirst = List.of(signInstruction(FIRST, 5), signOpening(FIRST, SECOND));
        List<Envelope> others =
                List.of(signInstruction(SECOND, 5), signOpening(SECOND, FIRST), signInstruction(SessionId.NONE, 5));
        assertThat(ofFirst).noneMatch(registry::isObsolete);
        assertThat(others).noneMatch(registry::isObsolete);

        state.executeEnvelope(signOpening(FIRST, SECOND));

        assertThat(ofFirst).allMatch(registry::isObsolete);
        assertThat(others).noneMatch(registry::isObsolete);
    }

    @Test
    void openingNeedsASignatureAndAGatewayThatIsNotRevoked() {
        assertThat(state.executeEnvelope(Envelope.createOpenSession(SampleValues.GATEWAY_ID, SessionId.NONE, 1)))
                .isEqualTo(EnvelopeOutcome.BAD_SIGNATURE);
        assertThat(state.executeEnvelope(Envelope.createOpenSession(Digest.ZERO, SessionId.NONE, 1)))
                .isEqualTo(EnvelopeOutcome.NOT_ENROLLED);
        state.executeRegistration(EntryKind.REVOCATION, TestLedgerState.GATEWAY);
        assertThat(state.executeEnvelope(signOpening(SessionId.NONE, FIRST))).isEqualTo(EnvelopeOutcome.REVOKED);
        assertThat(state.entries).extracting(Entry::kind).containsExactly(EntryKind.REVOCATION);
    }

    private static Envelope signOpening(SessionId currentId, SessionId nextId) {
        return TestLedgerState.signAsGateway(
                Envelope.createOpenSession(SampleValues.GATEWAY_ID, currentId, nextId.nonce()));
    }

    private static Envelope signInstruction(SessionId sessionId, long sequence) {
        return signPayload(EntryKind.INSTRUCTION, sessionId, sequence);
    }

    /** An instruction has the deadline 1000. */
    private static Envelope signPayload(EntryKind kind, SessionId sessionId, long sequence) {
        Attributes attributes = Attributes.NONE
                .withRequestDigest(new SampleValues(sequence).createBytes(sessionId.isNone() ? 16 : 32))
                .withDeadlineMillis(kind == EntryKind.INSTRUCTION ? 1000 : Envelope.NO_DEADLINE);
        EnvelopeHeader header =
                new EnvelopeHeader(WireFormat.V4, kind, /* isOrdered= */ false, SampleValues.GATEWAY_ID, sessionId);
        return TestLedgerState.signAsGateway(
                Envelope.createUnsigned(header, sequence, List.of(Bytes.EMPTY), List.of(attributes)));
    }
}
