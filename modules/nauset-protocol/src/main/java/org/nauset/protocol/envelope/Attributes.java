package org.nauset.protocol.envelope;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

/**
 * The optional fields of one payload or entry, as an immutable view of their canonical encoding: the total length (1 byte), and
 * then each item's type (1), length (1) and value, by strictly ascending type.
 */
public final class Attributes {
    public static final Attributes NONE = new Attributes(Bytes.wrap(new byte[1]));

    /** The size of the request digest of a gateway without a session. */
    public static final int PLAIN_REQUEST_DIGEST_BYTES = 16;

    public static final int SESSION_REQUEST_DIGEST_BYTES = 32;
    public static final int MAX_RECIPIENT_COUNT = 8;

    /** The directory version of a payload that is not sealed. */
    public static final int NOT_SEALED = -1;

    public static final int ENCRYPTION_MODE = 1;

    /** In the result of {@link #skipForEnvelope}: {@link #hasSessionRequestDigest} is true. No type has the code 0. */
    static final int SESSION_FLAG = 1;

    private static final int ITEM_PREFIX_BYTES = 2;

    /** The size of an instruction's attributes if it has every item. No other kind's are larger. */
    public static final int MAX_ENCODED_BYTES = 1
            + 4 * ITEM_PREFIX_BYTES
            + SESSION_REQUEST_DIGEST_BYTES
            + Long.BYTES
            + MAX_RECIPIENT_COUNT * Short.BYTES
            + 1
            + Integer.BYTES;

    private final Bytes encoded;

    private Attributes(Bytes encoded) {
        this.encoded = encoded;
    }

    /** Reads the attributes of a payload in an envelope of kind. The result is a view of the reader's input. */
    public static Attributes readForEnvelope(ByteReader reader, EntryKind kind) {
        int start = reader.getPosition();
        skipForEnvelope(reader, kind);
        return wrapChecked(reader.getBytesSince(start));
    }

    /** Like {@link #readForEnvelope}, but allocates nothing for a request digest, and returns the flags of the items. */
    static int skipForEnvelope(ByteReader reader, EntryKind kind) {
        return skipItems(reader, kind, AttributeType::isPermittedInEnvelope);
    }

    /** @param encoded has passed {@link #skipForEnvelope} */
    static Attributes wrapChecked(Bytes encoded) {
        return encoded.getLength() == 1 ? NONE : new Attributes(encoded);
    }

    /** Reads the attributes of an entry or leaf of kind. The result is a view of the reader's input. */
    public static Attributes readForEntry(ByteReader reader, EntryKind kind) {
        int start = reader.getPosition();
        skipItems(reader, kind, AttributeType::isPermittedInEntry);
        Attributes attributes = wrapChecked(reader.getBytesSince(start));
        if (kind == EntryKind.OPEN_SESSION && !attributes.hasItem(AttributeType.SESSION_START)) {
            throw new MalformedException(
                    "an entry of kind=" + kind + " lacks attribute=" + AttributeType.SESSION_START);
        }
        return attributes;
    }

    public Bytes getEncoded() {
        return encoded;
    }

    /** Returns equal attributes that keep no larger array reachable. */
    public Attributes createCopy() {
        return isEmpty() ? NONE : new Attributes(Bytes.wrap(encoded.toByteArray()));
    }

    public boolean isEmpty() {
        return encoded.getLength() == 1;
    }

    /** Empty if there is none. */
    public Bytes getRequestDigest() {
        return getValue(AttributeType.REQUEST_DIGEST);
    }

    /** @param requestDigest empty for none */
    public Attributes withRequestDigest(Bytes requestDigest) {
        return withValue(AttributeType.REQUEST_DIGEST, requestDigest);
    }

    /** True if the request digest has the size that exactly the instructions and cancellations of a session have. */
    public boolean hasSessionRequestDigest() {
        return getRequestDigest().getLength() == SESSION_REQUEST_DIGEST_BYTES;
    }

    public boolean hasDeadline() {
        return hasItem(AttributeType.DEADLINE);
    }

    /** The latest block time at which the instruction may become final, or {@link Envelope#NO_DEADLINE}. */
    public long getDeadlineMillis() {
        return hasDeadline() ? new ByteReader(getValue(AttributeType.DEADLINE)).readLong() : Envelope.NO_DEADLINE;
    }

