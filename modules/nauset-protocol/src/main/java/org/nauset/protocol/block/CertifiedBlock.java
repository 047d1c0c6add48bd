package org.nauset.protocol.block;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.encoding.MalformedException;

/** A block whose content matches its checkpoint's header. Immutable. */
public record CertifiedBlock(
        Checkpoint checkpoint,
        List<BatchUnit> batch,
        List<ControlRecord> records,
        List<Entry> entries,
        MerkleTree tree,
        BlockInboxes inboxes) {
    /** A block without control records and inboxes. */
    public CertifiedBlock(Checkpoint checkpoint, List<BatchUnit> batch, List<Entry> entries, MerkleTree tree) {
        this(checkpoint, batch, List.of(), entries, tree, BlockInboxes.NONE);
    }

    /**
     * Hashes the content and compares it with the header. Does not check the checkpoint's signature.
     *
     * @throws MalformedException if they differ
     */
    public static CertifiedBlock verifyContent(
            Checkpoint checkpoint,
            List<BatchUnit> batch,
            List<ControlRecord> records,
            InboxLengths inboxLengths,
            List<Entry> entries) {
        BlockHeader header = checkpoint.header();
        verifyBatch(header, new Batch(batch, records));
        MerkleTree tree = verifyEntries(header, entries);
        BlockInboxes inboxes = BlockInboxes.compute(inboxLengths, entries, tree);
        if (!inboxes.computeRoot().equals(header.inboxRoot())) {
            throw new MalformedException(
                    "inbox lengths at height=" + header.height() + " differ from their checkpoint");
        }
        return new CertifiedBlock(checkpoint, batch, records, entries, tree, inboxes);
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

    /** Returns null if the block has inboxes, but none for the member. */
    public @Nullable InboxProof createInboxProof(int memberIndex) {
        return InboxProof.create(checkpoint, inboxes.getHeads(), memberIndex);
    }

    /** Returns null unless the block holds that ordinal of the member's inbox. */
    public @Nullable InboxSlice findInboxSlice(int memberIndex, long ordinal) {
        if (ordinal < inboxes.getFirstOrdinal(memberIndex) || ordinal >= inboxes.getEndOrdinal(memberIndex)) {
            return null;
        }
        return new InboxSlice(
                Objects.requireNonNull(createInboxProof(memberIndex)),
                inboxes.getEntryIndexes(memberIndex).stream().map(entries::get).toList());
    }

    public Receipt createReceipt(int entryIndex) {
        return new Receipt(entries.get(entryIndex).computeLeaf(), tree.getPath(entryIndex), checkpoint);
    }
}
