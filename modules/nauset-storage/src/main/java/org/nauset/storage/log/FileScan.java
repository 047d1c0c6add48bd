package org.nauset.storage.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.SafetyRecordKeys;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.Locations;
import org.nauset.storage.file.RecordFile;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoredRecord;

/** Reads and checks a whole segment or block file. It continues after a damaged record. */
public final class FileScan {
    /** What follows the last valid record. */
    public enum End {
        /** Nothing: that record is the seal. */
        SEAL,
        /** The end of the file or a torn write, above the sync point. */
        TAIL,
        /** Damage, a truncation or, without any record, a missing file. */
        DAMAGE
    }

    private interface TailTest {
        /** True if the lack of a valid record at offset is no damage. */
        boolean isTail(long offset) throws IOException;
    }

    private static final int DURABLE_SYNC_POINT_VERSION = 3;

    private final long number;
    private final List<BlockRow> blocks = new ArrayList<>();

    /** The heights that may still follow. A block file holds each of its own heights at most once. */
    private LongRanges permittedHeights;

    private final boolean isSegment;
    private End end = End.DAMAGE;
    private long offset;
    private long maxUnitRound;
    private long damageEndOffset;

    /** The newest state record, with the intact safety records after it. */
    private @Nullable LogState state;

    /** The intact safety records, while damage has hidden the state before them. */
    private final Map<String, Bytes> recordsWithoutState = new TreeMap<>();

    /** The newest signing record, unless damage follows it. */
    private @Nullable Bytes signingRecord;

    private FileScan(StoreFiles files, long number, boolean isKnownSealed) throws IOException {
        this.number = number;
        isSegment = files.getDataKind() == FileKind.SEGMENT;
        permittedHeights = files.getFileHeights(number);
        offset = isSegment ? SegmentFormat.FIRST_RECORD_OFFSET : 0;
        try (RecordFile file = files.openFile(files.getDataKind(), number)) {
            // A segment is created atomically with its sync point. Without one, it would pass for an empty segment.
            boolean isDurable = isKnownSealed || file.getSize() < offset;
            if (isDurable) {
                scanRecords(file, _ -> false);
            } else {
                scanRecords(file, createTailTest(file, files.readSegmentVersion(number)));
            }
        } catch (DamageException missingFile) {
            recordDamage(offset + 1);
        }
    }

    /** Scans a block file, which is published with its seal, or a segment that may have been open at a crash. */
    public static FileScan scanFile(StoreFiles files, long number) throws IOException {
        return new FileScan(files, number, files.getDataKind() == FileKind.BLOCKS);
    }

    /** Scans a file that is known to have been durable up to its seal. */
    public static FileScan scanSealedFile(StoreFiles files, long number) throws IOException {
        return new FileScan(files, number, true);
    }

    /** Covers the records before the torn tail, if there is one. */
    public FileTable getTable() {
        return new FileTable(number, offset, maxUnitRound, blocks, damageEndOffset > 0);
    }

    public End getEnd() {
        return end;
    }

    /** The newest intact state, with the intact safety records after it. Null if there is none. */
    public @Nullable LogState getState() {
        return state;
    }

    /** If there is no intact state, the safety records to add to an earlier segment's. */
    public Map<String, Bytes> getRecordsWithoutState() {
        return recordsWithoutState;
    }

    /** The last signing record of this file, or null if there is none or damage may have destroyed a later one. */
    public @Nullable Bytes findSigningRecord() {
        return signingRecord;
    }

    /** True if a record at or after location is damaged. */
    public boolean hasDamageFrom(long location) {
        return damageEndOffset > 0 && Locations.createLocation(number, damageEndOffset) > location;
    }

    /**
     * From version 3 on, no acknowledged record is above the sync point. Before, a power loss could revert it by one fsync, so the
     * bytes must also look like an interrupted write.
     */
    private static TailTest createTailTest(RecordFile file, int formatVersion) throws IOException {
        long syncPoint = SegmentFormat.readSyncPoint(file);
        if (formatVersion < DURABLE_SYNC_POINT_VERSION) {
            return offset -> offset >= syncPoint && file.isTornAt(offset);
        }
        return SegmentFormat.hasValidSyncPoint(file)
                ? offset -> offset >= syncPoint
                : offset -> offset == file.getSize();
    }

    private void scanRecords(RecordFile file, TailTest tailTest) throws IOException {
        while (end == End.DAMAGE) {
            StoredRecord record = file.scanRecord(offset);
            if (record != null && tryAddRecord(record)) {
                offset += record.encoded().getLength();
            } else if (record == null && offset > damageEndOffset && tailTest.isTail(offset)) {
                end = End.TAIL;
            } else if (offset < file.getSize()) {
                offset = file.skipRecord(offset);
                recordDamage(offset);
            } else {
                recordDamage(offset + 1);
                return;
            }
        }
    }

    /** Returns false if the record's body is malformed, or its block does not belong here. */
    private boolean tryAddRecord(StoredRecord record) {
        try {
            switch (record.getType()) {
                case FILE_HEADER -> {}
                case STATE -> {
                    state = record.copyRecord().decodeBody(RecordType.STATE, LogState::read);
                    signingRecord = state.safetyRecords().get(SafetyRecordKeys.SIGNING_KEY);
                }
                case SAFETY -> {
                    LogState update = LogState.createEmpty(number);
                    update.readSafetyRecord(new ByteReader(record.getBody()));
                    (state != null ? state.safetyRecords() : recordsWithoutState).putAll(update.safetyRecords());
                    signingRecord = update.safetyRecords().getOrDefault(SafetyRecordKeys.SIGNING_KEY, signingRecord);
                }
                case UNIT -> maxUnitRound = Math.max(maxUnitRound, UnitRecords.readRound(record));
                case SEAL -> end = End.SEAL;
                default -> {
                    return tryAddRow(BlockRecords.readRow(record));
                }
            }
            return true;
        } catch (MalformedException exception) {
            return false;
        }
    }

    private boolean tryAddRow(BlockRow row) {
        if (!isSegment) {
            if (!permittedHeights.contains(row.height())) {
                return false;
            }
            permittedHeights = permittedHeights.subtract(LongRanges.of(row.height()));
        }
        blocks.add(row);
        return true;
    }

    private void recordDamage(long endOffset) {
        signingRecord = null;
        damageEndOffset = endOffset;
    }
}
