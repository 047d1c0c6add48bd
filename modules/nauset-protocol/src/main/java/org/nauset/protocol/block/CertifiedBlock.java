package org.nauset.protocol.block;

import java.util.List;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.encoding.MalformedException;

/** A block whose content matches its checkpoint's header. Immutable. */
public record CertifiedBlock(
        Checkpoint checkpoint,
        List<BatchUnit> batch,
        List<ControlRecord> records,
        List<Entry> entries,
        MerkleTree tree) {
    /** A block without control records. */
    public CertifiedBlock(Checkpoint checkpoint, List<BatchUnit> batch, List<Entry> entries, MerkleTree tree) {
        this(checkpoint, batch, List.of(), entries, tree);
    }

    /**
     * Hashes the content and compares it with the header. Does not check the checkpoint's signature.
     *
     * @throws MalformedException if they differ
     */
    public static CertifiedBlock verifyContent(
            Checkpoint checkpoint, List<BatchUnit> batch, List<ControlRecord> records, List<Entry> entries) {
        BlockHeader header = checkpoint.header();
        verifyBatch(header, new Batch(batch, records));
        return new CertifiedBlock(checkpoint, batch, records, entries, verifyEntries(header, entries));
    }

    /** @throws MalformedException unless batch is that of header */
    public static void verifyBatch(BlockHeader header, Batch batch) {
        if (!batch.computeDigest().equals(header.batchDigest())) {
            throw new MalformedException("batch at height=" + header.height() + " differs from its checkpoint");
        }
    }

    /** @throws MalformedException unless entries are exactly those of header */
    public static MerkleTree verifyEntries(BlockHeader header, List<Entry> entries) {
        MerkleTree tree = new MerkleTree(entries);
        if (entries.size() != header.entryCount() || !tree.getRoot().equals(header.entryRoot())) {
            throw new MalformedException("entries at height=" + header.height() + " differ from their checkpoint");
        }
        return tree;
    }

    public BlockHeader getHeader() {
        return checkpoint.header();
    }

    public long getHeight() {
        return checkpoint.header().height();
    }

    public Receipt createReceipt(int entryIndex) {
        return new Receipt(entries.get(entryIndex).computeLeaf(), tree.getPath(entryIndex), checkpoint);
    }
}
