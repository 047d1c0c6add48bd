package org.nauset.consensus.staging;

import java.util.List;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.context.ServingBudget;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.encoding.Digest;

/** Sends staged payloads on request, and units without the payloads that their recipients have. */
final class PayloadServer {
    private static final long PEER_BYTES_PER_MILLISECOND = 8192;
    private static final long TOTAL_BYTES_PER_MILLISECOND = 4 * PEER_BYTES_PER_MILLISECOND;
    private static final long BURST_BYTES = 1 << 20;

    /** A peer that needs a unit more often has not found its payload, and gets it whole. */
    private static final int MAX_HEADER_COUNT = 3;

    private static final int CURRENT_PEER_ROUNDS = 4;

    private final CoreContext context;
    private final UnitGraph graph;
    private final PayloadSlots slots;
    private final ServingBudget budget;

    PayloadServer(CoreContext context, UnitGraph graph, PayloadSlots slots) {
        this.context = context;
        this.graph = graph;
        this.slots = slots;
        budget = new ServingBudget(
                context.getValidatorCount(),
                context.ports().clock(),
                PEER_BYTES_PER_MILLISECOND,
                TOTAL_BYTES_PER_MILLISECOND);
    }

    void handleRequest(int peer, PayloadKey key) {
        PayloadSlot slot = slots.findSlot(key.round(), key.creator());
        if (slot != null
                && slot.payload != null
                && slot.hasPayload(key.digestPrefix())
                && !slot.servedPeers.get(peer)
                && (slot.votes.getFlags(peer, key.digestPrefix()) & PayloadVotes.HELD) == 0
                && tryChargePeer(peer, slot.payload.encoded().getLength())) {
            slot.servedPeers.set(peer);
            context.ports().network().send(peer, new StagedPayload(key.creator(), key.round(), slot.payload.encoded()));
        }
    }

    /** Returns false if peer has caused too much sending or hashing. */
    boolean tryChargePeer(int peer, int sizeBytes) {
        boolean hasBudget = budget.getDebtBytes(peer) < BURST_BYTES;
        budget.addDebt(peer, hasBudget ? sizeBytes : 0);
        return hasBudget;
    }

    PeerMessage createUnitMessage(int peer, AdmittedUnit unit, List<Digest> strongParentDigests) {
        PayloadSlot slot = slots.findSlot(unit.getHeader(), candidate -> unit.equals(candidate.unit));
        if (slot != null && slot.payload != null && expectsPayload(peer, slot)) {
            if (slot.headerCounts == null) {
                slot.headerCounts = new byte[context.getValidatorCount()];
            }
            if (slot.headerCounts[peer] < MAX_HEADER_COUNT) {
                slot.headerCounts[peer]++;
                return new StagedUnit(
                        strongParentDigests,
                        unit.getSignedHeader(),
                        slot.createKey(slot.votes.getVotedPrefix(peer)),
                        unit.getClockMillis() - unit.getHeader().timestampMillis());
            }
        }
        return new UnitMessage(strongParentDigests, graph.loadUnit(unit));
    }

    /** A peer that has confirmed a payload without holding it fetches it from any of its holders, unless it lags. */
    private boolean expectsPayload(int peer, PayloadSlot slot) {
        int flags = slot.votes.getFlags(peer, slot.votes.getVotedPrefix(peer));
        return (flags & PayloadVotes.HELD) != 0
                || (flags != 0 && graph.getNewestRound(peer) + CURRENT_PEER_ROUNDS >= graph.getQuorumRound());
    }
}
