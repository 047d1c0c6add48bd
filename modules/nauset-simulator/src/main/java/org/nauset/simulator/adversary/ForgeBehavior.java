package org.nauset.simulator.adversary;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.nauset.consensus.message.Attestation;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.UnitReference;

/** Includes replayed, altered, unsigned and malformed envelopes, and attests to every unit without checking it. */
final class ForgeBehavior implements ByzantineBehavior {
    private static final int SOURCE_ENVELOPE_COUNT = 4;

    private final AdversaryContext context;
    private final EnvelopePool pool;
    private final List<UnitReference> colluderUnits = new ArrayList<>();

    ForgeBehavior(AdversaryContext context) {
        this.context = context;
        pool = new EnvelopePool(context);
    }

    @Override
    public void observeMessage(int peer, VerifiedMessage message) {
        pool.observeMessage(message);
        SignedHeader header = PeerMessages.findUnitHeader(message.getMessage());
        if (header != null && context.isColluder(peer) && colluderUnits.size() < Attestation.MAX_UNIT_COUNT) {
            colluderUnits.add(header.getReference());
        }
    }

    @Override
    public List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        context.ports().network().broadcast(new Attestation(List.copyOf(colluderUnits)));
        colluderUnits.clear();
        Stream<Envelope> forgeries = Stream.concat(envelopes.stream(), pool.streamEnvelopes())
                .limit(SOURCE_ENVELOPE_COUNT)
                .flatMap(this::forgeEnvelopes);
        return context.fillUnit(Stream.concat(forgeries, envelopes.stream()));
    }

    /** The forgeries come before the original, so accepting one would use up its sequence number. */
    private Stream<Envelope> forgeEnvelopes(Envelope original) {
        if (original.getKind() != EntryKind.INSTRUCTION) {
            return Stream.of(original);
        }
        byte[] altered = original.getEncoded().toByteArray();
        // The last byte of the last payload, or of the signature if that payload is empty.
        altered[altered.length - 1 - (original.getPayloads().getLast().isEmpty() ? 0 : Envelope.SIGNATURE_BYTES)] ^= 1;
        byte[] malformed = original.getEncoded().toByteArray();
        Envelope malformedEnvelope = Envelope.decode(Bytes.wrap(malformed));
        // An Envelope is always well formed, so its first byte is corrupted after decoding.
        malformed[0] = (byte) 0xFF;
        return Stream.of(
                Envelope.decode(Bytes.wrap(altered)),
                signWithValidatorKey(
                        EntryKind.CANCELLATION, original.getClientId(), original.getFirstSequence() + 1, Bytes.EMPTY),
                signWithValidatorKey(
                        EntryKind.INSTRUCTION,
                        context.createRandomDigest(),
                        0,
                        original.getPayloads().getFirst()),
                malformedEnvelope,
                original);
    }

    private Envelope signWithValidatorKey(EntryKind kind, Digest clientId, long sequence, Bytes payload) {
        SigningKey key = Objects.requireNonNull(context.colluderKeys().get(context.ownIndex()));
        return Envelope.createUnsigned(
                        new EnvelopeHeader(context.getFormat(), kind, /* isOrdered= */ false, clientId),
                        sequence,
                        List.of(payload),
                        List.of())
                .copyWithSignature(context.cluster().getSigningContext(), key);
    }
}
