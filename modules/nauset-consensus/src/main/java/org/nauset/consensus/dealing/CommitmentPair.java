package org.nauset.consensus.dealing;

import java.util.List;
import java.util.Optional;
import org.nauset.protocol.crypto.Commitment;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SharingScheme;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;

/** The decoded commitments of one dealing, or of a combination of dealings. */
public record CommitmentPair(Commitment beacon, Commitment checkpoint) {
    public static CommitmentPair addPairs(SharingScheme scheme, List<CommitmentPair> pairs) {
        return new CommitmentPair(
                scheme.addCommitments(pairs.stream().map(CommitmentPair::beacon).toList()),
                scheme.addCommitments(
                        pairs.stream().map(CommitmentPair::checkpoint).toList()));
    }

    public boolean isInSubgroup() {
        return beacon.isInSubgroup() && checkpoint.isInSubgroup();
    }

    /** Returns the shares at {@code shareIndex}; empty if they do not decrypt or do not match the commitments. */
    public Optional<SharePair> decryptShares(
            SharingScheme scheme, int shareIndex, Bytes decryptionKey, byte[] context, Bytes encryptedShares) {
        return scheme.decryptMessage(decryptionKey.toByteArray(), context, encryptedShares.toByteArray())
                .filter(plaintext -> plaintext.length == SharePair.SIZE_BYTES)
                .map(plaintext -> ByteReader.decode(Bytes.wrap(plaintext), SharePair::read))
                .filter(shares -> verifyShares(scheme, shareIndex, shares));
    }

    public boolean verifyShares(SharingScheme scheme, int shareIndex, SharePair shares) {
        return shares.hasPublicKeys(
                scheme,
                Bytes.wrap(beacon.computeSharePublicKey(shareIndex)),
                Bytes.wrap(checkpoint.computeSharePublicKey(shareIndex)));
    }
}
