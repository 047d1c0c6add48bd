package org.nauset.validator.api;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.EntryList;
import org.nauset.protocol.block.EntryRun;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.grpc.LeafProof;
import org.nauset.protocol.grpc.ReceiptBatch;

/**
 * The receipts of one block, indexed by client. It holds no payload and no object per entry.
 */
final class ReceiptBlock {
    static final int NO_INDEX = -1;

    private static final int OBJECT_BYTES = 1_024;

    private final long height;
    private final ByteString checkpoint;
    private final MerkleTree tree;
    /** Random, because a member can choose the leading bits of its gateways' IDs. */
    private final long hashMultiplier = ThreadLocalRandom.current().nextLong() | 1;
    /** A hash table with linear probing: the index of each client's first entry. */
    private final int[] firstIndexes;
    /** For each entry, the index of its client's next one. */
    private final int[] nextIndexes;

    /** @param tree the block's tree, or a copy of it */
    ReceiptBlock(CertifiedBlock block, MerkleTree tree) {
        height = block.getHeight();
        checkpoint = ApiMessages.toByteString(block.checkpoint().encode());
        this.tree = tree;
        List<? extends EntryRun> runs = EntryList.listRuns(block.entries());
        nextIndexes = new int[block.entries().size()];
        firstIndexes = new int[runs.size() * 3 / 2 + 1];
        Arrays.fill(firstIndexes, NO_INDEX);
        int slot = 0;
        int index = nextIndexes.length;
        Digest slotClientId = null;
        for (EntryRun run : runs.reversed()) {
            if (!run.clientId().equals(slotClientId)) {
                slotClientId = run.clientId();
                slot = findSlot(slotClientId);
            }
            for (int count = run.getEntryCount(); count > 0; count--) {
                nextIndexes[--index] = firstIndexes[slot];
                firstIndexes[slot] = index;
            }
        }
    }

    long getHeight() {
        return height;
    }

    int getTreeBytes() {
        return tree.getSizeBytes();
    }

    long getIndexBytes() {
        return OBJECT_BYTES + (long) Integer.BYTES * (firstIndexes.length + nextIndexes.length);
    }

    /** The index of the client's first entry, or NO_INDEX. */
    int findFirstIndex(Digest clientId) {
        return firstIndexes[findSlot(clientId)];
    }

    /** The index of the same client's entry with the next ordinal, or NO_INDEX. */
    int getNextIndex(int index) {
        return nextIndexes[index];
    }

    EntryLeaf getLeaf(int index) {
        return EntryLeaf.read(new ByteReader(tree.getEncodedLeaf(index)));
    }

    ReceiptBatch.Builder createBatch() {
        return ReceiptBatch.newBuilder().setCheckpoint(checkpoint);
    }

    LeafProof createProof(int index) {
        return ApiMessages.encodeProof(tree.getEncodedLeaf(index), tree.getPath(index));
    }

    private int findSlot(Digest clientId) {
        int slot = (int) Math.unsignedMultiplyHigh(clientId.word0() * hashMultiplier, firstIndexes.length);
        while (firstIndexes[slot] != NO_INDEX
                && !getLeaf(firstIndexes[slot]).clientId().equals(clientId)) {
            slot = (slot + 1) % firstIndexes.length;
        }
        return slot;
    }
}
