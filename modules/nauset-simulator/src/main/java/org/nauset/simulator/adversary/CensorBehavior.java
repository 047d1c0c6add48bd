package org.nauset.simulator.adversary;

import java.util.List;
import org.nauset.protocol.envelope.Envelope;

/** Accepts envelopes and never includes them. */
final class CensorBehavior implements ByzantineBehavior {
    @Override
    public List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        return List.of();
    }
}
