package org.nauset.protocol.encoding;

import com.google.common.base.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads canonical encodings from untrusted bytes. Every method throws {@link MalformedException} on truncated,
 * out-of-range or non-canonical input, before it allocates memory for it.
 */
public final class ByteReader {
    /** Rounds, heights, positions and sequences stay below this, so that adding two of them cannot overflow. */
    public static final long MAX_COUNTER = (1L << 62) - 1;

    private final Bytes input;
    private int position;

    public ByteReader(Bytes input) {
        this.input = input;
    }

    /** Reads one value that must span all of input. */
    public static <T> T decode(Bytes input, Function<ByteReader, T> valueReader) {
        ByteReader reader = new ByteReader(input);
        T value = valueReader.apply(reader);
        MalformedException.checkRange("trailingBytes", reader.getRemainingBytes(), 0, 0);
        return value;
    }

    public int readUnsignedByte() {
        return input.getArray()[consumeBytes(1)] & 0xFF;
    }

    /** Returns the next {@link #readUnsignedByte} without consuming it. */
    public int peekUnsignedByte() {
        int value = readUnsignedByte();
        position--;
        return value;
    }

    /** Returns true, and consumes the next byte, if there is one and it equals expectedValue. */
    public boolean consumeByteIfEqual(int expectedValue) {
        boolean isEqual = getRemainingBytes() > 0 && peekUnsignedByte() == expectedValue;
        position += isEqual ? 1 : 0;
        return isEqual;
    }

    /** Returns true, and consumes the next bytes, if they equal expected. */
    public boolean consumeBytesIfEqual(Bytes expected) {
        boolean isEqual = getRemainingBytes() >= expected.getLength()
                && input.slice(position, expected.getLength()).equals(expected);
        position += isEqual ? expected.getLength() : 0;
        return isEqual;
    }

    public boolean readBoolean() {
        return MalformedException.checkRange("boolean", readUnsignedByte(), 0, 1) == 1;
    }

    public int readUnsignedShort() {
        return readUnsignedByte() << 8 | readUnsignedByte();
    }

    public int readInt() {
        return (int) ByteWriter.INT.get(input.getArray(), consumeBytes(Integer.BYTES));
    }

    /** Returns the next {@link #readInt} without consuming it. */
    public int peekInt() {
        int value = readInt();
        position -= Integer.BYTES;
        return value;
    }

    /** Reads a 4-byte value from 0 to maximum. */
    public int readCount(String name, int maximum) {
        return (int) MalformedException.checkRange(name, readInt(), 0, maximum);
    }

    public long readLong() {
        return (long) ByteWriter.LONG.get(input.getArray(), consumeBytes(Long.BYTES));
    }

    /** Reads an 8-byte value from 0 to {@link #MAX_COUNTER}. */
    public long readCounter(String name) {
        return MalformedException.checkRange(name, readLong(), 0, MAX_COUNTER);
    }

    public Digest readDigest() {
        return Digest.readFrom(input.getArray(), consumeBytes(Digest.SIZE_BYTES));
    }

    /** Returns a slice of the input. */
    public Bytes readFixedBytes(int length) {
        return input.slice(consumeBytes(length) - input.getOffset(), length);
    }

    /** Returns a copy, for small values that outlive a large input. */
    public Bytes copyFixedBytes(int length) {
        return Bytes.wrap(readFixedBytes(length).toByteArray());
    }

    /** Returns a slice of the input. */
    public Bytes readBytes() {
        return readFixedBytes(readInt());
    }

    /** Reads UTF-8 text of at most maxBytes. */
    public String readString(String name, int maxBytes) {
        byte[] encoded = readFixedBytes(readCount(name + "Bytes", maxBytes)).toByteArray();
        if (!Utf8.isWellFormed(encoded)) {
            throw new MalformedException(name + " is not valid UTF-8");
        }
        return new String(encoded, StandardCharsets.UTF_8);
    }

    public BitSet readBitSet(String name, int bitCount) {
        byte[] bitmap =
                readFixedBytes(readCount(name + "Bytes", (bitCount + 7) / 8)).toByteArray();
        BitSet bits = BitSet.valueOf(bitmap);
        // The lower limit rejects a trailing zero byte.
        MalformedException.checkRange(name + "Length", bits.length(), bitmap.length * 8L - 7, bitCount);
        return bits;
    }

    public <T> List<T> readList(String name, int maxCount, Function<ByteReader, T> elementReader) {
        int count = readCount(name, Math.min(maxCount, getRemainingBytes()));
        List<T> elements = new ArrayList<>(Math.min(count, 1024));
        for (int index = 0; index < count; index++) {
            elements.add(elementReader.apply(this));
        }
        return Collections.unmodifiableList(elements);
    }

    public <T> @Nullable T readOptional(Function<ByteReader, T> valueReader) {
        return readBoolean() ? valueReader.apply(this) : null;
    }

    public void skipBytes(int byteCount) {
        consumeBytes(byteCount);
    }

    /** The number of consumed bytes. */
    public int getPosition() {
        return position;
    }

    /** The bytes consumed since {@link #getPosition} returned startPosition, as a slice of the input. */
    public Bytes getBytesSince(int startPosition) {
        return input.slice(startPosition, position - startPosition);
    }

    public int getRemainingBytes() {
        return input.getLength() - position;
    }

    /** Returns the array index of the first consumed byte. */
    private int consumeBytes(int byteCount) {
        MalformedException.checkRange("fieldBytes", byteCount, 0, getRemainingBytes());
        position += byteCount;
        return input.getOffset() + position - byteCount;
    }
}
