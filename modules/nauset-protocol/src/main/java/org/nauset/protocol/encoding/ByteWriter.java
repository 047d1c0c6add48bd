package org.nauset.protocol.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes the canonical encoding that {@link ByteReader} reads. */
public final class ByteWriter {
    public static final int DEFAULT_CAPACITY_BYTES = 256;

    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private byte[] array;
    private int length;

    public ByteWriter() {
        this(DEFAULT_CAPACITY_BYTES);
    }

    public ByteWriter(int expectedBytes) {
        array = new byte[expectedBytes];
    }

    public ByteWriter writeUnsignedByte(int value) {
        MalformedException.checkRange("unsignedByte", value, 0, 0xFF);
        int start = reserveBytes(1);
        array[start] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeUnsignedByte(value ? 1 : 0);
    }

    public ByteWriter writeUnsignedShort(int value) {
        return writeUnsignedByte(value >> 8).writeUnsignedByte(value & 0xFF);
    }

    public ByteWriter writeInt(int value) {
        int start = reserveBytes(Integer.BYTES);
        INT.set(array, start, value);
        return this;
    }

    public ByteWriter writeLong(long value) {
        int start = reserveBytes(Long.BYTES);
        LONG.set(array, start, value);
        return this;
    }

    public ByteWriter writeDigest(Digest digest) {
        return writeLong(digest.word0())
                .writeLong(digest.word1())
                .writeLong(digest.word2())
                .writeLong(digest.word3());
    }

    /** Writes bytes without a length. */
    public ByteWriter writeFixedBytes(Bytes bytes) {
        return writeRange(bytes, 0, bytes.getLength());
    }

    /** Like {@link #writeFixedBytes} for a slice, without allocating it. */
    public ByteWriter writeRange(Bytes bytes, int offset, int byteCount) {
        Objects.checkFromIndexSize(offset, byteCount, bytes.getLength());
        int start = reserveBytes(byteCount);
        System.arraycopy(bytes.getArray(), bytes.getOffset() + offset, array, start, byteCount);
        return this;
    }

    public ByteWriter writeZeros(int byteCount) {
        reserveBytes(byteCount);
        return this;
    }

    /** Writes a 4-byte length, then bytes. */
    public ByteWriter writeBytes(Bytes bytes) {
        return writeInt(bytes.getLength()).writeFixedBytes(bytes);
    }

    public ByteWriter writeString(String text) {
        return writeBytes(Bytes.wrap(text.getBytes(StandardCharsets.UTF_8)));
    }

    /** Writes a length, then the little-endian bitmap without trailing zero bytes. */
    public ByteWriter writeBitSet(BitSet bits) {
        return writeBytes(Bytes.wrap(bits.toByteArray()));
    }

    /** Writes a 4-byte count, then each element. */
    public <T> ByteWriter writeList(Collection<T> elements, BiConsumer<T, ByteWriter> elementWriter) {
        writeInt(elements.size());
        elements.forEach(element -> elementWriter.accept(element, this));
        return this;
    }

    /** Writes a presence flag, then the value if there is one. */
    public <T> ByteWriter writeOptional(@Nullable T value, BiConsumer<T, ByteWriter> valueWriter) {
        writeBoolean(value != null);
        if (value != null) {
            valueWriter.accept(value, this);
        }
        return this;
    }

    public int getLength() {
        return length;
    }

    /** Returns what has been written so far, without a copy. Later writes do not change it. */
    public Bytes toBytes() {
        return Bytes.wrap(array).slice(0, length);
    }

    private int reserveBytes(int byteCount) {
        int start = length;
        length = Math.addExact(start, byteCount);
        if (length > array.length) {
            array = Arrays.copyOf(array, Math.max(length, array.length * 2));
        }
        return start;
    }
}
