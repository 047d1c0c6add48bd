package org.nauset.protocol.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.DigestTree;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.FreshnessProof;
import org.nauset.protocol.unit.SampleUnits;
import org.nauset.protocol.unit.Unit;

class FreshnessProofsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 8, 13})
    void provesEveryNonceOfATree(int nonceCount) {
        List<Digest> nonces = IntStream.range(0, nonceCount)
                .mapToObj(FreshnessProofsTest::createNonce)
                .toList();

        for (int nonceIndex = 0; nonceIndex < nonceCount; nonceIndex++) {
            Checkpoint checkpoint =
                    FreshnessProofs.verifyHashes(createProof(nonces, nonceIndex), nonces.get(nonceIndex));
            assertThat(checkpoint.header().height()).isEqualTo(7);
        }
    }

    /** Each forgery breaks the chain from the nonce to an old checkpoint at another hash. */
    @Test
    void rejectsEveryProofWithAnOlderCheckpoint() {
        Digest nonce = createNonce(1);
        FreshnessProof old = createProof(List.of(createNonce(0)), 0);
        FreshnessProof fresh = createProof(List.of(nonce), 0);
        ByteString unitWithReplacedRoot = old.getUnit()
                .substring(0, old.getUnit().size() - Digest.SIZE_BYTES)
                .concat(ApiMessages.toByteString(nonce.toBytes()));

        assertThat(List.of(
                        old,
                        old.toBuilder().setUnit(unitWithReplacedRoot).build(),
                        old.toBuilder().setUnit(fresh.getUnit()).build(),
                        fresh.toBuilder().setCheckpoint(old.getCheckpoint()).build()))
                .allSatisfy(proof -> assertThatThrownBy(() -> FreshnessProofs.verifyHashes(proof, nonce))
                        .isInstanceOf(MalformedException.class));
    }

    private static Digest createNonce(int index) {
        return Digest.compute(Domain.PAYLOAD, Bytes.wrap(new byte[] {(byte) index}));
    }

    private static FreshnessProof createProof(List<Digest> nonces, int nonceIndex) {
        DigestTree tree = new DigestTree(nonces);
        Unit unit = SampleUnits.createNonceUnit(tree.getRoot());
        List<BatchUnit> batch = List.of(new BatchUnit(unit.getReference(), 0, new BitSet()));
        MerkleTree entries = new MerkleTree(List.of());
        BlockHeader header = new BlockHeader(
                7, Digest.ZERO, 0, 0, 0, entries.getRoot(), BatchUnit.computeBatchDigest(batch), 0, Digest.ZERO, 0);
        Checkpoint checkpoint = new Checkpoint(header, Bytes.wrap(new byte[Checkpoint.SIGNATURE_BYTES]));
        CertifiedBlock block = new CertifiedBlock(checkpoint, batch, List.of(), entries);
        return FreshnessProofs.createProof(FreshnessProofs.createSharedPart(block, unit), tree, nonceIndex);
    }
}
