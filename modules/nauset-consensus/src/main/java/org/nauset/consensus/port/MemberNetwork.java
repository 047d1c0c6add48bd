package org.nauset.consensus.port;

import java.util.BitSet;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.protocol.encoding.Bytes;

/** The links of a process, by member index. They outlast epochs. The link to a member outside the peer set is down. */
public interface MemberNetwork extends PeerLinks {
    /** Closes the connections whose member or key peers no longer lists, keeps the others and dials the new members. */
    void setPeers(PeerSet peers);

    /** Like {@link #sendEncoded} for each of memberIndexes, which excludes the own index and must not be modified. */
    void multicast(BitSet memberIndexes, PeerMessage message, Bytes encoded);

    /** Closes the links to a proven forker. Each of its later connections is sent refusalFrame and closed unread. */
    void mutePeer(int memberIndex, Bytes refusalFrame);

    /** Reverts {@link #mutePeer}, and connects again. */
    void unmutePeer(int memberIndex);
}
