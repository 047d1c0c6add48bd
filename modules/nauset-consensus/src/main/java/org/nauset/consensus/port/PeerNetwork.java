package org.nauset.consensus.port;

import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.message.PeerMessage;

/** The links of one epoch, by committee index. */
public interface PeerNetwork extends PeerLinks {
    /** Sends to every other validator of the committee. */
    void broadcast(PeerMessage message);

    /** Closes the links to a proven forker. Each of its later connections is sent the proof and closed unread. */
    void mutePeer(int peerIndex, ForkProofMessage proof);
}
