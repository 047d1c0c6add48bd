package org.nauset.consensus.creation;

import java.util.BitSet;
import java.util.List;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.PeerNetwork;

/**
 * Sends messages to the peers in turn, evenly over a duration. A burst of all copies would overflow the queue of a narrow uplink,
 * and TCP needs over 200 ms to repeat a lost last segment.
 */
final class PacedBroadcast {
    /** Each group of copies costs a step of the consensus thread, and an encoding. */
    private static final long GROUP_INTERVAL_MILLIS = 5;

    private final List<PeerMessage> messages;
    private final int[] peers;
    private final long startMillis;
    private final double durationMillis;
    private int sentCount;
    private long dueMillis;

    PacedBroadcast(List<PeerMessage> messages, int[] peers, long startMillis, double durationMillis) {
        this.messages = messages;
        this.peers = peers;
        this.startMillis = startMillis;
        this.durationMillis = durationMillis;
        dueMillis = startMillis;
    }

    /** Returns when to call it again, or Long.MAX_VALUE after the last copy. */
    long sendDueCopies(PeerNetwork network, long nowMillis) {
        if (nowMillis >= dueMillis) {
            long nextMillis = nowMillis + GROUP_INTERVAL_MILLIS;
            BitSet group = new BitSet();
            while (sentCount < peers.length && startMillis + durationMillis * sentCount / peers.length < nextMillis) {
                group.set(peers[sentCount++]);
            }
            if (!group.isEmpty()) {
                messages.forEach(message -> network.multicast(group, message));
            }
            dueMillis = sentCount < peers.length ? nextMillis : Long.MAX_VALUE;
        }
        return dueMillis;
    }
}
