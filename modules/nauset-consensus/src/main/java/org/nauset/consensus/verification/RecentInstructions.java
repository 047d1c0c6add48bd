package org.nauset.consensus.verification;

import org.nauset.protocol.encoding.Digest;

/**
 * The sequence numbers that recent units have held, in a direct-mapped table of bit sets with 64 numbers each. It serves only the
 * estimate of the load, in which an evicted number counts again.
 */
final class RecentInstructions {
    /** 512 KiB: a few times the gateways that have an open instruction. */
    private static final int INDEX_BITS = 15;

    /** 2^64 divided by the golden ratio, which spreads consecutive keys over the high bits. */
    private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

    private final long[] keys = new long[1 << INDEX_BITS];
    private final long[] bitSets = new long[1 << INDEX_BITS];

    /** Records the numbers from firstSequence to endSequence, exclusive, and returns how many of them are new. */
    int countNewInstructions(Digest gatewayId, long firstSequence, long endSequence) {
        int newCount = 0;
        for (long sequence = firstSequence; sequence < endSequence; ) {
            long key = (gatewayId.word0() + sequence / Long.SIZE) * HASH_MULTIPLIER;
            int index = (int) (key >>> (Long.SIZE - INDEX_BITS));
            int bitCount = (int) Math.min(endSequence - sequence, Long.SIZE - sequence % Long.SIZE);
            long addedBits = (-1L >>> (Long.SIZE - bitCount)) << (sequence % Long.SIZE);
            long knownBits = keys[index] == key ? bitSets[index] : 0;
            newCount += Long.bitCount(addedBits & ~knownBits);
            keys[index] = key;
            bitSets[index] = knownBits | addedBits;
            sequence += bitCount;
        }
        return newCount;
    }
}
