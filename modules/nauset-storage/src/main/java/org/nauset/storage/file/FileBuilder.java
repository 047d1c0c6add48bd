package org.nauset.storage.file;

import java.util.function.Consumer;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** Collects the records of a new file in memory, for {@link StoreFiles#publishFile}. */
public final class FileBuilder {
    private final FileKind kind;
    private final long number;
    private final ByteWriter content = new ByteWriter();

    FileBuilder(FileKind kind, long number) {
        this.kind = kind;
        this.number = number;
    }

    /** Returns the record's offset. */
    public int addRecord(RecordType type, Consumer<ByteWriter> bodyWriter) {
        int offset = content.getLength();
        content.writeFixedBytes(StoredRecord.encode(type, Locations.createLocation(number, offset), 64, bodyWriter)
                .encoded());
        return offset;
    }

    FileKind getKind() {
        return kind;
    }

    long getNumber() {
        return number;
    }

    public Bytes getContent() {
        return content.toBytes();
    }
}
