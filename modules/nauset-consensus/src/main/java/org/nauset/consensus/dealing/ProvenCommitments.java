package org.nauset.consensus.dealing;

import org.nauset.protocol.crypto.Commitment;
import org.nauset.protocol.crypto.KeyDecoder;
import org.nauset.protocol.crypto.SharingScheme;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.genesis.Genesis;

/**
 * The public part of a dealing, unchecked.
 *
 * @param beaconProof a BLS signature by the committed secret, so that no dealer can cancel the others' contributions;
 *     likewise checkpointProof
 */
public record ProvenCommitments(
        Bytes beaconCommitment, Bytes checkpointCommitment, Bytes beaconProof, Bytes checkpointProof) {
    public static ProvenCommitments read(ByteReader reader) {
        return new ProvenCommitments(reader.readBytes(), reader.readBytes(), reader.readBytes(), reader.readBytes());
    }

    public Bytes encode() {
        return new ByteWriter()
                .writeBytes(beaconCommitment)
                .writeBytes(checkpointCommitment)
                .writeBytes(beaconProof)
                .writeBytes(checkpointProof)
                .toBytes();
    }

    public Digest computeDigest() {
        return Digest.compute(Domain.COMMITMENTS, encode());
    }

    /**
     * Does not check the subgroup.
     *
     * @throws IllegalArgumentException if a proof is invalid, or a threshold is not that for {@code shareCount} validators
     */
    public CommitmentPair verifyProofs(SharingScheme scheme, int shareCount, byte[] proofMessage, KeyDecoder decoder) {
        Commitment beacon =
                scheme.decodeCommitment(beaconCommitment.toByteArray(), Genesis.computeFaultBound(shareCount) + 1);
        Commitment checkpoint =
                scheme.decodeCommitment(checkpointCommitment.toByteArray(), Genesis.computeQuorumSize(shareCount));
        if (!decoder.decodeBlsKey(beacon.getPublicKey()).verify(proofMessage, beaconProof.toByteArray())
                || !decoder.decodeBlsKey(checkpoint.getPublicKey())
                        .verify(proofMessage, checkpointProof.toByteArray())) {
            throw new IllegalArgumentException("a proof of possession is invalid");
        }
        return new CommitmentPair(beacon, checkpoint);
    }
}
