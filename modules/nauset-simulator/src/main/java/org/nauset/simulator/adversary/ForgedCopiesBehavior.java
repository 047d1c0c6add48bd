package org.nauset.simulator.adversary;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;

/**
 * Makes honest validators take gateways' envelopes for duplicates. Each accepted envelope is included only with a wrong
 * signature, and unsigned envelopes claim the next sequence numbers of the gateways in recent honest units.
 */
final class ForgedCopiesBehavior implements ByzantineBehavior {
    /** The claim covers this many of the gateway's next envelopes. */
    private static final int CLAIMED_ENVELOPE_COUNT = 4;

    private static final int MAX_CLAIM_COUNT = 512;

    private final AdversaryContext context;
    private final EnvelopePool pool;

    ForgedCopiesBehavior(AdversaryContext context) {
        this.context = context;
        pool = new EnvelopePool(context);
    }

    @Override
    public void observeMessage(int peer, VerifiedMessage message) {
        pool.observeMessage(message);
    }

    @Override
    public List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        Map<Digest, Envelope> claims = new LinkedHashMap<>();
        pool.streamEnvelopes()
                .limit(MAX_CLAIM_COUNT)
                .forEach(recent -> claims.computeIfAbsent(
                        recent.getClientId(),
                        clientId -> context.createUnsignedEnvelope(
                                clientId,
                                recent.getEndSequence(),
                                CLAIMED_ENVELOPE_COUNT * recent.getPayloads().size())));
        return context.fillUnit(Stream.concat(
                envelopes.stream().map(ForgedCopiesBehavior::corruptSignature), claims.values().stream()));
    }

    private static Envelope corruptSignature(Envelope original) {
        byte[] encoded = original.getEncoded().toByteArray();
        encoded[encoded.length - Envelope.SIGNATURE_BYTES] ^= 1;
        return Envelope.decode(Bytes.wrap(encoded));
    }
}
