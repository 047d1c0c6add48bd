package org.nauset.protocol.block;

import java.util.ArrayList;
import java.util.List;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** A tree like {@link MerkleTree}, with gateways' nonces in place of the leaf digests. Immutable. */
public final class NonceTree {
    /** The concatenated digests of each level, from the nonces to the root. */
    private final List<Bytes> levels = new ArrayList<>();

    /** @param nonces at least one */
    public NonceTree(List<Digest> nonces) {
        ByteWriter writer = new ByteWriter();
        nonces.forEach(writer::writeDigest);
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

    public int getNonceCount() {
        return levels.get(0).getLength() / Digest.SIZE_BYTES;
    }

    /** The concatenated sibling digests from the nonce upward. */
    public Bytes getPath(int nonceIndex) {
        ByteWriter path = new ByteWriter();
        for (int depth = 0; depth < levels.size(); depth++) {
            int offset = ((nonceIndex >> depth) ^ 1) * Digest.SIZE_BYTES;
            if (offset < levels.get(depth).getLength()) {
                path.writeFixedBytes(levels.get(depth).slice(offset, Digest.SIZE_BYTES));
            }
        }
        return path.toBytes();
    }
}
