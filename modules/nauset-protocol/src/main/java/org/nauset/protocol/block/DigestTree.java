package org.nauset.protocol.block;

import java.util.ArrayList;
import java.util.List;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** A tree like {@link MerkleTree}, over given digests: gateways' nonces, or inbox heads. Immutable. */
public final class DigestTree {
    /** The concatenated digests of each level, from the leaves to the root. */
    private final List<Bytes> levels = new ArrayList<>();

    /** @param leaves at least one */
    public DigestTree(List<Digest> leaves) {
        ByteWriter writer = new ByteWriter();
        leaves.forEach(writer::writeDigest);
        Bytes level = writer.toBytes();
        levels.add(level);
        while (level.getLength() > Digest.SIZE_BYTES) {
            level = MerkleTree.appendParentLevel(level, new ByteWriter());
            levels.add(level);
        }
    }

    public Digest getRoot() {
        return Digest.decode(levels.get(levels.size() - 1));
    }

    public int getLeafCount() {
        return levels.get(0).getLength() / Digest.SIZE_BYTES;
    }

    /** The concatenated sibling digests from the leaf upward. */
    public Bytes getPath(int leafIndex) {
        ByteWriter path = new ByteWriter();
        for (int depth = 0; depth < levels.size(); depth++) {
            int offset = ((leafIndex >> depth) ^ 1) * Digest.SIZE_BYTES;
            if (offset < levels.get(depth).getLength()) {
                path.writeFixedBytes(levels.get(depth).slice(offset, Digest.SIZE_BYTES));
            }
        }
        return path.toBytes();
    }
}
