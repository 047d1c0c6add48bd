package org.nauset.protocol.crypto;

/** A private key. Implementations are thread-safe and deterministic. */
public interface SigningKey {
    /**
     * Returns the signature of {@code message}.
     *
     * @throws KeyUnavailableException only if {@link #isRemote}
     */
    byte[] sign(byte[] message);

    /** Returns the encoded public key. Does not block. */
    byte[] getPublicKey();

    /**
     * True if {@link #sign} waits for a device or a service. No event loop or consensus thread calls it then, a gateway
     * batches its instructions, and gateways and validators repeat a call that throws {@link KeyUnavailableException}.
     */
    default boolean isRemote() {
        return false;
    }
}
