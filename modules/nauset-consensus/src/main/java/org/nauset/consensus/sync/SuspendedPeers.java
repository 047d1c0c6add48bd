package org.nauset.consensus.sync;

import java.util.Arrays;
import java.util.BitSet;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.port.ForwardingPeerNetwork;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.encoding.Bytes;

/**
 * Sends no round traffic to the peers that have suspended it (see {@link SuspensionPolicy}). To the core, such a peer's live
 * lane is down, so the repairs of a new connection apply when it resumes.
 */
public final class SuspendedPeers extends ForwardingPeerNetwork {
    /** Each resumption makes this validator repeat its open payloads and votes. An earlier one waits for a later status. */
    private static final long MIN_RESUMPTION_INTERVAL_MILLIS = 1000;

    private final long[] nextResumptionMillis;
    private final BitSet allPeers = new BitSet();
    private final BitSet suspendedPeers = new BitSet();

    public SuspendedPeers(PeerNetwork network, int validatorCount, int ownIndex) {
        super(network);
        nextResumptionMillis = new long[validatorCount];
        Arrays.fill(nextResumptionMillis, Long.MIN_VALUE);
        allPeers.set(0, validatorCount);
        allPeers.clear(ownIndex);
    }

    /** Returns true if peer has resumed with this status. */
    public boolean recordStatus(int peer, PeerStatus status, long nowMillis) {
        if (status.isSuspended()) {
            suspendedPeers.set(peer);
        } else if (suspendedPeers.get(peer) && nowMillis >= nextResumptionMillis[peer]) {
            suspendedPeers.clear(peer);
            nextResumptionMillis[peer] = nowMillis + MIN_RESUMPTION_INTERVAL_MILLIS;
            return true;
        }
        return false;
    }

    @Override
    public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
        if (!suspendedPeers.get(peerIndex) || !isFiltered(message)) {
            network.sendEncoded(peerIndex, message, encoded);
        }
    }

    @Override
    public void broadcast(PeerMessage message) {
        if (isFiltered(message)) {
            multicast(allPeers, message);
        } else {
            network.broadcast(message);
        }
    }

    @Override
    public void multicast(BitSet peerIndexes, PeerMessage message) {
        BitSet recipients = peerIndexes;
        if (isFiltered(message)) {
            recipients = (BitSet) peerIndexes.clone();
            recipients.andNot(suspendedPeers);
        }
        network.multicast(recipients, message);
    }

    @Override
    public long getSendCapacityBytes(int peerIndex) {
        return suspendedPeers.get(peerIndex) ? 0 : network.getSendCapacityBytes(peerIndex);
    }

    private boolean isFiltered(PeerMessage message) {
        return !suspendedPeers.isEmpty() && message.getType().isRoundTraffic();
    }
}
