package org.nauset.simulator.adversary;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.staging.StagedPayloads;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;

/** Puts one full payload into every unit, and stages it for only some of them. Half of the peers get the others as headers too. */
final class ReusePayloadsBehavior implements ByzantineBehavior {
    private static final int USES_PER_STAGING = 4;

    private final AdversaryContext context;
    private final ByzantineBehavior flood;
    private @Nullable PayloadKey newestKey;
    private long contentCount;

    ReusePayloadsBehavior(AdversaryContext context, ByzantineBehavior flood) {
        this.context = context;
        this.flood = flood;
    }

    @Override
    public List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        contentCount++;
        return flood.rewriteEnvelopes(List.of());
    }

    /** The first content is the flood's enrolment, and the second its first full payload. */
    @Override
    public boolean stagesPayloads(boolean isStaging) {
        boolean isStaged = contentCount == 0 || contentCount % USES_PER_STAGING == 1;
        if (!isStaged) {
            context.countLie("reused_payloads");
        }
        return isStaged;
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if (message instanceof StagedPayload staged
                && staged.creator() == context.ownIndex()
                && (newestKey == null || staged.round() > newestKey.round())) {
            newestKey = new PayloadKey(staged.creator(), staged.round(), UnitPayload.computeDigest(staged.payload()));
        }
        Unit unit = context.findOwnUnit(message);
        boolean sendsHeader = unit != null
                && newestKey != null
                && peer % 2 == 0
                && !context.isColluder(peer)
                && PayloadKey.haveEqualPrefixes(StagedPayloads.computeStagedDigest(unit), newestKey.digestPrefix());
        sender.sendMessage(
                peer,
                sendsHeader
                        ? new StagedUnit(List.of(), Objects.requireNonNull(unit), Objects.requireNonNull(newestKey))
                        : message);
    }
}
