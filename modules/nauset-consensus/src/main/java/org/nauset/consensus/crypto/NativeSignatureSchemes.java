package org.nauset.consensus.crypto;

import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.VerifyingKey;

/** The production signature schemes. */
public final class NativeSignatureSchemes implements SignatureSchemes {
    public NativeSignatureSchemes() {
        BlsKeys.loadLibrary();
    }

    @Override
    public VerifyingKey decodeEd25519Key(byte[] publicKey) {
        return Ed25519Keys.decodeVerifyingKey(publicKey);
    }

    @Override
    public boolean isAdmissibleEd25519Key(byte[] publicKey) {
        return Ed25519Keys.isAdmissibleKey(publicKey);
    }

    @Override
    public VerifyingKey decodeBlsKey(byte[] publicKey) {
        return BlsKeys.decodeVerifyingKey(publicKey);
    }

    @Override
    public byte[] combineShares(int[] signerIndexes, byte[][] shares) {
        if (signerIndexes.length != shares.length || shares.length == 0) {
            throw new IllegalArgumentException("signerCount=%s, shareCount=%s; expected equal positive counts"
                    .formatted(signerIndexes.length, shares.length));
        }
        LagrangeCoefficients coefficients = LagrangeCoefficients.computeAtZero(signerIndexes);
        return MultiScalarMultiplication.multiplyPoints(shares, coefficients.weights(), coefficients.commonFactor());
    }
}
