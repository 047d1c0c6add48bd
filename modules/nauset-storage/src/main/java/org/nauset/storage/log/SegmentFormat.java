package org.nauset.storage.log;

import java.io.IOException;
import java.util.function.Consumer;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.file.FileBuilder;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.Locations;
import org.nauset.storage.file.RecordFile;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoredRecord;

/** A segment holds the file header, the sync point, which is overwritten in place, and then the appended records. */
public final class SegmentFormat {
    public static final int SYNC_POINT_OFFSET = StoreFiles.HEADER_BYTES;
    public static final int FIRST_RECORD_OFFSET = SYNC_POINT_OFFSET + StoredRecord.OVERHEAD_BYTES + Long.BYTES;

    private SegmentFormat() {}

    public static long getFirstLocation(long segment) {
        return Locations.createLocation(segment, FIRST_RECORD_OFFSET);
    }

    /** The format version of a new segment that follows the one with previousNumber, which may be missing. */
    public static int readSuccessorVersion(StoreFiles files, long previousNumber) throws IOException {
        return Math.max(StoreFiles.COMPATIBLE_SEGMENT_VERSION, files.readSegmentVersion(previousNumber));
    }

    /** Durably creates a segment without records. */
    public static void createSegment(StoreFiles files, long number, int formatVersion) throws IOException {
        FileBuilder builder = files.createBuilder(FileKind.SEGMENT, number, formatVersion);
        builder.addRecord(RecordType.SYNC_POINT, writer -> writer.writeLong(0));
        files.publishFile(builder);
    }

    /** Durably overwrites the header. It lies within one sector, so a crash leaves one of the two versions. */
    static void rewriteHeader(StoreFiles files, long number, int formatVersion) throws IOException {
        try (DiskFile file = openForWriting(files, number)) {
            file.write(
                    0,
                    files.createBuilder(FileKind.SEGMENT, number, formatVersion).getContent());
            file.sync();
        }
    }

    public static DiskFile openForWriting(StoreFiles files, long number) throws IOException {
        return files.getDisk().openForWriting(files.formatPath(FileKind.SEGMENT, number));
    }

    /** Declares that the log before endLocation, earlier segments included, is durable. Call it after the fsync. */
    public static void writeSyncPoint(DiskFile file, long endLocation) throws IOException {
        long location = Locations.createLocation(Locations.getSegment(endLocation), SYNC_POINT_OFFSET);
        writeRecord(
                file,
                StoredRecord.encode(
                        RecordType.SYNC_POINT,
                        location,
                        Long.BYTES,
                        writer -> writer.writeLong(Locations.getOffset(endLocation))));
    }

    /**
     * The offset below which the segment was durable, or 0 if that is unknown. If the header is damaged too, the first
     * sector may have been erased, so that the records look torn; then all of the segment counts as durable.
     */
    public static long readSyncPoint(RecordFile file) throws IOException {
        StoredRecord record = file.findRecord(SYNC_POINT_OFFSET);
        if (record == null) {
            return file.findRecord(0) == null ? Long.MAX_VALUE : 0;
        }
        return record.decodeBody(RecordType.SYNC_POINT, ByteReader::readLong);
    }

    /** False if the sync point is damaged. It is written within one sector, so no crash explains that. */
    public static boolean hasValidSyncPoint(RecordFile file) throws IOException {
        return file.findRecord(SYNC_POINT_OFFSET) != null;
    }

    /** Like {@link LogWriter#readSegmentRecords}, for a segment that may be damaged or missing. */
    public static void readIntactRecords(StoreFiles files, long firstLocation, Consumer<StoredRecord> consumer)
            throws IOException {
        long number = Locations.getSegment(firstLocation);
        if (!files.hasFile(FileKind.SEGMENT, number)) {
            return;
        }
        try (RecordFile file = files.maskBadSectors().openFile(FileKind.SEGMENT, number)) {
            for (long offset = Locations.getOffset(firstLocation);
                    offset < file.getSize();
                    offset = file.skipRecord(offset)) {
                StoredRecord record = file.scanRecord(offset);
                if (record != null) {
                    consumer.accept(record);
                }
            }
        }
    }

    public static void writeRecord(DiskFile file, StoredRecord record) throws IOException {
        file.write(Locations.getOffset(record.location()), record.encoded());
    }
}
