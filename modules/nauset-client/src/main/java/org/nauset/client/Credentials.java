package org.nauset.client;

import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.file.ConfigException;

/** The role, member and private key of a gateway, reader or member. */
public final class Credentials {
    private static final int REQUEST_SECRET_BYTES = 32;

    private final Caller caller;
    private final SigningKey key;
    private final byte @Nullable [] seed;
    private final byte @Nullable [] requestSecret;

    private Credentials(Caller caller, SigningKey key, byte @Nullable [] seed, byte @Nullable [] requestSecret) {
        this.seed = seed;
        this.requestSecret = requestSecret;
        this.caller = caller;
        this.key = key;
    }

    /** @param seed the 32-byte Ed25519 private key */
    public static Credentials create(CallerRole role, int memberIndex, byte[] seed) {
        SigningKey key = Ed25519Keys.createSigningKey(seed.clone());
        return new Credentials(create(role, memberIndex, key).caller, key, seed.clone(), null);
    }

    public static Credentials create(CallerRole role, int memberIndex, SigningKey key) {
        return new Credentials(
                new Caller(role, memberIndex, Bytes.wrap(key.getPublicKey().clone())), key, null, null);
    }

    /** Sets the 32 bytes with which a durable gateway hashes its idempotency keys. They must never change for a gateway key. */
    public Credentials withRequestSecret(byte[] secret) {
        if (secret.length != REQUEST_SECRET_BYTES) {
            throw new IllegalArgumentException(
                    "the request secret has sizeBytes=" + secret.length + "; expected " + REQUEST_SECRET_BYTES);
        }
        return new Credentials(caller, key, seed, secret.clone());
    }

    Credentials withRole(CallerRole role) {
        return new Credentials(create(role, caller.memberIndex(), key).caller, key, seed, requestSecret);
    }

    /**
     * The configured request secret, or else one derived from the key's seed, or without a seed the client ID, which is public.
     *
     * @throws ConfigException for a custom or remote key without a secret
     */
    public byte[] deriveRequestSecret(Digest clusterId) {
        if (requestSecret != null) {
            return requestSecret.clone();
        }
        if (key.isRemote()) {
            throw new ConfigException(
                    "a durable gateway with its key in an HSM needs request_secret_file; if the key was in a file, `nauset gateway export-secret` with that key_file writes it");
        }
        if (seed == null) {
            throw new ConfigException(
                    "a durable gateway with a custom SigningKey needs Credentials.withRequestSecret; if it has run without one, its secret is the 32 bytes of getClientId()");
        }
        Bytes info = new ByteWriter()
                .writeFixedBytes(Domain.REQUEST_SECRET.getTag())
                .writeDigest(getClientId())
                .toBytes();
        HKDFBytesGenerator generator = new HKDFBytesGenerator(new SHA256Digest());
        generator.init(new HKDFParameters(seed, clusterId.toBytes().toByteArray(), info.toByteArray()));
        byte[] secret = new byte[REQUEST_SECRET_BYTES];
        generator.generateBytes(secret, 0, secret.length);
        return secret;
    }

    /** False if {@link #deriveRequestSecret} is public, so that anyone could test a guessed payload against a request digest. */
    public boolean hasPrivateRequestSecret() {
        return requestSecret == null
                ? seed != null
                : !Bytes.wrap(requestSecret).equals(getClientId().toBytes());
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
