package org.nauset.lab.history;

import com.google.common.hash.Hashing;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.encoding.Bytes;

/**
 * 64-bit hashes of entries. The hash of a set of entries is the sum of their hashes modulo 2^64. Each covers the entry's
 * position, so the sum commits to the order although it can be computed in any order and in parallel.
 */
public final class EntryHashes {
    private EntryHashes() {}

    /** Covers position, kind, member, gateway, ordinal, sequence, payload and attributes. */
    public static long computeHash(EntryLeaf leaf) {
        return leaf.computeDigest().word0();
    }

    /** Also covers the plaintext, which only the parties know. */
    public static long computeDeliveryHash(EntryLeaf leaf, Bytes plaintext) {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(computeHash(leaf))
                .putBytes(plaintext.toByteArray())
                .hash()
                .asLong();
    }
}
