package org.nauset.gateway.internal.session;

/** What the holder of the journal knows about the keys that the journal lacks. */
enum SessionState {
    /** Any of them may have an entry that is not read yet. */
    OPENING,
    /** Only this instance can add an entry with a key. */
    OPEN,
    /** The gateway key is revoked, and the journal reflects its whole history. */
    REVOKED,
    /** The gateway key is revoked, and the end of its history is pruned. */
    REVOCATION_PRUNED;

    boolean isRevoked() {
        return this == REVOKED || this == REVOCATION_PRUNED;
    }
}
