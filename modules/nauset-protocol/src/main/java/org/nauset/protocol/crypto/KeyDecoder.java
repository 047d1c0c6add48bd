package org.nauset.protocol.crypto;

/** Decodes public keys. Implementations are thread-safe; the simulator substitutes a fast one. */
public interface KeyDecoder {
    VerifyingKey decodeEd25519Key(byte[] publicKey);

    /** Returns whether {@code publicKey} may be enrolled: it canonically encodes a point of prime order. */
    boolean isAdmissibleEd25519Key(byte[] publicKey);

    VerifyingKey decodeBlsKey(byte[] publicKey);

    /** The last dealer of a resharing can make its own share zero, so that share's key is valid and verifies nothing. */
    VerifyingKey decodeShareKey(byte[] publicKey);
}
