package org.nauset.consensus.fork;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.FetchReply;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.protocol.unit.UnitReference;

/** Sends each peer, in one write, what it needs to admit the own units after a fork: proofs, parent lists and variants. */
public final class ForkAnnouncer {
    /** A fork stops the rounds, so peers lack only units that are at most this far below the newest own one. */
    public static final int RECENT_ROUND_COUNT = 2;

    /** Simultaneous forks are proven within a few such intervals. The first announcement leaves at once. */
    private static final long INTERVAL_MILLIS = 40;

    private final CoreContext context;
    private final UnitGraph graph;
    private final ForkRegistry forks;
    private final VariantQuota quota;
    private final Consumer<List<UnitReference>> variantPusher;
    private long nextMillis = Long.MIN_VALUE;

    ForkAnnouncer(
            CoreContext context,
            UnitGraph graph,
            ForkRegistry forks,
            VariantQuota quota,
            Consumer<List<UnitReference>> variantPusher) {
        this.context = context;
        this.graph = graph;
        this.forks = forks;
        this.quota = quota;
        this.variantPusher = variantPusher;
    }

    /** Returns when to call it again. */
    public long announceForksIfDue() {
        if (forks.hasUnsentProof() && context.getNowMillis() >= nextMillis) {
            announceForks();
        }
        return forks.hasUnsentProof() ? nextMillis : Long.MAX_VALUE;
    }

    /** Covers an own unit that becomes durable after the muting, or that links a muted creator because a quorum needs it. */
    public void handleAdmittedUnit(AdmittedUnit unit) {
        if (unit.getReference().creator() == context.getOwnIndex() && forks.linksForker(unit.getHeader())) {
            broadcastParentList(unit);
        }
    }

    void announceForks() {
        nextMillis = context.getNowMillis() + INTERVAL_MILLIS;
        BitSet forkers = new BitSet();
        for (ForkProof proof : forks.takeUnsentProofs()) {
            forkers.set(proof.getForker());
            context.outbox().broadcast(new ForkProofMessage(proof));
        }
        List<UnitReference> variants = new ArrayList<>();
        long newestRound = graph.getNewestRound(context.getOwnIndex());
        for (long round = newestRound - RECENT_ROUND_COUNT; round <= newestRound; round++) {
            AdmittedUnit child = graph.findFirstUnit(round + 1, context.getOwnIndex());
            if (child != null && child.getHeader().strongParentCreators().intersects(forkers)) {
                broadcastParentList(child);
            }
            // Without a quota, the variants follow their certificate.
            for (int forker : forkers.stream().filter(quota::isOpen).toArray()) {
                AdmittedUnit variant = graph.findFirstUnit(round, forker);
                if (variant != null) {
                    variants.add(variant.getReference());
                }
            }
        }
        variantPusher.accept(variants);
    }

    /** A peer with another variant cannot match the control hash. The list also exposes forks that nobody has proven yet. */
    private void broadcastParentList(AdmittedUnit ownUnit) {
        context.outbox().broadcast(new FetchReply(ownUnit.getReference(), ownUnit.getStrongParentDigests()));
    }
}
