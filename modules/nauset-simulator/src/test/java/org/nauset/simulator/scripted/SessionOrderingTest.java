package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.CheckedSession;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.envelope.SessionStart;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** Sessions and the change of the envelope format, in a cluster whose validator 3 may lie. */
class SessionOrderingTest {
    private static final int LIAR = 3;
    private static final SessionId FIRST = new SessionId(1, 11);
    private static final SessionId SECOND = new SessionId(2, 22);

    private final List<Bytes> liarPayloads = new ArrayList<>();
    private ScriptedCluster cluster;

    @Test
    void forgeryForTheNextSessionIsCheckedAndAddsNoEntry() {
        startCluster(FaultAction.FORGED_SESSIONS, ProtocolRules.NEWEST_VERSION);
        cluster.submitEnvelope(LIAR, signOpening(SessionId.NONE, FIRST));
        // Honest validators link no unit in which they have found a forgery.
        assertThat(readEntries()).isEmpty();
        openSession(SessionId.NONE, FIRST);

        assertThat(readEntries()).extracting(Entry::kind).containsExactly(EntryKind.OPEN_SESSION);
        assertLiarHasIncluded(FIRST.encode());
    }

    @Test
    void withheldInstructionOfAnEndedSessionAddsNoEntry() {
        startCluster(FaultAction.STALE_ENVELOPES, ProtocolRules.NEWEST_VERSION);
        openSession(SessionId.NONE, FIRST);
        Envelope withheld = signInstruction(WireFormat.V4, FIRST, 0);
        cluster.submitEnvelope(LIAR, withheld);
        openSession(FIRST, SECOND);

        assertThat(readEntries())
                .extracting(Entry::kind)
                .containsExactly(EntryKind.OPEN_SESSION, EntryKind.OPEN_SESSION);
        assertLiarHasIncluded(withheld.getEncoded());
    }

    @Test
    void activationInvalidatesWithheldAndQueuedEnvelopes() {
        startCluster(FaultAction.STALE_ENVELOPES, ProtocolRules.TAG_VERSION);
        Envelope withheld = signInstruction(WireFormat.V1, SessionId.NONE, 0);
        cluster.submitEnvelope(LIAR, withheld);
        ScriptedChanges changes = new ScriptedChanges(cluster);
        changes.consortium.submitRecord(changes.consortium.approveProposal(
                Proposal.createActivation(changes.chain.getCommittee(), 0, ProtocolRules.SESSION_VERSION)));
        AtomicInteger submittedCount = new AtomicInteger();
        cluster.waitUntil("the activation", () -> {
            boolean isActive = changes.chain.getCommittee().epoch() == 1;
            if (!isActive) {
                cluster.submitEnvelope(
                        0, signInstruction(WireFormat.V1, SessionId.NONE, submittedCount.incrementAndGet()));
            }
            return isActive;
        });

        List<Entry> entries = readEntries();
        assertLiarHasIncluded(withheld.getEncoded());
        assertThat(entries).extracting(Entry::sequence).isNotEmpty().doesNotContain(0L);
        assertThat(cluster.getEventCount("outcome_malformed"))
                .isPositive()
                .isEqualTo(submittedCount.get() - entries.size());
        cluster.submitEnvelope(0, signInstruction(WireFormat.V4, SessionId.NONE, 0));
        assertThat(readEntries().getLast().sequence()).isZero();
    }

    @Test
    void ancestorsEnvelopeOfAnotherSessionIsNoCopy() {
        cluster = new ScriptedCluster(script -> script.byzantineIndexes = List.of(LIAR));
        openSession(SessionId.NONE, FIRST);
        openSession(FIRST, SECOND);
        long round = cluster.pauseRounds();
        ByzantinePeer liar = cluster.getByzantinePeer(LIAR);
        liar.network.broadcast(
                liar.signUnit(round, UnitPayload.encode(List.of(signInstruction(WireFormat.V4, FIRST, 0)))));
        cluster.runFor(100);
        cluster.submitEnvelope(0, signInstruction(WireFormat.V4, SECOND, 0));
        cluster.resumeRounds();

        assertThat(cluster.waitForIdenticalBlocks(20).stream()
                        .filter(block -> !block.entries().isEmpty())
                        .toList()
                        .getLast()
                        .getHeight())
                .isBetween(round + 1, round + 2);
    }

