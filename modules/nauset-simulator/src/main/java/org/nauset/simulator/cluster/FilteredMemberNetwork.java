package org.nauset.simulator.cluster;

import java.util.BitSet;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.consensus.port.MemberNetwork;
import org.nauset.consensus.port.PeerSet;
import org.nauset.protocol.encoding.Bytes;

/** Passes outgoing resharing messages through filter. */
record FilteredMemberNetwork(MemberNetwork network, ResharingFilter filter) implements MemberNetwork {
    @Override
    public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
        if (message instanceof ResharingMessage resharing) {
            ResharingMessage filtered = filter.filterSentMessage(peerIndex, resharing);
            if (filtered != null) {
                network.send(peerIndex, filtered);
            }
        } else {
            network.sendEncoded(peerIndex, message, encoded);
        }
    }

    @Override
    public void setPeers(PeerSet peers) {
        network.setPeers(peers);
    }

    @Override
    public void multicast(BitSet memberIndexes, PeerMessage message, Bytes encoded) {
        network.multicast(memberIndexes, message, encoded);
    }

    @Override
    public void mutePeer(int memberIndex, Bytes refusalFrame) {
        network.mutePeer(memberIndex, refusalFrame);
    }

    @Override
    public void unmutePeer(int memberIndex) {
        network.unmutePeer(memberIndex);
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
}
