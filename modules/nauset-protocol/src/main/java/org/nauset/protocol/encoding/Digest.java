package org.nauset.protocol.encoding;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Objects;

/** A SHA-256 digest as four big-endian words. The order is that of the unsigned bytes. */
public record Digest(long word0, long word1, long word2, long word3) implements Comparable<Digest> {
    public static final int SIZE_BYTES = 32;
    public static final Digest ZERO = new Digest(0, 0, 0, 0);

    private static final ThreadLocal<Hasher> HASHERS = ThreadLocal.withInitial(Hasher::new);

    private static final class Hasher {
        private final MessageDigest sha256 = createSha256();
        private final Bytes output = Bytes.wrap(new byte[SIZE_BYTES]);

        /** The next call overwrites the result. */
        Bytes computeHash(Bytes prefix, Bytes content, int start, int length) {
            Objects.checkFromIndexSize(start, length, content.getLength());
            sha256.update(prefix.getArray(), prefix.getOffset(), prefix.getLength());
            sha256.update(content.getArray(), content.getOffset() + start, length);
            try {
                sha256.digest(output.getArray(), 0, SIZE_BYTES);
            } catch (DigestException exception) {
                throw new IllegalStateException("SHA-256 does not fit outputBytes=" + SIZE_BYTES, exception);
            }
            return output;
        }
    }

    /** SHA-256 of the domain's tag followed by content. */
    public static Digest compute(Domain domain, Bytes content) {
        return computeSha256(domain.getTag(), content);
    }

    /** SHA-256 of prefix followed by content. */
    public static Digest computeSha256(Bytes prefix, Bytes content) {
        return readFrom(
                HASHERS.get()
                        .computeHash(prefix, content, 0, content.getLength())
                        .getArray(),
                0);
    }

    /** Writes the result of {@link #compute} for a range of content, without allocating an object. */
    public static void computeInto(ByteWriter writer, Domain domain, Bytes content, int start, int length) {
        writer.writeFixedBytes(HASHERS.get().computeHash(domain.getTag(), content, start, length));
    }

    /** @throws MalformedException unless bytes has exactly 32 bytes */
    public static Digest decode(Bytes bytes) {
        MalformedException.checkRange("digestBytes", bytes.getLength(), SIZE_BYTES, SIZE_BYTES);
        return readFrom(bytes.getArray(), bytes.getOffset());
    }

    static Digest readFrom(byte[] array, int offset) {
        return new Digest(
                (long) ByteWriter.LONG.get(array, offset),
                (long) ByteWriter.LONG.get(array, offset + 8),
                (long) ByteWriter.LONG.get(array, offset + 16),
                (long) ByteWriter.LONG.get(array, offset + 24));
    }

    public Bytes toBytes() {
        return new ByteWriter(SIZE_BYTES).writeDigest(this).toBytes();
    }

    public String toHex() {
        return toBytes().toHex();
    }

    @Override
    public int compareTo(Digest other) {
        int result = Long.compareUnsigned(word0, other.word0);
        if (result == 0) {
            result = Long.compareUnsigned(word1, other.word1);
        }
        if (result == 0) {
            result = Long.compareUnsigned(word2, other.word2);
        }
        return result != 0 ? result : Long.compareUnsigned(word3, other.word3);
    }

    @Override
    public String toString() {
        return toHex();
    }

    private static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK provides no SHA-256", exception);
        }
    }
}
