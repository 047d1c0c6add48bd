package org.nauset.protocol.block;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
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
    /**
     * The 4-byte offset of each leaf and of their end; the encoded leaves, so that a receipt needs no payload; and then each level
     * above the leaf digests, of which a path needs only one. One array keeps the tree cheap for the garbage collector.
     */
    private final Bytes content;

    private final int leafCount;
    private final Digest root;

    /** Hashes every payload whose digest its entry does not know. */
    public MerkleTree(List<Entry> entries) {
        leafCount = entries.size();
        List<? extends EntryRun> runs = EntryList.listRuns(entries);
        int tableBytes = Math.multiplyExact(leafCount + 1, Integer.BYTES);
        int endOffset = tableBytes;
        for (EntryRun run : runs) {
            endOffset = Math.addExact(endOffset, run.getLeafBytes());
        }
        // Each of the fewer than Integer.SIZE levels may repeat one node.
        ByteWriter writer = new ByteWriter(
                Math.addExact(endOffset, (leafCount + Math.min(leafCount, Integer.SIZE)) * Digest.SIZE_BYTES));
        writer.writeZeros(tableBytes);
        Bytes buffer = Bytes.wrap(writer.toBytes().getArray());
        ByteBuffer table = buffer.toByteBuffer();
        ByteWriter leafDigests = new ByteWriter(leafCount * Digest.SIZE_BYTES);
        for (EntryRun run : runs) {
            for (int index = 0; index < run.getEntryCount(); index++) {
                int offset = writer.getLength();
                table.putInt(offset);
                run.writeLeaf(index, writer);
                Digest.computeInto(leafDigests, Domain.LEAF, buffer, offset, writer.getLength() - offset);
            }
        }
        if (writer.getLength() != endOffset) {
            throw new IllegalStateException(
                    "the leaves end at offset=" + writer.getLength() + "; expected " + endOffset);
        }
        table.putInt(endOffset);
        root = appendLevels(leafDigests.toBytes(), writer);
        content = writer.toBytes();
    }

    private MerkleTree(Bytes content, int leafCount, Digest root) {
        this.content = content;
        this.leafCount = leafCount;
        this.root = root;
    }

    public Digest getRoot() {
        return root;
    }

    public int getSizeBytes() {
        return content.getLength();
    }

    /** Returns a tree that uses {@link #getSizeBytes} bytes of array, and is valid until the caller overwrites them. */
    public MerkleTree copyInto(byte[] array, int offset) {
        System.arraycopy(content.getArray(), content.getOffset(), array, offset, content.getLength());
        return new MerkleTree(Bytes.wrap(array).slice(offset, content.getLength()), leafCount, root);
    }

    public Bytes getEncodedLeaf(int leafIndex) {
        int offset = getLeafOffset(Objects.checkIndex(leafIndex, leafCount));
        return content.slice(offset, getLeafOffset(leafIndex + 1) - offset);
    }

    public Digest computeLeafDigest(int leafIndex) {
        return Digest.compute(Domain.LEAF, getEncodedLeaf(leafIndex));
    }

    /** The concatenated sibling digests from the leaf upward. */
    public Bytes getPath(int leafIndex) {
        ByteWriter path =
                new ByteWriter((Integer.SIZE - Integer.numberOfLeadingZeros(leafCount - 1)) * Digest.SIZE_BYTES);
        if ((leafIndex ^ 1) < leafCount) {
            path.writeDigest(computeLeafDigest(leafIndex ^ 1));
        }
        int levelOffset = getLeafOffset(leafCount);
        for (int index = leafIndex >> 1, size = (leafCount + 1) >> 1; size > 1; index >>= 1, size = (size + 1) >> 1) {
            if ((index ^ 1) < size) {
                path.writeFixedBytes(content.slice(levelOffset + (index ^ 1) * Digest.SIZE_BYTES, Digest.SIZE_BYTES));
            }
            levelOffset += size * Digest.SIZE_BYTES;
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

    private int getLeafOffset(int leafIndex) {
        return new ByteReader(content.slice(leafIndex * Integer.BYTES, Integer.BYTES)).readInt();
    }

    /** Writes each level above the concatenated leafDigests, and returns the root. */
    private static Digest appendLevels(Bytes leafDigests, ByteWriter writer) {
        Bytes level = leafDigests;
        while (level.getLength() > Digest.SIZE_BYTES) {
            level = appendParentLevel(level, writer);
        }
        return level.isEmpty() ? Digest.ZERO : Digest.decode(level);
    }

    static Bytes appendParentLevel(Bytes level, ByteWriter writer) {
        int pairBytes = 2 * Digest.SIZE_BYTES;
        int startOffset = writer.getLength();
        int offset = 0;
        for (; offset + pairBytes <= level.getLength(); offset += pairBytes) {
            Digest.computeInto(writer, Domain.NODE, level, offset, pairBytes);
        }
        writer.writeFixedBytes(level.slice(offset, level.getLength() - offset));
        return writer.toBytes().slice(startOffset, writer.getLength() - startOffset);
    }
}
