package org.nauset.validator.api;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.MerkleTree;

/**
 * The receipts of the newest consecutive blocks. Their trees are copied into large, reused arrays, which the garbage
 * collector never moves; as ordinary objects they would lengthen every pause (journal/receipt-delivery.md). One thread
 * adds blocks, and any may search them.
 */
final class RecentBlocks {
    /** 13 s of the shortest rounds. A gateway fails over within about 2 s. */
    static final int MAX_BLOCK_COUNT = 256;

    /** An entry takes 133 bytes, so this holds 10 s up to about 120,000 entries per second. */
    private static final long MAX_SIZE_BYTES = 160 << 20;

    /** With its object header, one region of a validator's heap. */
    private static final int SLAB_BYTES = (8 << 20) - 64;

    /** A tree above the usual slab gets a larger one, for this many of its size. */
    private static final int LARGE_TREES_PER_SLAB = 3;

    private static final class Slab {
        final byte[] bytes;
        int usedBytes;
        long lastHeight;

        Slab(int sizeBytes) {
            bytes = new byte[sizeBytes];
        }
    }

    private final long maxSizeBytes;
    private final int slabBytes;

    /** Oldest first. Guarded by the monitor of this object. */
    private final List<ReceiptBlock> blocks = new ArrayList<>();

    // Only the adding thread uses these fields.
    private final Deque<Slab> slabs = new ArrayDeque<>();
    private @Nullable Slab spareSlab;
    private long sizeBytes;

    RecentBlocks() {
        this(Math.min(MAX_SIZE_BYTES, Runtime.getRuntime().maxMemory() / 8), SLAB_BYTES);
    }

    RecentBlocks(long maxSizeBytes, int slabBytes) {
        this.maxSizeBytes = maxSizeBytes;
        this.slabBytes = slabBytes;
    }

    /** Returns the block's receipts, which stay valid until the next call. */
    ReceiptBlock addBlock(CertifiedBlock block) {
        ReceiptBlock receipts = new ReceiptBlock(block, copyTree(block));
        synchronized (this) {
            boolean isJump = !blocks.isEmpty() && blocks.getLast().getHeight() + 1 != block.getHeight();
            blocks.add(receipts);
            sizeBytes += computeBytesOutsideSlabs(receipts);
            while (blocks.size() > 1 && (isJump || blocks.size() > MAX_BLOCK_COUNT || sizeBytes > maxSizeBytes)) {
                removeOldestBlock();
            }
        }
        return receipts;
    }

    /** Runs search on the blocks, oldest first. It must keep no block or proof, because their memory is reused. */
    synchronized boolean searchBlocks(Predicate<List<ReceiptBlock>> search) {
        return search.test(blocks);
    }

    /** Long.MAX_VALUE if there is no block. */
    synchronized long getFirstHeight() {
        return blocks.isEmpty() ? Long.MAX_VALUE : blocks.getFirst().getHeight();
    }

    private MerkleTree copyTree(CertifiedBlock block) {
        MerkleTree tree = block.tree();
        if (!fitsSlab(tree.getSizeBytes())) {
            return tree;
        }
        if (slabs.isEmpty() || slabs.getLast().usedBytes + tree.getSizeBytes() > slabs.getLast().bytes.length) {
            slabs.add(
                    spareSlab != null && spareSlab.bytes.length >= tree.getSizeBytes()
                            ? spareSlab
                            : new Slab(computeSlabBytes(tree.getSizeBytes())));
            spareSlab = null;
            sizeBytes += slabs.getLast().bytes.length;
        }
        Slab slab = slabs.getLast();
        MerkleTree copy = tree.copyInto(slab.bytes, slab.usedBytes);
        slab.usedBytes += tree.getSizeBytes();
        slab.lastHeight = block.getHeight();
        return copy;
    }

    private boolean fitsSlab(int treeBytes) {
        return treeBytes <= slabBytes || computeSlabBytes(treeBytes) <= maxSizeBytes / 4;
    }

    private int computeSlabBytes(int treeBytes) {
        long largeBytes = Math.ceilDiv((long) LARGE_TREES_PER_SLAB * treeBytes, slabBytes) * slabBytes;
        return treeBytes <= slabBytes ? slabBytes : Math.clamp(largeBytes, 0, Integer.MAX_VALUE);
    }

    private void removeOldestBlock() {
        sizeBytes -= computeBytesOutsideSlabs(blocks.removeFirst());
        while (!slabs.isEmpty() && slabs.getFirst().lastHeight < getFirstHeight()) {
            spareSlab = slabs.removeFirst();
            spareSlab.usedBytes = 0;
            sizeBytes -= spareSlab.bytes.length;
        }
    }

    private long computeBytesOutsideSlabs(ReceiptBlock block) {
        return block.getIndexBytes() + (fitsSlab(block.getTreeBytes()) ? 0 : block.getTreeBytes());
    }
}
