package org.nauset.protocol.block;

import java.util.List;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;

/** The entries that one block adds to one inbox, in position order, with the head that certifies them. */
public record InboxSlice(InboxProof proof, List<Entry> entries) {
    /** The inbox's length before the block. */
    public long getFirstOrdinal() {
        return getEndOrdinal() - entries.size();
    }

    public long getEndOrdinal() {
        return proof.head().endOrdinal();
    }

    public BlockHeader getHeader() {
        return proof.checkpoint().header();
    }

    /**
     * Hashes the entries. Does not check the checkpoint's signature.
     *
     * @throws MalformedException unless the header certifies the head, and the head exactly these entries
     */
    public void verifyContent() {
        proof.verifyPath();
        ByteWriter leafDigests = new ByteWriter(entries.size() * Digest.SIZE_BYTES);
        for (Entry entry : entries) {
            leafDigests.writeDigest(
                    Digest.compute(Domain.LEAF, entry.computeLeaf().encode()));
        }
        if (!InboxHead.computeEntriesDigest(leafDigests.toBytes())
                .equals(proof.head().entriesDigest())) {
            throw new MalformedException(
                    "inbox entries at height=" + getHeader().height() + " differ from their head");
        }
    }
}