    public Attributes withDeadlineMillis(long deadlineMillis) {
        return withValue(
                AttributeType.DEADLINE,
                deadlineMillis == Envelope.NO_DEADLINE
                        ? Bytes.EMPTY
                        : new ByteWriter(Long.BYTES).writeLong(deadlineMillis).toBytes());
    }

    /** Member indexes in ascending order, or none. */
    public List<Integer> getRecipients() {
        return hasItem(AttributeType.RECIPIENTS)
                ? readRecipients(new ByteReader(getValue(AttributeType.RECIPIENTS)))
                : List.of();
    }

    /** @throws MalformedException if there are more than {@link #MAX_RECIPIENT_COUNT} distinct memberIndexes */
    public Attributes withRecipients(Collection<Integer> memberIndexes) {
        TreeSet<Integer> sortedIndexes = new TreeSet<>(memberIndexes);
        ByteWriter writer = new ByteWriter(sortedIndexes.size() * Short.BYTES);
        sortedIndexes.forEach(writer::writeUnsignedShort);
        return withValue(AttributeType.RECIPIENTS, writer.toBytes());
    }

    public boolean isSealed() {
        return hasItem(AttributeType.ENCRYPTION);
    }

    /** The version of the key directory for which the payload is sealed, or {@link #NOT_SEALED}. */
    public int getDirectoryVersion() {
        return isSealed() ? readDirectoryVersion(new ByteReader(getValue(AttributeType.ENCRYPTION))) : NOT_SEALED;
    }

    /** An envelope or entry with a directory version also needs recipients. */
    public Attributes withDirectoryVersion(int directoryVersion) {
        return withValue(
                AttributeType.ENCRYPTION,
                directoryVersion == NOT_SEALED
                        ? Bytes.EMPTY
                        : new ByteWriter(1 + Integer.BYTES)
                                .writeUnsignedByte(ENCRYPTION_MODE)
                                .writeInt(directoryVersion)
                                .toBytes());
    }

    /** The encoded items of the recipients and the encryption, which a sealed payload binds. */
    public Bytes getAddressingItems() {
        int offset = findOffset(AttributeType.RECIPIENTS.getCode());
        return encoded.slice(offset, findOffset(AttributeType.ENCRYPTION.getCode() + 1) - offset);
    }

    public @Nullable SessionStart getSessionStart() {
        return hasItem(AttributeType.SESSION_START)
                ? ByteReader.decode(getValue(AttributeType.SESSION_START), SessionStart::read)
                : null;
    }

    public Attributes withSessionStart(SessionStart start) {
        ByteWriter writer = new ByteWriter(SessionStart.SIZE_BYTES);
        start.write(writer);
        return withValue(AttributeType.SESSION_START, writer.toBytes());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Attributes that && encoded.equals(that.encoded);
    }

    @Override
    public int hashCode() {
        return encoded.hashCode();
    }

    @Override
    public String toString() {
        return "Attributes[" + encoded.toHex() + "]";
    }

    /** Returns the {@link AttributeType#getFlag} of each item, and {@link #SESSION_FLAG}. */
    private static int skipItems(ByteReader reader, EntryKind kind, BiPredicate<AttributeType, EntryKind> isPermitted) {
        int totalBytes = reader.readUnsignedByte();
        int endPosition = reader.getPosition() + totalBytes;
        int flags = 0;
        for (int previousCode = 0; reader.getPosition() < endPosition; ) {
            AttributeType type = AttributeType.decode(reader.readUnsignedByte(), previousCode);
            if (!isPermitted.test(type, kind)) {
                throw new MalformedException("attribute=" + type + " is not permitted for kind=" + kind);
            }
            if (type == AttributeType.ENCRYPTION && previousCode != AttributeType.RECIPIENTS.getCode()) {
                throw new MalformedException("attribute=" + type + " needs attribute=" + AttributeType.RECIPIENTS);
            }
            int valueBytes = reader.readUnsignedByte();
            MalformedException.checkRange("attributeBytes", valueBytes, 0, (long) endPosition - reader.getPosition());
            if (type == AttributeType.REQUEST_DIGEST) {
                checkRequestDigestSize(valueBytes);
                reader.skipBytes(valueBytes);
                flags |= valueBytes == SESSION_REQUEST_DIGEST_BYTES ? SESSION_FLAG : 0;
            } else {
                checkValue(type, reader.readFixedBytes(valueBytes));
            }
            flags |= type.getFlag();
            previousCode = type.getCode();
        }
        return flags;
    }

