package org.nauset.consensus.message;

/**
 * The set of message types that a connection carries: the newest version that both ends implement. It is independent of
 * the genesis and signing version, so a new message type invalidates no signature.
 */
public enum PeerVersion {
    /** No connection has been made yet. Only the types of {@link #OLDEST} are queued for the first one. */
    NOT_CONNECTED,
    /** Release 0.1.0. */
    V1,
    V2,
    /** Release 0.3.0. */
    V3,
    /** Release 0.4.0. */
    V4;

    public static final PeerVersion OLDEST = V1;
    public static final PeerVersion NEWEST = V4;

    public boolean supportsType(PeerMessage.Type type) {
        return (this == NOT_CONNECTED ? OLDEST : this).compareTo(type.getFirstVersion()) >= 0;
    }
}
