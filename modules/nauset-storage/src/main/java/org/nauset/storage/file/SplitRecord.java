package org.nauset.storage.file;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** The bytes of a {@link StoredRecord} in three parts, so that a payload waits for its write without a copy. */
public record SplitRecord(long location, Bytes prefix, Bytes payload, Bytes suffix) {
    public static SplitRecord wrapRecord(StoredRecord record) {
        return new SplitRecord(record.location(), record.encoded(), Bytes.EMPTY, Bytes.EMPTY);
    }

    /** The body is the output of prefixWriter, then payload, then the output of suffixWriter. */
    public static SplitRecord encode(
            RecordType type,
            long location,
            Consumer<ByteWriter> prefixWriter,
            Bytes payload,
            Consumer<ByteWriter> suffixWriter) {
        ByteWriter prefixOutput = StoredRecord.startHeader(type, new ByteWriter());
        prefixWriter.accept(prefixOutput);
        ByteWriter suffixOutput = new ByteWriter();
        suffixWriter.accept(suffixOutput);
        Bytes prefix = prefixOutput.toBytes();
        StoredRecord.completeHeader(
                location, prefix, prefix.getLength() + payload.getLength() + suffixOutput.getLength() + Integer.BYTES);
        CRC32C checksum = new CRC32C();
        for (Bytes part : List.of(prefix, payload, suffixOutput.toBytes())) {
            checksum.update(part.getArray(), part.getOffset(), part.getLength());
        }
        return new SplitRecord(
                location,
                prefix,
                payload,
                suffixOutput.writeInt((int) checksum.getValue()).toBytes());
    }

    public int getLength() {
        return prefix.getLength() + payload.getLength() + suffix.getLength();
    }

    public long getEndLocation() {
        return location + getLength();
    }

    public boolean isContiguous() {
        return prefix.getLength() == getLength();
    }

    public ByteBuffer copyInto(ByteBuffer buffer) {
        return buffer.put(prefix.toByteBuffer()).put(payload.toByteBuffer()).put(suffix.toByteBuffer());
    }

    public StoredRecord joinParts() {
        return new StoredRecord(
                location,
                isContiguous()
                        ? prefix
                        : Bytes.wrap(copyInto(ByteBuffer.allocate(getLength())).array()));
    }
}
