package org.nauset.protocol.crypto;

import java.math.BigInteger;

/** A public commitment to a {@link SecretPolynomial}. Immutable. */
public interface Commitment {
    byte[] encodeCommitment();

    boolean isInSubgroup();

    /** The public key of the shared secret. */
    byte[] getPublicKey();

    byte[] computeSharePublicKey(int shareIndex);

    /** The commitment to the polynomial times {@code factor}. */
    Commitment multiplyCommitment(BigInteger factor);
}
