package org.nauset.consensus.fetch;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.context.ServingBudget;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.fork.AlertSender;
import org.nauset.consensus.fork.ForkAnnouncer;
import org.nauset.consensus.message.AlertCertificate;
import org.nauset.consensus.message.FetchReply;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.RelaySubscription;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.unit.UnitReference;

/**
 * Sends other creators' units that a peer would otherwise fetch: those it has subscribed to, and the own variants of a
 * fork. The former are charged to the budget of fetch replies, so a liar obtains no more bytes by subscribing.
 */
final class UnitPusher {
    /** What the socket write of one unit costs. */
    private static final long WRITE_COST_BYTES = 16 << 10;
    /** Pushing stops at this debt, so that the peer's requests are still answered. */
    private static final long MAX_DEBT_BYTES = FetchServer.BURST_BYTES / 4;

    /**
     * The copies of one pushed variant, which take 20 ms of 1 Gbit/s. Every validator pushes, and most peers hold the variant already, so a
     * larger one is only fetched.
     */
    private static final long MAX_VARIANT_COPY_BYTES = 2_500_000;

    private final CoreContext context;
    private final UnitGraph graph;
    private final AlertSender alertSender;
    private final ServingBudget budget;
    private final UnitEncoder encoder;
    private final List<BitSet> subscribersByCreator;
    /** The peers that were sent a variant and have not requested it since. */
    private final NavigableMap<UnitReference, BitSet> recipientsByVariant = new TreeMap<>();

    UnitPusher(
            CoreContext context, UnitGraph graph, AlertSender alertSender, ServingBudget budget, UnitEncoder encoder) {
        this.encoder = encoder;
        this.alertSender = alertSender;
        this.context = context;
        this.graph = graph;
        this.budget = budget;
        subscribersByCreator =
                Stream.generate(BitSet::new).limit(context.getValidatorCount()).toList();
    }

    void handleSubscription(int peer, RelaySubscription subscription) {
        for (int creator = 0; creator < subscribersByCreator.size(); creator++) {
            subscribersByCreator
                    .get(creator)
                    .set(
                            peer,
                            creator != peer
                                    && creator != context.getOwnIndex()
                                    && subscription.creators().get(creator));
        }
    }

    void forwardUnit(AdmittedUnit unit) {
        BitSet peers = subscribersByCreator.get(unit.getReference().creator());
        if (peers.isEmpty() || !graph.isCached(unit)) {
            return;
        }
        Map<PeerMessage.Type, Bytes> encodings = new EnumMap<>(PeerMessage.Type.class);
        for (int peer = peers.nextSetBit(0); peer >= 0; peer = peers.nextSetBit(peer + 1)) {
            PeerMessage message = encoder.createUnitMessage(peer, unit, List.of());
            Bytes encoded = encodings.computeIfAbsent(message.getType(), _ -> message.encode());
            if (peer != unit.getArrival().sourcePeer() && tryChargePeer(peer, encoded.getLength())) {
                context.ports().network().sendEncoded(peer, message, encoded);
                if (alertSender.linksForker(unit)) {
                    context.ports()
                            .network()
                            .send(peer, new FetchReply(unit.getReference(), unit.getStrongParentDigests()));
                }
            }
        }
    }

    /** Sends those of the recent variants that a peer may lack, after their certificate if there is one. */
    void pushVariants(List<UnitReference> variants, @Nullable AlertCertificate certificate) {
        int ownIndex = context.getOwnIndex();
        long lowestRound = graph.getNewestRound(ownIndex) - ForkAnnouncer.RECENT_ROUND_COUNT;
        recipientsByVariant.keySet().removeIf(variant -> variant.round() < lowestRound);
        Bytes encodedCertificate = certificate == null ? Bytes.EMPTY : certificate.encode();
        BitSet certifiedPeers = new BitSet();
        for (UnitReference variant : variants) {
            AdmittedUnit unit = variant.round() >= lowestRound ? graph.findUnit(variant) : null;
            if (unit == null
                    || !graph.isCached(unit)
                    || (long) unit.getPayloadBytes() * context.getValidatorCount() > MAX_VARIANT_COPY_BYTES) {
                continue;
            }
            UnitMessage message = new UnitMessage(unit.getStrongParentDigests(), graph.loadUnit(unit));
            Bytes encoded = message.encode();
            BitSet recipients = new BitSet();
            for (int peer = 0; peer < context.getValidatorCount(); peer++) {
                if (peer != ownIndex && !isLinkedBy(peer, variant) && hasSendCapacity(peer, encoded.getLength())) {
                    if (certificate != null && !certifiedPeers.get(peer)) {
                        context.ports().network().sendEncoded(peer, certificate, encodedCertificate);
                    }
                    context.ports().network().sendEncoded(peer, message, encoded);
                    recipients.set(peer);
                }
            }
            certifiedPeers.or(recipients);
            recipientsByVariant.put(variant, recipients);
        }
    }

    /** True for the peer's first request after a push, which probably crossed it. A second request is served. */
    boolean consumePush(int peer, UnitReference variant) {
        BitSet recipients = recipientsByVariant.get(variant);
        if (recipients == null || !recipients.get(peer)) {
            return false;
        }
        recipients.clear(peer);
        return true;
    }

    private boolean isLinkedBy(int creator, UnitReference parent) {
        AdmittedUnit child = graph.findFirstUnit(parent.round() + 1, creator);
        return child != null && child.getStrongParentDigests().contains(parent.digest());
    }

    private boolean hasSendCapacity(int peer, long frameBytes) {
        return frameBytes <= context.ports().network().getSendCapacityBytes(peer) / 2;
    }

    private boolean tryChargePeer(int peer, long frameBytes) {
        if (budget.getDebtBytes(peer) >= MAX_DEBT_BYTES || !hasSendCapacity(peer, frameBytes)) {
            return false;
        }
        budget.addDebt(peer, frameBytes + WRITE_COST_BYTES);
        return true;
    }
}
