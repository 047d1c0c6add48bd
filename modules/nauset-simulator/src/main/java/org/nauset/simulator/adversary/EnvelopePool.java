package org.nauset.simulator.adversary;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.Stream;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.envelope.Envelope;

/** Recent validly signed envelopes from honest units, as material for replays and forgeries. */
final class EnvelopePool {
    private static final int MAX_ENVELOPE_COUNT = 8192;

    private final AdversaryContext context;
    private final Deque<Envelope> envelopes = new ArrayDeque<>();

    EnvelopePool(AdversaryContext context) {
        this.context = context;
    }

    void observeMessage(VerifiedMessage message) {
        context.listHonestEnvelopes(message).forEach(envelopes::addFirst);
        while (envelopes.size() > MAX_ENVELOPE_COUNT) {
            envelopes.removeLast();
        }
    }

    /** Newest first. */
    Stream<Envelope> streamEnvelopes() {
        return envelopes.stream();
    }
}
