package org.nauset.lab.simulation.cluster;

import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StoredHeights;
import org.nauset.consensus.port.ForwardingPeerNetwork;
import org.nauset.consensus.port.PeerNetwork;

/** Makes a liar report that it stores every block. */
final class FalseHistoryNetwork extends ForwardingPeerNetwork {
    FalseHistoryNetwork(PeerNetwork network) {
        super(network);
    }

    @Override
    public void broadcast(PeerMessage message) {
        network.broadcast(message instanceof StoredHeights ? new StoredHeights(LongRanges.from(1)) : message);
    }
}
