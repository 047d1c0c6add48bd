package org.nauset.simulator.adversary;

import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.ForwardingPeerNetwork;
import org.nauset.protocol.encoding.Bytes;

/** Passes each outgoing message through the active behaviors, and never exposes or cuts off a colluder. */
final class LyingNetwork extends ForwardingPeerNetwork {
    private final AdversaryContext context;
    private final Supplier<List<ByzantineBehavior>> activeBehaviors;

    LyingNetwork(AdversaryContext context, Supplier<List<ByzantineBehavior>> activeBehaviors) {
        super(context.ports().network());
        this.context = context;
        this.activeBehaviors = activeBehaviors;
    }

    @Override
    public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
        createSender((peer, sent) -> network.sendEncoded(peer, sent, sent.equals(message) ? encoded : sent.encode()))
                .sendMessage(peerIndex, message);
    }

    /** Keeps the shared encoding of a broadcast where the behaviors leave the message as it is. */
    @Override
    public void broadcast(PeerMessage message) {
        BitSet unchangedPeers = new BitSet();
        boolean[] isCollecting = {true};
        MessageSender sender = createSender((peer, sent) -> {
            if (isCollecting[0] && sent.equals(message)) {
                unchangedPeers.set(peer);
            } else {
                network.send(peer, sent);
            }
        });
        int validatorCount = context.cluster().getValidatorCount();
        IntStream.range(0, validatorCount)
                .filter(peer -> peer != context.ownIndex())
                .forEach(peer -> sender.sendMessage(peer, message));
        isCollecting[0] = false;
        if (unchangedPeers.cardinality() == validatorCount - 1) {
            network.broadcast(message);
        } else {
            unchangedPeers.stream().forEach(peer -> network.send(peer, message));
        }
    }

    @Override
    public void mutePeer(int peerIndex, ForkProofMessage proof) {}

    private MessageSender createSender(MessageSender last) {
        MessageSender sender = (peer, message) -> {
            if (!(message instanceof ForkProofMessage)) {
                last.sendMessage(peer, message);
            }
        };
        for (ByzantineBehavior behavior : activeBehaviors.get()) {
            MessageSender next = sender;
            sender = (peer, message) -> behavior.sendMessage(peer, message, next);
        }
        return sender;
    }
}
