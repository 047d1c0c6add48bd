package org.nauset.simulator.cluster;

import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StoredHeights;
import org.nauset.consensus.port.ForwardingPeerNetwork;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.encoding.Bytes;

/** Makes a liar report that it stores every block. */
final class FalseHistoryNetwork extends ForwardingPeerNetwork {
    private static final StoredHeights FALSE_REPORT = new StoredHeights(LongRanges.from(1));

    FalseHistoryNetwork(PeerNetwork network) {
        super(network);
    }

    @Override
    public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
        if (message instanceof StoredHeights) {
            network.send(peerIndex, FALSE_REPORT);
        } else {
            network.sendEncoded(peerIndex, message, encoded);
        }
    }

    @Override
    public void broadcast(PeerMessage message) {
        network.broadcast(message instanceof StoredHeights ? FALSE_REPORT : message);
    }
}
