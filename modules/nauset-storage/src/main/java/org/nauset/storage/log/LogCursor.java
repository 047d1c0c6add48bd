package org.nauset.storage.log;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.Locations;
import org.nauset.storage.file.RecordFile;
import org.nauset.storage.file.SplitRecord;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoredRecord;

/** Reads records by location for one thread. It holds at most one file open, and none after {@link #close}. */
public final class LogCursor implements Closeable {
    private final StoreFiles files;
    private final Map<Long, SplitRecord> unwrittenRecords;
    private @Nullable RecordFile openFile;
    private long openSegment;

    /** A cursor over the files alone. */
    public LogCursor(StoreFiles files) {
        this(files, Map.of());
    }

    LogCursor(StoreFiles files, Map<Long, SplitRecord> unwrittenRecords) {
        this.files = files;
        this.unwrittenRecords = unwrittenRecords;
    }

    public StoredRecord readRecord(long location) throws IOException {
        SplitRecord unwrittenRecord = unwrittenRecords.get(location);
        if (unwrittenRecord != null) {
            return unwrittenRecord.joinParts();
        }
        return openSegmentOf(location).readRecord(Locations.getOffset(location));
    }

    /** Like {@link #readRecord}, for ascending locations. The next call may overwrite the record's array. */
    public StoredRecord scanRecord(long location) throws IOException {
        StoredRecord record = unwrittenRecords.containsKey(location)
                ? null
                : openSegmentOf(location).scanRecord(Locations.getOffset(location));
        return record != null ? record : readRecord(location);
    }

    /** Compares a record with its checksums, through buffer. Returns the bytes read. */
    int checkRecord(long location, byte[] buffer) throws IOException {
        return unwrittenRecords.containsKey(location)
                ? 0
                : openSegmentOf(location).checkRecord(Locations.getOffset(location), buffer);
    }

    /** Reads part of a record that is written, without its checksum. */
    Bytes readBytes(long location, int sizeBytes) throws IOException {
        return openSegmentOf(location).readBytes(Locations.getOffset(location), sizeBytes);
    }

    public StoreFiles getFiles() {
        return files;
    }

    FileKind getDataKind() {
        return files.getDataKind();
    }

    ProtocolParameters getParameters() {
        return files.getParameters();
    }

    @Override
    public void close() throws IOException {
        if (openFile != null) {
            openFile.close();
            openFile = null;
        }
    }

    private RecordFile openSegmentOf(long location) throws IOException {
        if (openFile == null || openSegment != Locations.getSegment(location)) {
            close();
            openSegment = Locations.getSegment(location);
            openFile = files.openFile(files.getDataKind(), openSegment);
        }
        return openFile;
    }
}
