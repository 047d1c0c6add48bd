package org.nauset.consensus.collection;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.MalformedException;

/** An immutable set of heights, positions or file numbers. Its size and its operations' costs follow its range count. */
public final class LongRanges implements Iterable<Long> {
    /** Both bounds are inclusive. */
    public record Range(long first, long last) {}

    private interface Membership {
        boolean isMember(boolean isInLeft, boolean isInRight);
    }

    /** The result of a search without a match. */
    public static final long NONE = -1;

    public static final LongRanges EMPTY = new LongRanges(new long[0]);

    /** Strictly ascending: each range's first value, then the value after its last. */
    private final long[] bounds;

    private LongRanges(long[] bounds) {
        this.bounds = bounds;
    }

    public static LongRanges of(long value) {
        return of(value, value);
    }

    /** The values from first to last inclusive; empty if last < first. */
    public static LongRanges of(long first, long last) {
        return last < first ? EMPTY : new LongRanges(new long[] {first, last + 1});
    }

    public static LongRanges ofValues(LongStream values) {
        return ofRanges(values.sorted().mapToObj(value -> new Range(value, value)));
    }

    /** The union of ranges, which may be empty, overlap or come in any order. */
    public static LongRanges ofRanges(Stream<Range> ranges) {
        List<Range> sortedRanges = ranges.filter(range -> range.first() <= range.last())
                .sorted(Comparator.comparingLong(Range::first))
                .toList();
        long[] bounds = new long[2 * sortedRanges.size()];
        int boundCount = 0;
        for (Range range : sortedRanges) {
            if (boundCount == 0 || range.first() > bounds[boundCount - 1]) {
                bounds[boundCount] = range.first();
                boundCount += 2;
            }
            bounds[boundCount - 1] = Math.max(bounds[boundCount - 1], range.last() + 1);
        }
        return new LongRanges(Arrays.copyOf(bounds, boundCount));
    }

    /** Every counter value >= first. */
    public static LongRanges from(long first) {
        return of(first, ByteReader.MAX_COUNTER);
    }

    /** @throws MalformedException unless at most maxRangeCount ranges follow, ascending and not adjacent */
    public static LongRanges read(ByteReader reader, int maxRangeCount) {
        List<Range> ranges = reader.readList(
                "rangeCount", maxRangeCount, input -> new Range(input.readCounter("first"), input.readCounter("last")));
        long minimum = 0;
        for (Range range : ranges) {
            MalformedException.checkRange("first", range.first(), minimum, range.last());
            minimum = range.last() + 2;
        }
        return ofRanges(ranges.stream());
    }

    public void write(ByteWriter writer) {
        writer.writeList(
                listRanges(), (range, output) -> output.writeLong(range.first()).writeLong(range.last()));
    }

    public LongRanges unite(LongRanges other) {
        return other.isEmpty() ? this : combineWith(other, (isInLeft, isInRight) -> isInLeft || isInRight);
    }

    public LongRanges intersect(LongRanges other) {
        return combineWith(other, (isInLeft, isInRight) -> isInLeft && isInRight);
    }

    public LongRanges subtract(LongRanges other) {
        return other.isEmpty() ? this : combineWith(other, (isInLeft, isInRight) -> isInLeft && !isInRight);
    }

    /** The quotients of the values, rounded down. */
    public LongRanges divideValues(long divisor) {
        return ofRanges(listRanges().stream().map(range -> new Range(range.first() / divisor, range.last() / divisor)));
    }

    /** The numbers whose quotient by divisor is in this set. */
    public LongRanges expandValues(long divisor) {
        return new LongRanges(
                Arrays.stream(bounds).map(bound -> bound * divisor).toArray());
    }

    public boolean isEmpty() {
        return bounds.length == 0;
    }

    public boolean contains(long value) {
        return countBoundsUpTo(value) % 2 == 1;
    }

    public boolean containsAll(LongRanges other) {
        return other.subtract(this).isEmpty();
    }

    /** True if the set has a value from first to last inclusive. */
    public boolean containsAny(long first, long last) {
        long next = findNext(first);
        return next != NONE && next <= last;
    }

    /** The lowest value, or NONE. */
    public long getFirst() {
        return isEmpty() ? NONE : bounds[0];
    }

    /** The highest value, or NONE. */
    public long getLast() {
        return isEmpty() ? NONE : bounds[bounds.length - 1] - 1;
    }

    /** The lowest member >= value, or NONE. */
    public long findNext(long value) {
        int index = countBoundsUpTo(value);
        if (index % 2 == 1) {
            return value;
        }
        return index < bounds.length ? bounds[index] : NONE;
    }

    /** The highest member <= value, or NONE. */
    public long findPrevious(long value) {
        int index = countBoundsUpTo(value);
        if (index % 2 == 1) {
            return value;
        }
        return index > 0 ? bounds[index - 1] - 1 : NONE;
    }

    /** The lowest number >= value that is not a member. */
    public long findAbsent(long value) {
        int index = countBoundsUpTo(value);
        return index % 2 == 1 ? bounds[index] : value;
    }

    public long countValues() {
        return listRanges().stream()
                .mapToLong(range -> range.last() - range.first() + 1)
                .sum();
    }

    /** In ascending order. */
    public List<Range> listRanges() {
        return IntStream.range(0, bounds.length / 2)
                .mapToObj(index -> new Range(bounds[2 * index], bounds[2 * index + 1] - 1))
                .toList();
    }

    /** In ascending order. */
    public LongStream streamValues() {
        return LongStream.iterate(getFirst(), value -> value != NONE, value -> findNext(value + 1));
    }

    @Override
    public Iterator<Long> iterator() {
        return streamValues().iterator();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LongRanges ranges && Arrays.equals(bounds, ranges.bounds);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bounds);
    }

    /** For example {@code [1-99, 120]}. */
    @Override
    public String toString() {
        return listRanges().stream()
                .map(range -> range.first() + (range.first() == range.last() ? "" : "-" + range.last()))
                .collect(Collectors.joining(", ", "[", "]"));
    }

    private int countBoundsUpTo(long value) {
        int index = Arrays.binarySearch(bounds, value);
        return index >= 0 ? index + 1 : -index - 1;
    }

    private long getBound(int index) {
        return index < bounds.length ? bounds[index] : Long.MAX_VALUE;
    }

    private LongRanges combineWith(LongRanges other, Membership membership) {
        long[] result = new long[bounds.length + other.bounds.length];
        int resultCount = 0;
        int leftIndex = 0;
        int rightIndex = 0;
        while (leftIndex + rightIndex < result.length) {
            long bound = Math.min(getBound(leftIndex), other.getBound(rightIndex));
            leftIndex += getBound(leftIndex) == bound ? 1 : 0;
            rightIndex += other.getBound(rightIndex) == bound ? 1 : 0;
            if (membership.isMember(leftIndex % 2 == 1, rightIndex % 2 == 1) != (resultCount % 2 == 1)) {
                result[resultCount++] = bound;
            }
        }
        return resultCount == 0 ? EMPTY : new LongRanges(Arrays.copyOf(result, resultCount));
    }
}
