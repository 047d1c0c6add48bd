package org.nauset.simulator.adversary;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.nauset.consensus.message.ForwardedEnvelopes;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.envelope.Envelope;

/** Accepts envelopes, also as a proxy, and never includes them. */
record CensorBehavior(AdversaryContext context, BooleanSupplier isActive) implements ByzantineBehavior {
    @Override
    public VerifiedMessage rewriteMessage(VerifiedMessage message) {
        return message.getMessage() instanceof ForwardedEnvelopes && isActive.getAsBoolean()
                ? context.replaceMessage(message, new ForwardedEnvelopes(List.of()))
                : message;
    }

    @Override
    public List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        return List.of();
    }
}
