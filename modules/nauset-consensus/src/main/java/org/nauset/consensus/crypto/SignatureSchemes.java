package org.nauset.consensus.crypto;

import java.util.List;
import org.nauset.protocol.crypto.KeyDecoder;
import org.nauset.protocol.crypto.SharingScheme;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;

/** The public-key operations of consensus. Implementations are thread-safe; the simulator substitutes a fast one. */
public interface SignatureSchemes extends KeyDecoder {
    SigningKey createEd25519Key(byte[] seed);

    SharingScheme getSharingScheme();

    /**
     * Interpolates threshold signature shares, without verifying them or the result. If a share is malformed, the
     * result fails verification. A share may be followed by its {@link #computeShareHint}; a wrong hint costs only time.
     *
     * @param signerIndexes distinct validator indexes, in any order; {@code shares[i]} is from {@code signerIndexes[i]}
     */
    byte[] combineShares(int[] signerIndexes, byte[][] shares);

    /** Returns as many bytes as a share has, with which {@link #combineShares} need not decompress it. */
    byte[] computeShareHint(byte[] share);

    /** True if each signature is valid for the message at its index, under one BLS key. It takes one pairing. */
    boolean verifySignatures(VerifyingKey key, List<byte[]> messages, List<byte[]> signatures);

    /** Verifies the sum of shares under the sum of their BLS keys. False proves a share invalid; true proves none valid. */
    boolean verifyShareSum(List<VerifyingKey> keys, byte[] message, List<byte[]> shares);
}
