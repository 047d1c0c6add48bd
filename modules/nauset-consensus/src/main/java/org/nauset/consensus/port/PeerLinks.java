package org.nauset.consensus.port;

import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.protocol.encoding.Bytes;

/**
 * Authenticated links to other validators, called on the consensus thread. Each lane of a link keeps its order.
 * Messages are dropped while a link is down or its bounded queue is full; the core repeats what matters. Everything
 * sent in one step of the consensus thread shares one flush per peer.
 */
public interface PeerLinks {
    /** Encodes message on the calling thread. */
    default void send(int peerIndex, PeerMessage message) {
        sendEncoded(peerIndex, message, message.encode());
    }

    /**
     * Sends a message without encoding it again, so that a worker can encode a large one.
     *
     * @param encoded message.encode(); for a {@link MemberNetwork}, possibly after an epoch prefix
     */
    void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded);

    /**
     * The version of the newest live connection to peerIndex, or NOT_CONNECTED before the first. A message of a type that it does not
     * support is dropped for that peer, also from a broadcast.
     */
    PeerVersion getPeerVersion(int peerIndex);

    /** The bytes that can still be queued on the live lane to peerIndex; 0 while the link is down. */
    long getSendCapacityBytes(int peerIndex);

    /** Reads nothing from the live lane of peerIndex for pauseMillis, so that the peer's queue takes the load. It loses no message. */
    default void pauseReading(int peerIndex, long pauseMillis) {}

    /** The bytes ever received on the bulk lane from peerIndex, including those of an incomplete frame. */
    long getReceivedBulkBytes(int peerIndex);
}
