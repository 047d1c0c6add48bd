package org.nauset.protocol.api;

import org.nauset.protocol.block.Batch;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.DigestTree;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.FreshnessProof;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;

/** A chain of hashes from a gateway's nonce to a checkpoint, which proves that the block is newer than the nonce. */
public final class FreshnessProofs {
    private FreshnessProofs() {}

    /** The fields that the proofs of all nonces in unit share. */
    public static FreshnessProof createSharedPart(CertifiedBlock block, Unit unit) {
        ByteWriter batchWriter = new ByteWriter();
        new Batch(block.batch(), block.records()).write(batchWriter);
        ByteWriter unitWriter = new ByteWriter();
        unit.write(unitWriter);
        return FreshnessProof.newBuilder()
                .setCheckpoint(ApiMessages.toByteString(block.checkpoint().encode()))
                .setBatch(ApiMessages.toByteString(batchWriter.toBytes()))
                .setUnit(ApiMessages.toByteString(unitWriter.toBytes()))
                .build();
    }

    public static FreshnessProof createProof(FreshnessProof sharedPart, DigestTree tree, int nonceIndex) {
        return sharedPart.toBuilder()
                .setNonceIndex(nonceIndex)
                .setNonceCount(tree.getLeafCount())
                .setMerklePath(ApiMessages.toByteString(tree.getPath(nonceIndex)))
                .build();
    }

    /**
     * Returns the proof's checkpoint, whose signature the caller must verify.
     *
     * @throws MalformedException unless the checkpoint's header depends on nonce
     */
    public static Checkpoint verifyHashes(FreshnessProof proof, Digest nonce) {
        Digest root = MerkleTree.computeRoot(
                nonce, proof.getNonceIndex(), proof.getNonceCount(), ApiMessages.toBytes(proof.getMerklePath()));
        Unit unit = ByteReader.decode(ApiMessages.toBytes(proof.getUnit()), Unit::read);
        Bytes payload = unit.payload();
        int rootOffset = payload.getLength() - Digest.SIZE_BYTES;
        if (rootOffset < 0
                || !payload.slice(rootOffset, Digest.SIZE_BYTES).equals(root.toBytes())
                || !UnitPayload.computeDigest(payload).equals(unit.getHeader().payloadDigest())) {
            throw new MalformedException("unit=" + unit.getReference() + " does not cover the nonce");
        }
        Checkpoint checkpoint = ApiMessages.decodeCheckpoint(proof.getCheckpoint());
        Batch batch = ByteReader.decode(ApiMessages.toBytes(proof.getBatch()), Batch::read);
        CertifiedBlock.verifyBatch(checkpoint.header(), batch);
        if (batch.units().stream().noneMatch(ordered -> ordered.reference().equals(unit.getReference()))) {
            throw new MalformedException("unit=" + unit.getReference() + " is not in the block at height="
                    + checkpoint.header().height());
        }
        return checkpoint;
    }
}
