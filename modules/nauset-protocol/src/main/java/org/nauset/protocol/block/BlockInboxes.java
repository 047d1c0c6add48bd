package org.nauset.protocol.block;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;

/** What one block adds to each inbox, and the heads that certify it. Immutable. */
public final class BlockInboxes {
    /** Those of a block from before protocol version 4. */
    public static final BlockInboxes NONE = new BlockInboxes(InboxLengths.NONE, new int[0][], List.of());

    private final InboxLengths lengths;

    /** By head index. */
    private final int[][] entryIndexes;

    private final List<InboxHead> heads;

    private BlockInboxes(InboxLengths lengths, int[][] entryIndexes, List<InboxHead> heads) {
        this.lengths = lengths;
        this.entryIndexes = entryIndexes;
        this.heads = heads;
    }

    /**
     * @param tree the tree over entries, which are those of the block
     * @throws MalformedException if lengths lack a recipient
     */
    public static BlockInboxes compute(InboxLengths lengths, List<Entry> entries, MerkleTree tree) {
        int[][] entryIndexes = lengths.routeEntries(entries);
        List<InboxHead> heads = new ArrayList<>(entryIndexes.length);
        for (int headIndex = 0; headIndex < entryIndexes.length; headIndex++) {
            ByteWriter leafDigests = new ByteWriter(entryIndexes[headIndex].length * Digest.SIZE_BYTES);
            for (int entryIndex : entryIndexes[headIndex]) {
                leafDigests.writeDigest(tree.computeLeafDigest(entryIndex));
            }
            heads.add(new InboxHead(
                    lengths.getMemberIndex(headIndex),
                    lengths.getEndOrdinal(headIndex),
                    InboxHead.computeEntriesDigest(leafDigests.toBytes())));
        }
        return new BlockInboxes(lengths, entryIndexes, Collections.unmodifiableList(heads));
    }

    public Digest computeRoot() {
        return InboxHead.computeRoot(heads);
    }

    public InboxLengths getLengths() {
        return lengths;
    }

    /** One per member of the block's committee, by ascending member index. */
    public List<InboxHead> getHeads() {
        return heads;
    }

    /** The inbox's length after the block; 0 unless the member is in the block's committee. */
    public long getEndOrdinal(int memberIndex) {
        int headIndex = lengths.findHeadIndex(memberIndex);
        return headIndex < 0 ? 0 : lengths.getEndOrdinal(headIndex);
    }

    /** The inbox's length before the block; 0 unless the member is in the block's committee. */
    public long getFirstOrdinal(int memberIndex) {
        return getEndOrdinal(memberIndex) - getEntryIndexes(memberIndex).size();
    }

    /** The ascending indexes of the block's entries that are addressed to the member. */
    public List<Integer> getEntryIndexes(int memberIndex) {
        int headIndex = lengths.findHeadIndex(memberIndex);
        return headIndex < 0 ? List.of() : Collections.unmodifiableList(Ints.asList(entryIndexes[headIndex]));
    }
}
