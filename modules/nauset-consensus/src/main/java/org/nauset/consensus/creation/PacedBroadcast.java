package org.nauset.consensus.creation;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.PeerNetwork;

/**
 * Sends messages to the peers in turn, evenly over a duration. A burst of all copies would overflow the queue of a narrow uplink,
 * and TCP needs over 200 ms to repeat a lost last segment.
 */
final class PacedBroadcast {
    /** Each group of copies costs a step of the consensus thread, and an encoding. */
    private static final long GROUP_INTERVAL_MILLIS = 5;

    /** The transport writes the header to every peer in this time. In one flush, it would wait behind the other peers' payloads. */
    static final long PAYLOAD_DELAY_MILLIS = 6;
    /** The uplink's queue takes the copies of this time. */
    private static final double BURST_MILLIS = 15;
    /** Pacing lasts at most this part of the previous round, so a low estimate cannot keep the rounds slow. */
    private static final double PACING_FRACTION = 0.8;

    /** Pacing itself spreads the copies. On an uplink that could send them faster, this factor shortens it from round to round. */
    private static final double SPREAD_FRACTION = 0.9;

    private static final double MAX_PACING_MILLIS = 400;

    private final List<PeerMessage> messages;
    private final int[] peers;
    private final long startMillis;
    private final double durationMillis;
    private int sentCount;
    private long dueMillis;

    /**
     * A probe follows each copy of message.
     *
     * @param intervalMillis since the previous payload
     */
    PacedBroadcast(
            CoreContext context,
            PayloadPipeline.Uplink uplink,
            PeerMessage message,
            int payloadBytes,
            long startMillis,
            long intervalMillis) {
        // Creators begin with different peers, which spreads the copies over the downlinks too.
        peers = IntStream.range(1, context.getValidatorCount())
                .map(offset -> (context.getOwnIndex() + offset) % context.getValidatorCount())
                .filter(peer -> context.ports().network().getSendCapacityBytes(peer) > 0)
                .toArray();
        double excessMillis = Math.min(
                uplink.estimateTransmissionMillis(payloadBytes) - BURST_MILLIS,
                SPREAD_FRACTION * uplink.estimateSpreadMillis(payloadBytes));
        messages = List.of(message, uplink.createProbe(payloadBytes));
        this.startMillis = startMillis;
        durationMillis = Math.clamp(Math.min(excessMillis, PACING_FRACTION * intervalMillis), 0, MAX_PACING_MILLIS);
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
