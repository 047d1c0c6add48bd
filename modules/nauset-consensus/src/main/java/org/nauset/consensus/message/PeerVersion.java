package org.nauset.consensus.message;

import org.nauset.protocol.version.ProtocolRules;

/**
 * The set of message types that a connection carries: the newest version that both ends implement. It is independent of
 * the genesis and signing version, so a new message type invalidates no signature.
 */
public enum PeerVersion {
    /** No connection has been made yet. Only the types of {@link #OLDEST} are queued for the first one. */
    NOT_CONNECTED(Integer.MAX_VALUE),
    /** Release 0.3.0. */
    V3(3),
    /** Release 0.4.0. */
    V4(4),
    /** Release 0.5.0. */
    V5(5);

    public static final PeerVersion OLDEST = V3;
    public static final PeerVersion NEWEST = V5;

    private final int newestProtocolVersion;

    PeerVersion(int newestProtocolVersion) {
        this.newestProtocolVersion = newestProtocolVersion;
    }

    public boolean supportsType(PeerMessage.Type type) {
        return (this == NOT_CONNECTED ? OLDEST : this).compareTo(type.getFirstVersion()) >= 0;
    }

    /** True if the peer's release is known not to implement rules. */
    public boolean lacksRules(ProtocolRules rules) {
        return newestProtocolVersion < rules.version();
    }
}
