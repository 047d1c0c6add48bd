package org.nauset.consensus.port;

import java.util.BitSet;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.protocol.encoding.Bytes;

/** The links of one epoch, by committee index. */
public interface PeerNetwork extends PeerLinks {
    /** Sends to every other validator of the committee. */
    void broadcast(PeerMessage message);

    /** Encodes message once. */
    default void multicast(BitSet peerIndexes, PeerMessage message) {
        Bytes encoded = message.encode();
        peerIndexes.stream().forEach(peerIndex -> sendEncoded(peerIndex, message, encoded));
    }

    /** Closes the links to a proven forker. Each of its later connections is sent the proof and closed unread. */
    void mutePeer(int peerIndex, ForkProofMessage proof);
}
