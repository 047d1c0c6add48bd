package org.nauset.storage.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.encoding.ByteReader;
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

    private final long number;
    private final List<BlockRow> blocks = new ArrayList<>();

    /** The heights that may still follow. A block file holds each of its own heights at most once. */
    private LongRanges permittedHeights;

    private final boolean isSegment;
    private End end = End.DAMAGE;
    private long offset;
    private long maxUnitRound;
    private long damageEndOffset;

    /** Null from each damaged record until the next state record, because a safety record may be lost. */
    private @Nullable LogState state;

    private @Nullable LogState stateBeforeDamage;

    private FileScan(StoreFiles files, long number, boolean isKnownSealed) throws IOException {
        this.number = number;
        isSegment = files.getDataKind() == FileKind.SEGMENT;
        permittedHeights = files.getFileHeights(number);
        offset = isSegment ? SegmentFormat.FIRST_RECORD_OFFSET : 0;
        try (RecordFile file = files.openFile(files.getDataKind(), number)) {
            // A segment is created atomically with its sync point. Without one, it would pass for an empty segment.
            boolean isDurable = isKnownSealed || file.getSize() < offset;
            scanRecords(file, isDurable ? Long.MAX_VALUE : SegmentFormat.readSyncPoint(file));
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

    /** The state after the last record or, if damage hides that, before the first damage. Null if there is none. */
    public @Nullable LogState getState() {
        return state != null ? state : stateBeforeDamage;
    }

    /** True if a record at or after location is damaged. */
    public boolean hasDamageFrom(long location) {
        return damageEndOffset > 0 && Locations.createLocation(number, damageEndOffset) > location;
    }

    private void scanRecords(RecordFile file, long syncPoint) throws IOException {
        while (end == End.DAMAGE) {
            StoredRecord record = file.scanRecord(offset);
            if (record != null && tryAddRecord(record)) {
                offset += record.encoded().getLength();
            } else if (record == null && offset >= syncPoint && offset > damageEndOffset && file.isTornAt(offset)) {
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
                case STATE -> state = record.copyRecord().decodeBody(RecordType.STATE, LogState::read);
                case SAFETY -> {
                    if (state != null) {
                        state.readSafetyRecord(new ByteReader(record.getBody()));
                    }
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
        if (damageEndOffset == 0) {
            stateBeforeDamage = state;
        }
        state = null;
        damageEndOffset = endOffset;
    }
}
