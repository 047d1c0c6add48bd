package org.nauset.storage.file;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

/**
 * One record: type (1 byte), body length (4), header checksum (4), body, checksum of all preceding bytes (4). The header
 * checksum also covers the location, so a record is valid only where it was written.
 */
public record StoredRecord(long location, Bytes encoded) {
    public static final int HEADER_BYTES = 9;
    public static final int OVERHEAD_BYTES = HEADER_BYTES + Integer.BYTES;

    private static final int LENGTH_OFFSET = 1;
    private static final int HEADER_CHECKSUM_OFFSET = 5;

    /** @param expectedBodyBytes sizes the buffer; the body may be longer */
    public static StoredRecord encode(
            RecordType type, long location, int expectedBodyBytes, Consumer<ByteWriter> bodyWriter) {
        ByteWriter writer = startHeader(type, new ByteWriter(OVERHEAD_BYTES + expectedBodyBytes));
        bodyWriter.accept(writer);
        Bytes encoded = writer.writeInt(0).toBytes();
        completeHeader(location, encoded, encoded.getLength());
        encoded.toByteBuffer().putInt(encoded.getLength() - Integer.BYTES, computeChecksum(encoded));
        return new StoredRecord(location, encoded);
    }

    static ByteWriter startHeader(RecordType type, ByteWriter writer) {
        return writer.writeUnsignedByte(type.getCode()).writeLong(0);
    }

    /** Sets the length and the checksum of the header at the start of prefix. */
    static void completeHeader(long location, Bytes prefix, int recordBytes) {
        ByteBuffer buffer = prefix.toByteBuffer();
        buffer.putInt(LENGTH_OFFSET, recordBytes - OVERHEAD_BYTES);
        buffer.putInt(HEADER_CHECKSUM_OFFSET, computeHeaderChecksum(location, prefix));
    }

    /** The size of the record that starts with header, or -1 if header is incomplete or invalid. */
    static int findRecordBytes(long location, Bytes header) {
        ByteBuffer buffer = header.toByteBuffer();
        boolean isValid = header.getLength() == HEADER_BYTES
                && buffer.get(0) != 0
                && buffer.getInt(HEADER_CHECKSUM_OFFSET) == computeHeaderChecksum(location, header);
        return isValid ? OVERHEAD_BYTES + buffer.getInt(LENGTH_OFFSET) : -1;
    }

    boolean hasValidChecksum() {
        return encoded.toByteBuffer().getInt(encoded.getLength() - Integer.BYTES) == computeChecksum(encoded);
    }

    public RecordType getType() {
        return RecordType.decode(new ByteReader(encoded).readUnsignedByte());
    }

    public Bytes getBody() {
        return encoded.slice(HEADER_BYTES, encoded.getLength() - OVERHEAD_BYTES);
    }

    /** Decodes the whole body of a record that must have expectedType. */
    public <T> T decodeBody(RecordType expectedType, Function<ByteReader, T> bodyReader) {
        if (getType() != expectedType) {
            throw new MalformedException(
                    "recordType=" + getType() + " at location=" + location + "; expected " + expectedType);
        }
        return ByteReader.decode(getBody(), bodyReader);
    }

    /** Returns this record in an array of its own. */
    public StoredRecord copyRecord() {
        return new StoredRecord(location, Bytes.wrap(encoded.toByteArray()));
    }

    /** @param part a slice of this record */
    @SuppressWarnings("ReferenceEquality")
    public long locatePart(Bytes part) {
        if (part.getArray() != encoded.getArray()) {
            throw new IllegalArgumentException("part is no slice of the record at location=" + location);
        }
        return location + part.getOffset() - encoded.getOffset();
    }

    public long getEndLocation() {
        return location + encoded.getLength();
    }

    private static int computeHeaderChecksum(long location, Bytes header) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(location).array());
        checksum.update(header.getArray(), header.getOffset(), HEADER_CHECKSUM_OFFSET);
        return (int) checksum.getValue();
    }

    private static int computeChecksum(Bytes encoded) {
        CRC32C checksum = new CRC32C();
        checksum.update(encoded.getArray(), encoded.getOffset(), encoded.getLength() - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
