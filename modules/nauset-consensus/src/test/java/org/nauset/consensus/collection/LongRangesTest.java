package org.nauset.consensus.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

class LongRangesTest {
    private static final int VALUE_COUNT = 24;

    @Test
    void agreesWithABitSet() {
        Random random = new Random(1);
        for (int trial = 0; trial < 500; trial++) {
            long leftBits = random.nextLong(1L << random.nextInt(VALUE_COUNT));
            long rightBits = random.nextLong(1L << random.nextInt(VALUE_COUNT));
            LongRanges left = decodeBits(leftBits);
            LongRanges right = decodeBits(rightBits);

            assertThat(left.unite(right)).isEqualTo(decodeBits(leftBits | rightBits));
            assertThat(left.intersect(right)).isEqualTo(decodeBits(leftBits & rightBits));
            assertThat(left.subtract(right)).isEqualTo(decodeBits(leftBits & ~rightBits));
            assertThat(left.countValues()).isEqualTo(Long.bitCount(leftBits));
            BitSet expected = BitSet.valueOf(new long[] {leftBits});
            for (int value = 0; value <= VALUE_COUNT; value++) {
                assertThat(left.contains(value)).isEqualTo(expected.get(value));
                assertThat(left.findNext(value)).isEqualTo(expected.nextSetBit(value));
                assertThat(left.findPrevious(value)).isEqualTo(expected.previousSetBit(value));
                assertThat(left.findAbsent(value)).isEqualTo(expected.nextClearBit(value));
                assertThat(left.divideValues(3).contains(value))
                        .isEqualTo(!expected.get(3 * value, 3 * value + 3).isEmpty());
                assertThat(left.expandValues(3).contains(value)).isEqualTo(expected.get(value / 3));
            }
            ByteWriter writer = new ByteWriter();
            left.write(writer);
            assertThat(LongRanges.read(new ByteReader(writer.toBytes()), VALUE_COUNT))
                    .isEqualTo(left);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 1, 5, 6", "1, 2, 3, 4", "5, 6, 1, 2", "-1, 2, 5, 6"})
    void rejectsEmptyAdjacentUnorderedAndNegativeRanges(long first, long last, long nextFirst, long nextLast) {
        Bytes encoded = new ByteWriter()
                .writeInt(2)
                .writeLong(first)
                .writeLong(last)
                .writeLong(nextFirst)
                .writeLong(nextLast)
                .toBytes();

        assertThatThrownBy(() -> LongRanges.read(new ByteReader(encoded), 2)).isInstanceOf(MalformedException.class);
    }

    private static LongRanges decodeBits(long bits) {
        return LongRanges.ofValues(BitSet.valueOf(new long[] {bits}).stream().asLongStream());
    }
}
