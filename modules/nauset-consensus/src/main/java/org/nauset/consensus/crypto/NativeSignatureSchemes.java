package org.nauset.consensus.crypto;

import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.NativeKeyDecoder;

/** The production signature schemes. */
public final class NativeSignatureSchemes extends NativeKeyDecoder implements SignatureSchemes {
    public NativeSignatureSchemes() {
        BlsKeys.loadLibrary();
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
