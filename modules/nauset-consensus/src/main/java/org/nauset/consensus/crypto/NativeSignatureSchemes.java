package org.nauset.consensus.crypto;

import java.util.List;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.NativeKeyDecoder;
import org.nauset.protocol.crypto.NativeSharingScheme;
import org.nauset.protocol.crypto.SharingScheme;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;

/** The production signature schemes. */
public class NativeSignatureSchemes extends NativeKeyDecoder implements SignatureSchemes {
    public NativeSignatureSchemes() {
        BlsKeys.loadLibrary();
    }

    @Override
    public SigningKey createEd25519Key(byte[] seed) {
        return Ed25519Keys.createSigningKey(seed);
    }

    @Override
    public SharingScheme getSharingScheme() {
        return NativeSharingScheme.INSTANCE;
    }

    @Override
    public boolean verifySignatures(VerifyingKey key, List<byte[]> messages, List<byte[]> signatures) {
        return BlsKeys.verifyBatch(key, messages, signatures);
    }

    @Override
    public boolean verifyShareSum(List<VerifyingKey> keys, byte[] message, List<byte[]> shares) {
        return BlsKeys.verifySum(keys, message, shares);
    }

    @Override
    public byte[] computeShareHint(byte[] share) {
        return MultiScalarMultiplication.computeYCoordinate(share);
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
