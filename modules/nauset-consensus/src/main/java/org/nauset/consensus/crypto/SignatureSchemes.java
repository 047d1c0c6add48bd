package org.nauset.consensus.crypto;

import org.nauset.protocol.crypto.KeyDecoder;

/** The public-key operations of consensus. Implementations are thread-safe; the simulator substitutes a fast one. */
public interface SignatureSchemes extends KeyDecoder {

    /**
     * Interpolates threshold signature shares, without verifying them or the result. If a share is malformed, the
     * result fails verification.
     *
     * @param signerIndexes distinct validator indexes, in any order; {@code shares[i]} is from {@code signerIndexes[i]}
     */
    byte[] combineShares(int[] signerIndexes, byte[][] shares);
}
