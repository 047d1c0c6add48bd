package org.nauset.consensus.port;

import java.util.List;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Committee;

/**
 * The validators that may be connected: the newest committee, the proposed one, and the members that have just left.
 *
 * @param committees those whose messages may arrive, newest first
 * @param peers in ascending order of member index, the own member included
 */
public record PeerSet(List<Committee> committees, List<Peer> peers) {
    /** The lists start with the newest value. They have two elements while a change replaces it. */
    public record Peer(int memberIndex, List<Bytes> validatorPublicKeys, List<String> peerAddresses) {}
}
