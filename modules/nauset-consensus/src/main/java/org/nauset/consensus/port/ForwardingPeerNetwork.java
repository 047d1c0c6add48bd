package org.nauset.consensus.port;

import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.protocol.encoding.Bytes;

/** The base of decorators, which override only the methods that they change. */
public abstract class ForwardingPeerNetwork implements PeerNetwork {
    protected final PeerNetwork network;

    protected ForwardingPeerNetwork(PeerNetwork network) {
        this.network = network;
    }

    @Override
    public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
        network.sendEncoded(peerIndex, message, encoded);
    }

    @Override
    public void broadcast(PeerMessage message) {
        network.broadcast(message);
    }

    @Override
    public PeerVersion getPeerVersion(int peerIndex) {
        return network.getPeerVersion(peerIndex);
    }

    @Override
    public long getSendCapacityBytes(int peerIndex) {
        return network.getSendCapacityBytes(peerIndex);
    }

    @Override
    public void pauseReading(int peerIndex, long pauseMillis) {
        network.pauseReading(peerIndex, pauseMillis);
    }

    @Override
    public long getReceivedBulkBytes(int peerIndex) {
        return network.getReceivedBulkBytes(peerIndex);
    }

    @Override
    public void mutePeer(int peerIndex, ForkProofMessage proof) {
        network.mutePeer(peerIndex, proof);
    }
}
