package org.nauset.client;

import org.nauset.protocol.api.Caller;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** The role, member and private key of a gateway, reader or member. */
public final class Credentials {
    private final Caller caller;
    private final SigningKey key;

    private Credentials(Caller caller, SigningKey key) {
        this.caller = caller;
        this.key = key;
    }

    /** @param seed the 32-byte Ed25519 private key */
    public static Credentials create(CallerRole role, int memberIndex, byte[] seed) {
        return create(role, memberIndex, Ed25519Keys.createSigningKey(seed.clone()));
    }

    public static Credentials create(CallerRole role, int memberIndex, SigningKey key) {
        return new Credentials(
                new Caller(role, memberIndex, Bytes.wrap(key.getPublicKey().clone())), key);
    }

    public Caller getCaller() {
        return caller;
    }

    public SigningKey getKey() {
        return key;
    }

    /** The gateway ID or reader ID. */
    public Digest getClientId() {
        return caller.toIdentity().computeId();
    }

    /** @throws IllegalArgumentException if the role differs */
    public void checkRole(CallerRole expectedRole) {
        if (caller.role() != expectedRole) {
            throw new IllegalArgumentException("the configured key has role=" + caller.role()
                    + "; this operation needs a key with role=" + expectedRole);
        }
    }
}
