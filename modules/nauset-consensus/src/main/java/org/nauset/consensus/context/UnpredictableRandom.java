package org.nauset.consensus.context;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.random.RandomGenerator;

/** A keyed hash of a counter. It is deterministic, but a peer that sees some outputs learns neither the seed nor others. */
final class UnpredictableRandom implements RandomGenerator {
    private final HashFunction hashFunction;
    private long outputCount;

    UnpredictableRandom(long seed, String purpose) {
        hashFunction = Hashing.sipHash24(seed, purpose.hashCode());
    }

    @Override
    public long nextLong() {
        return hashFunction.hashLong(outputCount++).asLong();
    }
}
