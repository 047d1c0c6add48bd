package org.nauset.consensus.message;

/**
 * The set of message types that a connection carries: the newest version that both ends implement. It is independent of
 * the genesis and signing version, so a new message type invalidates no signature.
 */
public enum PeerVersion {
    /** Release 0.1.0. */
    V1,
    V2,
    V3;

    public static final PeerVersion NEWEST = V3;

    public boolean supportsType(PeerMessage.Type type) {
        return compareTo(type.getFirstVersion()) >= 0;
    }
}
