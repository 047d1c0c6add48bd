package org.nauset.protocol.crypto;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/** The primitives of verifiable secret sharing. Implementations are thread-safe; the simulator substitutes a fast one. */
public interface SharingScheme {
    /** The modulus of coefficients and shares. */
    BigInteger getGroupOrder();

    /** @throws IllegalArgumentException if the 32-byte big-endian {@code share} is zero or not below the group order */
    SigningKey createShareKey(byte[] share);

    Commitment computeCommitment(SecretPolynomial polynomial);

    /**
     * Does not check the subgroup.
     *
     * @throws IllegalArgumentException unless {@code encoded} commits to exactly {@code threshold} coefficients
     */
    Commitment decodeCommitment(byte[] encoded, int threshold);

    /** Returns the commitment to the sum of one or more polynomials with the same threshold. */
    Commitment addCommitments(List<Commitment> commitments);

    /** See {@link HpkeKeys#derivePublicKey}. */
    byte[] deriveEncryptionKey(byte[] seed);

    /** See {@link HpkeKeys#encryptMessage}. */
    Optional<byte[]> encryptMessage(byte[] publicKey, byte[] context, byte[] plaintext);

    /** See {@link HpkeKeys#decryptMessage}. */
    Optional<byte[]> decryptMessage(byte[] seed, byte[] context, byte[] message);
}
