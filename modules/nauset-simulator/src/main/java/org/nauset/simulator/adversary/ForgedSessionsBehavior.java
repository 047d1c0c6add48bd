package org.nauset.simulator.adversary;

import com.google.common.collect.EvictingQueue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;

/**
 * Follows each request to open a session with an unsigned instruction of that session. When its unit is admitted, the forgery has
 * the wrong session ID, and when it is executed, the right one.
 */
final class ForgedSessionsBehavior implements ByzantineBehavior {
    /** Above the numbers that become final before the session starts, and within every sequence window. */
    private static final int SEQUENCE_OFFSET = 64;

    private static final int MAX_REQUEST_COUNT = 16;

    private final AdversaryContext context;
    private final Map<Digest, Long> highestSequences = new HashMap<>();
    /** Those in other validators' units since the last own one. */
    private final Queue<Envelope> observedRequests = EvictingQueue.create(MAX_REQUEST_COUNT);

    ForgedSessionsBehavior(AdversaryContext context) {
        this.context = context;
    }

    @Override
    public void observeBlock(CertifiedBlock block) {
        block.entries().forEach(entry -> highestSequences.merge(entry.clientId(), entry.sequence(), Math::max));
    }

    @Override
    public void observeMessage(int peer, VerifiedMessage message) {
        context.listHonestEnvelopes(message).stream()
                .filter(envelope -> envelope.getKind() == EntryKind.OPEN_SESSION)
                .forEach(observedRequests::add);
    }

    @Override
    public List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        List<Envelope> content = context.fillUnit(Stream.concat(envelopes.stream(), observedRequests.stream())
                .flatMap(envelope -> envelope.getKind() == EntryKind.OPEN_SESSION
                        ? Stream.of(envelope, forgeInstruction(envelope))
                        : Stream.of(envelope)));
        observedRequests.clear();
        return content;
    }

    private Envelope forgeInstruction(Envelope request) {
        return Envelope.createUnsigned(
                new EnvelopeHeader(
                        request.getFormat(),
                        EntryKind.INSTRUCTION,
                        /* isOrdered= */ false,
                        request.getClientId(),
                        request.decodeOpenedSessionId()),
                highestSequences.getOrDefault(request.getClientId(), 0L) + SEQUENCE_OFFSET,
                List.of(Bytes.EMPTY),
                List.of(Attributes.NONE.withRequestDigest(
                        context.createRandomDigest().toBytes())));
    }
}
