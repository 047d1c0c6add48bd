package org.nauset.simulator.engine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.nauset.protocol.encoding.Bytes;

/** A single-threaded generator with the distributions that the simulation draws from. */
public final class SeededRandom implements RandomGenerator {
    private final SplittableRandom source;

    public SeededRandom(long seed) {
        source = new SplittableRandom(seed);
    }

    @Override
    public long nextLong() {
        return source.nextLong();
    }

    public boolean drawBoolean(double probability) {
        return nextDouble() < probability;
    }

    /** Draws from [minimum, maximum) so that each order of magnitude is equally likely. */
    public long drawLogUniform(long minimum, long maximum) {
        return (long) (minimum * StrictMath.pow((double) maximum / minimum, nextDouble()));
    }

    public int drawOneOf(int... values) {
        return values[nextInt(values.length)];
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(nextInt(elements.size()));
    }

    /** Returns min(count, elements.size()) distinct elements in random order. */
    public <T> List<T> drawSample(List<T> elements, int count) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, this);
        return shuffled.subList(0, Math.min(count, shuffled.size()));
    }

    public Bytes drawBytes(int length) {
        byte[] bytes = new byte[length];
        nextBytes(bytes);
        return Bytes.wrap(bytes);
    }
}