    private static void checkRequestDigestSize(int sizeBytes) {
        if (sizeBytes != PLAIN_REQUEST_DIGEST_BYTES && sizeBytes != SESSION_REQUEST_DIGEST_BYTES) {
            throw new MalformedException("requestDigestBytes=" + sizeBytes + "; expected " + PLAIN_REQUEST_DIGEST_BYTES
                    + " or " + SESSION_REQUEST_DIGEST_BYTES);
        }
    }

    private static void checkValue(AttributeType type, Bytes value) {
        ByteReader reader = new ByteReader(value);
        switch (type) {
            case REQUEST_DIGEST -> {
                checkRequestDigestSize(value.getLength());
                return;
            }
            case DEADLINE -> reader.readCounter("deadlineMillis");
            case RECIPIENTS -> readRecipients(reader);
            case ENCRYPTION -> readDirectoryVersion(reader);
            case SESSION_START -> SessionStart.read(reader);
        }
        MalformedException.checkRange("trailingAttributeBytes", reader.getRemainingBytes(), 0, 0);
    }

    private static List<Integer> readRecipients(ByteReader reader) {
        int count = (int) MalformedException.checkRange(
                "recipientCount", reader.getRemainingBytes() / Short.BYTES, 1, MAX_RECIPIENT_COUNT);
        List<Integer> memberIndexes = new ArrayList<>(count);
        for (int previous = -1; memberIndexes.size() < count; memberIndexes.add(previous)) {
            previous =
                    (int) MalformedException.checkRange("recipient", reader.readUnsignedShort(), previous + 1L, 0xFFFF);
        }
        return memberIndexes;
    }

    private static int readDirectoryVersion(ByteReader reader) {
        MalformedException.checkRange("encryptionMode", reader.readUnsignedByte(), ENCRYPTION_MODE, ENCRYPTION_MODE);
        return reader.readCount("directoryVersion", Integer.MAX_VALUE);
    }

    private int getByte(int offset) {
        return encoded.getArray()[encoded.getOffset() + offset] & 0xFF;
    }

    /** The offset of the first item whose type is at least minimumCode, or the end. */
    private int findOffset(int minimumCode) {
        int offset = 1;
        while (offset < encoded.getLength() && getByte(offset) < minimumCode) {
            offset += ITEM_PREFIX_BYTES + getByte(offset + 1);
        }
        return offset;
    }

    private boolean hasItem(AttributeType type) {
        int offset = findOffset(type.getCode());
        return offset < encoded.getLength() && getByte(offset) == type.getCode();
    }

    /** No item's value is empty, so an empty value stands for an absent item. */
    private Bytes getValue(AttributeType type) {
        int offset = findOffset(type.getCode());
        return hasItem(type) ? encoded.slice(offset + ITEM_PREFIX_BYTES, getByte(offset + 1)) : Bytes.EMPTY;
    }

    private Attributes withValue(AttributeType type, Bytes value) {
        if (value.isEmpty() && !hasItem(type)) {
            return this;
        }
        Bytes lowerItems = encoded.slice(1, findOffset(type.getCode()) - 1);
        int higherOffset = findOffset(type.getCode() + 1);
        Bytes higherItems = encoded.slice(higherOffset, encoded.getLength() - higherOffset);
        int length = lowerItems.getLength()
                + (value.isEmpty() ? 0 : ITEM_PREFIX_BYTES + value.getLength())
                + higherItems.getLength();
        ByteWriter writer = new ByteWriter(1 + length);
        if (value.isEmpty()) {
            writer.writeUnsignedByte(length).writeFixedBytes(lowerItems);
        } else {
            checkValue(type, value);
            writer.writeUnsignedByte(length)
                    .writeFixedBytes(lowerItems)
                    .writeUnsignedByte(type.getCode())
                    .writeUnsignedByte(value.getLength())
                    .writeFixedBytes(value);
        }
        return new Attributes(writer.writeFixedBytes(higherItems).toBytes());
    }
}
