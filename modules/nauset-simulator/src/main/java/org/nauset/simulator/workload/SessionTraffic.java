package org.nauset.simulator.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.CheckedSession;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.check.ClientModel;
import org.nauset.simulator.check.LedgerChecker;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;

/**
 * Uncoordinated processes with one gateway key, which exercise the ledger's rules and keep none of a durable gateway's. They race
 * to open sessions, sign for a session before it exists and after it has ended, leave gaps, and draw every attribute at random.
 */
final class SessionTraffic {
    /** Below the smallest sequence window, so that every envelope can become final. */
    private static final int MAX_OPEN_SEQUENCE_COUNT = 128;

    private static final long MAX_DELAY_MICROS = 3 * EventScheduler.MICROS_PER_SECOND;

    private static final int KEY_COUNT = 16;
    private static final int KEY_START_INDEX = 4;
    private static final int KEY_END_INDEX = 12;
    private static final List<Integer> READ_ORDINAL_OFFSETS = List.of(0, 0, 0, 0, 1, 1, -1, -3, 8);

    private final SimulationContext context;
    private final SeededRandom random;
    private final LedgerChecker ledger;
    private final Digest clientId;
    private final ClientModel model;
    private final UnaryOperator<Envelope> signer;
    private final DirectSender sender;

    /** The session that the newest request opens if it succeeds. */
    private SessionId requestedSession = SessionId.NONE;

    private long nextSequence;
    private @Nullable Envelope previousEnvelope;

    SessionTraffic(
            SimulationContext context,
            LedgerChecker ledger,
            ClientIdentity identity,
            UnaryOperator<Envelope> signer,
            DirectSender sender) {
        this.context = context;
        this.ledger = ledger;
        this.signer = signer;
        this.sender = sender;
        random = context.random();
        clientId = identity.computeId();
        model = ledger.registerClient(identity);
    }

    void submitEnvelopes() {
        ProtocolRules rules = ledger.getChanges().getCommittee().getRules();
        if (nextSequence - model.getLowestOpenSequence() > MAX_OPEN_SEQUENCE_COUNT) {
            nextSequence = model.getLowestOpenSequence();
        }
        if (rules.hasSessions() && random.drawBoolean(0.15)) {
            long nonce = random.nextLong();
            Envelope request = Envelope.createOpenSession(
                    clientId, model.getSessionId(), nonce < 0 ? CheckedSession.createNonce(nonce) : nonce);
            requestedSession = request.decodeOpenedSessionId();
            nextSequence = model.getLowestOpenSequence();
            sender.submitEnvelope(signer.apply(request));
        }
        Envelope envelope = signer.apply(createEnvelope(rules));
        previousEnvelope = envelope;
        nextSequence = envelope.getEndSequence() + random.drawOneOf(0, 0, 0, 0, 0, 1, 3);
        if (random.drawBoolean(0.15)) {
            context.scheduler()
                    .scheduleAfter(random.nextLong(MAX_DELAY_MICROS), () -> sender.sendOnce(List.of(envelope)));
        } else {
            sender.submitEnvelope(envelope);
        }
    }

    private Envelope createEnvelope(ProtocolRules rules) {
        EnvelopeHeader header = new EnvelopeHeader(
                WireFormat.forRules(rules),
                random.drawBoolean(0.1) ? EntryKind.CANCELLATION : EntryKind.INSTRUCTION,
                /* isOrdered= */ false,
                clientId,
                random.drawElement(List.of(
                        requestedSession,
                        requestedSession,
                        model.getSessionId(),
                        model.getSessionId(),
                        SessionId.NONE)));
        List<Bytes> payloads = new ArrayList<>();
        List<Attributes> attributes = new ArrayList<>();
        for (int count = random.drawOneOf(1, 1, 2, 4); count > 0; count--) {
            payloads.add(random.drawBytes(header.kind() == EntryKind.INSTRUCTION ? random.nextInt(9) : 0));
            attributes.add(rules.hasAttributes() ? drawAttributes(header) : Attributes.NONE);
        }
        long firstSequence = Math.max(nextSequence, model.getLowestOpenSequence());
        return previousEnvelope != null
                        && previousEnvelope.getHeader().equals(header)
                        && previousEnvelope.getEndSequence() == firstSequence
                ? previousEnvelope.createUnsignedContinuation(payloads, attributes)
                : Envelope.createUnsigned(header, firstSequence, payloads, attributes);
    }

    private Attributes drawAttributes(EnvelopeHeader header) {
        Attributes attributes = Attributes.NONE.withRequestDigest(drawRequestDigest(header.sessionId()));
        if (header.kind() != EntryKind.INSTRUCTION) {
            return attributes;
        }
        if (random.drawBoolean(0.2)) {
            attributes = attributes.withDeadlineMillis(WorkloadClient.drawDeadlineMillis(context));
        }
        List<Integer> recipients = Stream.generate(this::drawRecipient)
                .limit(random.drawOneOf(0, 1, 1, 1, 2, Attributes.MAX_RECIPIENT_COUNT))
                .toList();
        int directoryVersion =
                Math.max(0, ledger.getInboxes().getDirectoryVersion() + random.drawOneOf(0, 0, 0, 1, -1, -2, -4));
        return attributes
                .withRecipients(recipients)
                .withDirectoryVersion(
                        recipients.isEmpty() || random.nextBoolean() ? Attributes.NOT_SEALED : directoryVersion);
    }

    /** A checked session repeats a few keys. Its read ordinals are current, outdated, or ahead of the order. */
    private Bytes drawRequestDigest(SessionId sessionId) {
        Bytes digest = random.drawBytes(
                sessionId.isNone()
                        ? random.drawOneOf(0, Attributes.PLAIN_REQUEST_DIGEST_BYTES)
                        : Attributes.SESSION_REQUEST_DIGEST_BYTES);
        if (!CheckedSession.isRequestedBy(sessionId)) {
            return digest;
        }
        byte[] bytes = digest.toByteArray();
        Arrays.fill(bytes, KEY_START_INDEX, KEY_END_INDEX, (byte) (1 + Math.floorMod(bytes[0], KEY_COUNT)));
        int offset = READ_ORDINAL_OFFSETS.get(Math.floorMod(bytes[1], READ_ORDINAL_OFFSETS.size()));
        return CheckedSession.addReadOrdinal(Bytes.wrap(bytes), model.getNextOrdinal() + offset);
    }

    /** Sometimes a member that has been removed, or has yet to be added. */
    private int drawRecipient() {
        Committee committee = ledger.getChanges().getCommittee();
        return random.drawBoolean(0.1)
                ? random.nextInt(committee.nextMemberIndex() + 1)
                : KeyPublisher.drawMember(committee, random);
    }
}
