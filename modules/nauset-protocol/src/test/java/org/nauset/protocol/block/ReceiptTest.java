package org.nauset.protocol.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.encoding.SigningContext;

class ReceiptTest {
    private final SampleValues samples = new SampleValues(1);

    @Test
    void rootMatchesTheRecursiveDefinitionAndEveryPathVerifies() {
        assertThat(samples.createBlock(0).tree().getRoot()).isEqualTo(Digest.ZERO);
        for (int entryCount = 1; entryCount <= 70; entryCount++) {
            CertifiedBlock block = samples.createBlock(entryCount);

            assertThat(block.tree().getRoot()).isEqualTo(computeReferenceRoot(block.entries()));
            IntStream.range(0, entryCount).mapToObj(block::createReceipt).forEach(Receipt::verifyPath);
        }
    }

    @Test
    void rejectsEveryAlteredLeafAndPath() {
        CertifiedBlock block = samples.createBlock(11);
        Receipt receipt = block.createReceipt(4);
        Bytes path = receipt.merklePath();
        ByteWriter leaf = new ByteWriter();
        receipt.leaf().write(leaf);

        for (int offset = 0; offset < leaf.getLength(); offset++) {
            Bytes altered = SampleValues.flipBit(leaf.toBytes(), offset);
            assertThatThrownBy(() -> new Receipt(ByteReader.decode(altered, EntryLeaf::read), path, block.checkpoint())
                            .verifyPath())
                    .isInstanceOf(MalformedException.class);
        }
        for (int offset = 0; offset < path.getLength(); offset++) {
            assertInvalid(new Receipt(receipt.leaf(), SampleValues.flipBit(path, offset), block.checkpoint()));
            assertInvalid(new Receipt(receipt.leaf(), path.slice(0, offset), block.checkpoint()));
        }
        assertInvalid(new Receipt(
                receipt.leaf(),
                new ByteWriter().writeFixedBytes(path).writeDigest(Digest.ZERO).toBytes(),
                block.checkpoint()));
        assertInvalid(new Receipt(receipt.leaf(), path, samples.createBlock(0).checkpoint()));
    }

    @Test
    void rejectsBlockContentThatDiffersFromItsHeader() {
        CertifiedBlock block = samples.createBlock(3);
        List<Entry> entries = block.entries();
        List<BatchUnit> otherBatch = List.of(new BatchUnit(samples.createReference(), 0, new BitSet()));

        assertThat(CertifiedBlock.verifyContent(
                                block.checkpoint(),
                                block.batch(),
                                List.of(),
                                block.inboxes().getLengths(),
                                entries)
                        .entries())
                .isEqualTo(entries);
        assertThatThrownBy(() -> CertifiedBlock.verifyContent(
                        block.checkpoint(),
                        otherBatch,
                        List.of(),
                        block.inboxes().getLengths(),
                        entries))
                .hasMessageContaining("batch at height=");
        for (List<Entry> altered : List.of(
                Lists.reverse(entries),
                entries.subList(0, 2),
                List.of(entries.get(0), entries.get(1), entries.get(2), entries.get(2)))) {
            assertThatThrownBy(() -> CertifiedBlock.verifyContent(
                            block.checkpoint(),
                            block.batch(),
                            List.of(),
                            block.inboxes().getLengths(),
                            altered))
                    .hasMessageContaining("entries at height=");
        }
    }

    @Test
    void checkpointSignatureCoversEveryHeaderByteAndTheCluster() {
        SigningKey key = BlsKeys.createSigningKey(
                SampleValues.CLUSTER.memberSecrets().get(0).checkpointShare().toByteArray());
        VerifyingKey publicKey = BlsKeys.decodeVerifyingKey(key.getPublicKey());
        BlockHeader header = samples.createCheckpoint().header();
        Checkpoint checkpoint = new Checkpoint(
                header, Bytes.wrap(key.sign(Checkpoint.createMessage(SampleValues.CONTEXT, header.computeDigest()))));

        checkpoint.verifySignature(SampleValues.CONTEXT, publicKey);
        assertThatThrownBy(() -> checkpoint.verifySignature(new SigningContext(Digest.ZERO, 0), publicKey))
                .isInstanceOf(MalformedException.class);
        for (int offset = 0; offset < header.getEncodedBytes(); offset++) {
            Bytes altered = SampleValues.flipBit(checkpoint.encode(), offset);
            assertThatThrownBy(() -> ByteReader.decode(altered, Checkpoint::read)
                            .verifySignature(SampleValues.CONTEXT, publicKey))
                    .isInstanceOf(MalformedException.class);
        }
    }

    private static void assertInvalid(Receipt receipt) {
        assertThatThrownBy(receipt::verifyPath).isInstanceOf(MalformedException.class);
    }

    /** The left subtree holds the largest power of two below the entry count. */
    private static Digest computeReferenceRoot(List<Entry> entries) {
        if (entries.size() == 1) {
            return entries.get(0).computeLeaf().computeDigest();
        }
        int leftCount = Integer.highestOneBit(entries.size() - 1);
        return Digest.compute(
                Domain.NODE,
                new ByteWriter()
                        .writeDigest(computeReferenceRoot(entries.subList(0, leftCount)))
                        .writeDigest(computeReferenceRoot(entries.subList(leftCount, entries.size())))
                        .toBytes());
    }
}
