package org.nauset.consensus.dealing;

import org.nauset.protocol.crypto.SecretPolynomial;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SharingScheme;
import org.nauset.protocol.encoding.Bytes;

/** A dealer's secret contributions to both threshold keys. */
public record PolynomialPair(SecretPolynomial beacon, SecretPolynomial checkpoint) {
    /** @param proofMessage names the dealer and the occasion */
    public ProvenCommitments computeCommitments(SharingScheme scheme, byte[] proofMessage) {
        return new ProvenCommitments(
                Bytes.wrap(scheme.computeCommitment(beacon).encodeCommitment()),
                Bytes.wrap(scheme.computeCommitment(checkpoint).encodeCommitment()),
                Bytes.wrap(scheme.createShareKey(beacon.getSecret()).sign(proofMessage)),
                Bytes.wrap(scheme.createShareKey(checkpoint.getSecret()).sign(proofMessage)));
    }

    public SharePair computeShares(int shareIndex) {
        return new SharePair(
                Bytes.wrap(beacon.computeShare(shareIndex)), Bytes.wrap(checkpoint.computeShare(shareIndex)));
    }
}
