package org.nauset.consensus.crypto;

import org.nauset.protocol.crypto.KeyDecoder;
import org.nauset.protocol.crypto.SharingScheme;
import org.nauset.protocol.crypto.SigningKey;

/** The public-key operations of consensus. Implementations are thread-safe; the simulator substitutes a fast one. */
public interface SignatureSchemes extends KeyDecoder {
    SigningKey createEd25519Key(byte[] seed);

    SharingScheme getSharingScheme();

    /**
     * Interpolates threshold signature shares, without verifying them or the result. If a share is malformed, the
     * result fails verification.
     *
     * @param signerIndexes distinct validator indexes, in any order; {@code shares[i]} is from {@code signerIndexes[i]}
     */
    byte[] combineShares(int[] signerIndexes, byte[][] shares);
}
