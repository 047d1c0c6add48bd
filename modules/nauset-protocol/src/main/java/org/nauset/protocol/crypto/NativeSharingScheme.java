package org.nauset.protocol.crypto;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/** Feldman's scheme in BLS12-381, with HPKE for the shares. */
public enum NativeSharingScheme implements SharingScheme {
    INSTANCE;

    @Override
    public BigInteger getGroupOrder() {
        return BlsKeys.GROUP_ORDER;
    }

    @Override
    public SigningKey createShareKey(byte[] share) {
        return BlsKeys.createSigningKey(share);
    }

    @Override
    public Commitment computeCommitment(SecretPolynomial polynomial) {
        return PolynomialCommitment.commitCoefficients(polynomial.getCoefficients());
    }

    @Override
    public Commitment decodeCommitment(byte[] encoded, int threshold) {
        return PolynomialCommitment.decodeCommitment(encoded, threshold);
    }

    @Override
    public Commitment addCommitments(List<Commitment> commitments) {
        return PolynomialCommitment.addCommitments(
                commitments.stream().map(PolynomialCommitment.class::cast).toList());
    }

    @Override
    public byte[] deriveEncryptionKey(byte[] seed) {
        return HpkeKeys.derivePublicKey(seed);
    }

    @Override
    public Optional<byte[]> encryptMessage(byte[] publicKey, byte[] context, byte[] plaintext) {
        return HpkeKeys.encryptMessage(publicKey, context, plaintext);
    }

    @Override
    public Optional<byte[]> decryptMessage(byte[] seed, byte[] context, byte[] message) {
        return HpkeKeys.decryptMessage(seed, context, message);
    }
}
