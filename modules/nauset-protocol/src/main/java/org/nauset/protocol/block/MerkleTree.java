package org.nauset.protocol.block;

import java.util.ArrayList;
import java.util.List;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;

/**
 * The binary hash tree over a block's leaf digests. The last node of a level with an odd size moves up unchanged. The
 * root of an empty tree is the zero digest.
 */
public final class MerkleTree {
    /** The encoded leaves, so that a receipt needs no payload. */
    private final Bytes leaves;
    /**
     * The levels above the leaf digests, of which a path needs only one. Each holds its nodes' bytes in one array, which
     * keeps the tree cheap for the garbage collector.
     */
    private final List<Bytes> upperLevels = new ArrayList<>();

    private final Digest root;

    /** Hashes every payload. */
    public MerkleTree(List<Entry> entries) {
        ByteWriter leafWriter = new ByteWriter(Math.multiplyExact(entries.size(), EntryLeaf.SIZE_BYTES));
        for (Entry entry : entries) {
            entry.computeLeaf().write(leafWriter);
        }
        leaves = leafWriter.toBytes();
        ByteWriter leafDigests = new ByteWriter(entries.size() * Digest.SIZE_BYTES);
        for (int index = 0; index < entries.size(); index++) {
            leafDigests.writeDigest(computeLeafDigest(index));
        }
        Bytes level = leafDigests.toBytes();
        while (level.getLength() > Digest.SIZE_BYTES) {
            level = computeParentLevel(level);
            upperLevels.add(level);
        }
        root = level.isEmpty() ? Digest.ZERO : Digest.decode(level);
    }

    public Digest getRoot() {
        return root;
    }

    /** The approximate heap size. */
    public long getSizeBytes() {
        return (long) leaves.getLength() / EntryLeaf.SIZE_BYTES * (EntryLeaf.SIZE_BYTES + Digest.SIZE_BYTES);
    }

    public Bytes getEncodedLeaf(int leafIndex) {
        return leaves.slice(leafIndex * EntryLeaf.SIZE_BYTES, EntryLeaf.SIZE_BYTES);
    }

    /** The concatenated sibling digests from the leaf upward. */
    public Bytes getPath(int leafIndex) {
        ByteWriter path = new ByteWriter(upperLevels.size() * Digest.SIZE_BYTES);
        if ((leafIndex ^ 1) * EntryLeaf.SIZE_BYTES < leaves.getLength()) {
            path.writeDigest(computeLeafDigest(leafIndex ^ 1));
        }
        int index = leafIndex;
        for (Bytes level : upperLevels) {
            index >>= 1;
            int siblingOffset = (index ^ 1) * Digest.SIZE_BYTES;
            if (siblingOffset < level.getLength()) {
                path.writeFixedBytes(level.slice(siblingOffset, Digest.SIZE_BYTES));
            }
        }
        return path.toBytes();
    }

    /** @throws MalformedException if leafIndex or the length of path does not fit leafCount */
    public static Digest computeRoot(Digest leafDigest, long leafIndex, int leafCount, Bytes path) {
        MalformedException.checkRange("leafIndex", leafIndex, 0, leafCount - 1L);
        return ByteReader.decode(path, siblings -> {
            Digest node = leafDigest;
            for (long index = leafIndex, size = leafCount; size > 1; index >>= 1, size = (size + 1) >> 1) {
                if ((index ^ 1) < size) {
                    Digest sibling = siblings.readDigest();
                    boolean isLeft = (index & 1) == 0;
                    ByteWriter pair = new ByteWriter(2 * Digest.SIZE_BYTES)
                            .writeDigest(isLeft ? node : sibling)
                            .writeDigest(isLeft ? sibling : node);
                    node = Digest.compute(Domain.NODE, pair.toBytes());
                }
            }
            return node;
        });
    }

    private Digest computeLeafDigest(int leafIndex) {
        return Digest.compute(Domain.LEAF, getEncodedLeaf(leafIndex));
    }

    private static Bytes computeParentLevel(Bytes level) {
        int pairBytes = 2 * Digest.SIZE_BYTES;
        ByteWriter parents = new ByteWriter(level.getLength() / 2 + Digest.SIZE_BYTES);
        int offset = 0;
        for (; offset + pairBytes <= level.getLength(); offset += pairBytes) {
            parents.writeDigest(Digest.compute(Domain.NODE, level.slice(offset, pairBytes)));
        }
        return parents.writeFixedBytes(level.slice(offset, level.getLength() - offset))
                .toBytes();
    }
}