    @Test
    void sessionAndItsEntriesSurviveARestartAndAWipe() {
        cluster = new ScriptedCluster(script -> script.snapshotInterval = 10);
        openSession(SessionId.NONE, FIRST);
        cluster.submitEnvelope(0, signInstruction(WireFormat.V4, FIRST, 5, 9));
        cluster.submitEnvelope(0, signInstruction(WireFormat.V4, FIRST, 6, 1));
        cluster.waitForIdenticalBlocks(150);
        cluster.restartAllValidators();
        cluster.waitForIdenticalBlocks(5);
        cluster.replaceDisk(0);
        cluster.waitForIdenticalBlocks(5);
        openSession(FIRST, SECOND);

        List<Entry> entries = readEntries();
        assertThat(cluster.getEventCount("snapshot_installs")).isPositive();
        assertThat(entries)
                .extracting(Entry::kind)
                .containsExactly(
                        EntryKind.OPEN_SESSION, EntryKind.UNDELIVERABLE, EntryKind.INSTRUCTION, EntryKind.OPEN_SESSION);
        assertThat(entries.getLast().attributes().getSessionStart()).isEqualTo(new SessionStart(SECOND, 7, 1));
        BlockArchive archive = cluster.getProcess(1).getArchive();
        assertThat(LongStream.of(0, 5)
                        .map(sequence -> archive.findPositionBySequence(
                                cluster.getGateway().computeId(), sequence)))
                .containsExactly(BlockArchive.NOT_FOUND, 1L);
    }

    /** Every replica reads the stale entries back from its log, and one has continued from a snapshot. */
    @Test
    void checkedSessionRejectsARepeatedKeyAfterARestartAndAWipe() {
        cluster = new ScriptedCluster(script -> script.snapshotInterval = 10);
        SessionId sessionId = new SessionId(1, CheckedSession.createNonce(11));
        openSession(SessionId.NONE, sessionId);
        Attributes attributes =
                Attributes.NONE.withRequestDigest(CheckedSession.addReadOrdinal(Digest.ZERO.toBytes(), 1));
        BiFunction<EntryKind, Integer, Envelope> signer = (kind, count) -> signEnvelope(Envelope.createUnsigned(
                new EnvelopeHeader(
                        WireFormat.V4,
                        kind,
                        /* isOrdered= */ false,
                        cluster.getGateway().computeId(),
                        sessionId),
                0,
                Collections.nCopies(count, Bytes.EMPTY),
                Collections.nCopies(count, attributes)));
        cluster.submitEnvelope(0, signer.apply(EntryKind.INSTRUCTION, 1));
        cluster.waitForIdenticalBlocks(150);
        cluster.restartAllValidators();
        cluster.waitForIdenticalBlocks(5);
        cluster.replaceDisk(0);
        cluster.waitForIdenticalBlocks(5);

        cluster.submitEnvelope(0, signer.apply(EntryKind.INSTRUCTION, 3));
        cluster.waitForIdenticalBlocks(20);
        cluster.submitEnvelope(0, signer.apply(EntryKind.CANCELLATION, 5));
        cluster.waitForIdenticalBlocks(20);
        cluster.restartAllValidators();

        assertThat(readEntries()).extracting(Entry::isStale).containsExactly(false, false, true, true, true, true);
        assertThat(cluster.getEventCount("snapshot_installs")).isPositive();
    }

    private void startCluster(FaultAction action, int protocolVersion) {
        cluster = new ScriptedCluster(script -> {
            script.protocolVersion = protocolVersion;
            script.lies = List.of(Fault.createLie(0, Fault.NO_END_SECONDS, action, List.of(LIAR), 2));
        });
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage message
                    && message.unit().getHeader().creator() == LIAR) {
                liarPayloads.add(message.unit().payload());
            }
        });
    }

    private void assertLiarHasIncluded(Bytes content) {
        assertThat(liarPayloads).anyMatch(payload -> payload.toHex().contains(content.toHex()));
    }

    private List<Entry> readEntries() {
        return ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(20));
    }

    private void openSession(SessionId currentId, SessionId nextId) {
        cluster.submitEnvelope(0, signOpening(currentId, nextId));
        cluster.waitForIdenticalBlocks(10);
    }

    private Envelope signOpening(SessionId currentId, SessionId nextId) {
        return signEnvelope(Envelope.createOpenSession(cluster.getGateway().computeId(), currentId, nextId.nonce()));
    }

    private Envelope signInstruction(WireFormat format, SessionId sessionId, long sequence, Integer... recipients) {
        EnvelopeHeader header = new EnvelopeHeader(
                format,
                EntryKind.INSTRUCTION,
                /* isOrdered= */ false,
                cluster.getGateway().computeId(),
                sessionId);
        Attributes attributes = Attributes.NONE
                .withRequestDigest(sessionId.isNone() ? Bytes.EMPTY : Digest.ZERO.toBytes())
                .withRecipients(List.of(recipients));
        return signEnvelope(Envelope.createUnsigned(header, sequence, List.of(Bytes.EMPTY), List.of(attributes)));
    }

    private Envelope signEnvelope(Envelope unsigned) {
        return cluster.recordSigned(
                cluster.getGateway(),
                unsigned.copyWithSignature(
                        cluster.getSigningContext(), cluster.keys.gatewayKeys().getFirst()));
    }
}
