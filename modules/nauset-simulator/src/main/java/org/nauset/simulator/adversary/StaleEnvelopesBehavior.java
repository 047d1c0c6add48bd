package org.nauset.simulator.adversary;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.envelope.SessionStart;

/** Withholds each accepted envelope until its session has been replaced or its format has changed, and includes it then. */
final class StaleEnvelopesBehavior implements ByzantineBehavior {
    static final int MAX_WITHHELD_COUNT = 1024;

    private final AdversaryContext context;
    private final Queue<Envelope> withheldEnvelopes;
    private final Map<Digest, SessionId> sessionIds = new HashMap<>();

    /** @param withheldEnvelopes outlasts the epoch */
    StaleEnvelopesBehavior(AdversaryContext context, Queue<Envelope> withheldEnvelopes) {
        this.context = context;
        this.withheldEnvelopes = withheldEnvelopes;
    }

    @Override
    public void observeBlock(CertifiedBlock block) {
        for (Entry entry : block.entries()) {
            SessionStart start = entry.attributes().getSessionStart();
            if (start != null) {
                sessionIds.put(entry.clientId(), start.sessionId());
            }
        }
    }

    @Override
    public List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        withheldEnvelopes.addAll(envelopes);
        List<Envelope> content = context.fillUnit(withheldEnvelopes.stream().filter(this::isStale));
        withheldEnvelopes.removeAll(Set.copyOf(content));
        return content;
    }

    private boolean isStale(Envelope envelope) {
        return envelope.getFormat() != context.getFormat()
                || envelope.isSupersededBy(sessionIds.getOrDefault(envelope.getClientId(), SessionId.NONE));
    }
}
