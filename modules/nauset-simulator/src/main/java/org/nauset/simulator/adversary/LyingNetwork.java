package org.nauset.simulator.adversary;

import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.StagingDemand;
import org.nauset.consensus.port.ForwardingPeerNetwork;
import org.nauset.protocol.encoding.Bytes;

/** Passes each outgoing message through the active behaviors, and never exposes or cuts off a colluder, or demands staging. */
final class LyingNetwork extends ForwardingPeerNetwork {
    private final AdversaryContext context;
    private final Supplier<List<ByzantineBehavior>> activeBehaviors;
    private final OwnStagedUnits stagedUnits;

    LyingNetwork(AdversaryContext context, Supplier<List<ByzantineBehavior>> activeBehaviors) {
        super(context.ports().network());
        this.context = context;
        stagedUnits = new OwnStagedUnits(context.ownIndex());
        this.activeBehaviors = activeBehaviors;
    }

    @Override
    public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
        PeerMessage expanded = stagedUnits.expandMessage(message);
        createSender(
                        message,
                        expanded,
                        (peer, sent) -> network.sendEncoded(peer, sent, sent.equals(message) ? encoded : sent.encode()))
                .sendMessage(peerIndex, expanded);
    }

    /** Keeps the shared encoding of a broadcast where the behaviors leave the message as it is. */
    @Override
    public void broadcast(PeerMessage message) {
        BitSet unchangedPeers = new BitSet();
        boolean[] isCollecting = {true};
        PeerMessage expanded = stagedUnits.expandMessage(message);
        if (message instanceof StagedUnit && !activeBehaviors.get().isEmpty()) {
            context.countLie("staged_units");
        }
        MessageSender sender = createSender(message, expanded, (peer, sent) -> {
            if (isCollecting[0] && sent.equals(message)) {
                unchangedPeers.set(peer);
            } else {
                network.send(peer, sent);
            }
        });
        int validatorCount = context.cluster().getValidatorCount();
        IntStream.range(0, validatorCount)
                .filter(peer -> peer != context.ownIndex())
                .forEach(peer -> sender.sendMessage(peer, expanded));
        isCollecting[0] = false;
        if (unchangedPeers.cardinality() == validatorCount - 1) {
            network.broadcast(message);
        } else {
            unchangedPeers.stream().forEach(peer -> network.send(peer, message));
        }
    }

    @Override
    public void mutePeer(int peerIndex, ForkProofMessage proof) {}

    /** If the behaviors pass expanded on, last gets original. */
    private MessageSender createSender(PeerMessage original, PeerMessage expanded, MessageSender last) {
        MessageSender sender = (peer, message) -> {
            if (!(message instanceof ForkProofMessage || message instanceof StagingDemand)) {
                last.sendMessage(peer, message.equals(expanded) ? original : message);
            }
        };
        for (ByzantineBehavior behavior : activeBehaviors.get()) {
            MessageSender next = sender;
            sender = (peer, message) -> behavior.sendMessage(peer, message, next);
        }
        return sender;
    }
}
