package org.nauset.storage.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.RecordFile;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoredRecord;

/**
 * The result of reading and checking a whole segment.
 *
 * @param table covers the records before the torn tail, if there is one
 * @param state the state after those records; null if there is no record with a state
 */
public record SegmentScan(
        SegmentTable table, boolean isSealed, @Nullable LogState state) {
    /** @throws DamageException if an invalid record is below the sync point or is not a torn write */
    public static SegmentScan scanSegment(StoreFiles files, long number) throws IOException {
        try (RecordFile file = files.openFile(FileKind.SEGMENT, number)) {
            // A segment is created atomically with its sync point. Without one, it would pass for an empty segment.
            if (file.getSize() < SegmentFormat.FIRST_RECORD_OFFSET) {
                throw file.createRecordDamage(SegmentFormat.SYNC_POINT_OFFSET);
            }
            long syncPoint = SegmentFormat.readSyncPoint(file);
            List<BlockRow> blocks = new ArrayList<>();
            LogState state = null;
            long maxUnitRound = 0;
            long offset = SegmentFormat.FIRST_RECORD_OFFSET;
            boolean isSealed = false;
            while (!isSealed) {
                StoredRecord record = file.scanRecord(offset);
                if (record == null) {
                    if (offset < syncPoint || !file.isTornAt(offset)) {
                        throw file.createRecordDamage(offset);
                    }
                    break;
                }
                switch (record.getType()) {
                    case STATE -> state = record.copyRecord().decodeBody(RecordType.STATE, LogState::read);
                    case SAFETY ->
                        Objects.requireNonNull(state)
                                .readSafetyRecord(
                                        new ByteReader(record.copyRecord().getBody()));
                    case UNIT -> maxUnitRound = Math.max(maxUnitRound, UnitRecords.readRound(record));
                    case SEAL -> isSealed = true;
                    default -> blocks.add(BlockRecords.readRow(record));
                }
                offset += record.encoded().getLength();
            }
            return new SegmentScan(new SegmentTable(number, offset, maxUnitRound, blocks), isSealed, state);
        }
    }

    /** Scans a segment that is known to have been durable up to its seal. */
    public static SegmentScan scanSealedSegment(StoreFiles files, long number) throws IOException {
        SegmentScan scan = scanSegment(files, number);
        if (!scan.isSealed) {
            throw scan.createTruncationDamage();
        }
        return scan;
    }

    public DamageException createTruncationDamage() {
        return new DamageException(
                FileKind.SEGMENT,
                table.number(),
                "its valid records end at offset=" + table.sizeBytes() + ", before its seal");
    }
}
