package org.nauset.storage.recovery;

import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.file.RecordFile;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.log.FileScan;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.LogState;
import org.nauset.storage.log.SegmentFormat;

/**
 * The end of the log as found on disk. Finding it changes no file, and scans only the newest segments.
 *
 * @param scans from the newest segment with a sync point to the last; all earlier ones were durable up to their seals.
 *     Files after the last hold nothing that was acknowledged.
 * @param stateSegment the segment that state came from, or 0
 */
public record LogTail(NavigableMap<Long, FileScan> scans, LogState state, long stateSegment) {
    public static LogTail findTail(LogDirectory directory) throws IOException {
        StoreFiles files = directory.files();
        LongRanges numbers = directory.getSegments();
        NavigableMap<Long, FileScan> scans = new TreeMap<>();
        if (numbers.isEmpty()) {
            return new LogTail(scans, LogState.createEmpty(1), 0);
        }
        long number = numbers.getLast();
        while (number > numbers.getFirst() && !hasSyncPoint(files, number)) {
            number = numbers.findPrevious(number - 1);
        }
        for (boolean hasSuccessor = true; hasSuccessor; number++) {
            FileScan scan = FileScan.scanFile(files, number);
            scans.put(number, scan);
            hasSuccessor = switch (scan.getEnd()) {
                // A segment is sealed only after its successor exists.
                case SEAL -> true;
                case DAMAGE -> number < numbers.getLast();
                case TAIL -> false;
            };
        }
        Map<String, Bytes> laterRecords = new TreeMap<>();
        LogState state = null;
        for (number = scans.lastKey(); number != LongRanges.NONE; number = numbers.findPrevious(number - 1)) {
            FileScan scan = getScan(files, scans, number);
            state = scan.getState();
            if (state != null) {
                break;
            }
            scan.getRecordsWithoutState().forEach(laterRecords::putIfAbsent);
        }
        state = state != null ? state : LogState.createEmpty(numbers.getFirst());
        state.safetyRecords().putAll(laterRecords);
        return new LogTail(scans, state, Math.max(0, number));
    }

    /** The newest segment of the log, or 0. */
    public long getLastSegment() {
        return scans.isEmpty() ? 0 : scans.lastKey();
    }

    /** The signing record, if the intact end of the log proves that no later one was written. */
    @Nullable
    Bytes findProvenSigningRecord() {
        for (FileScan scan : scans.descendingMap().values()) {
            if (scan.findSigningRecord() != null || scan.getTable().hasDamage()) {
                return scan.findSigningRecord();
            }
        }
        return null;
    }

    /** The table of the last segment, if that can be sealed. */
    @Nullable
    FileTable findOpenTable() {
        FileScan scan = scans.get(getLastSegment());
        return scan != null && scan.getEnd() == FileScan.End.TAIL ? scan.getTable() : null;
    }

    public FileScan getScan(StoreFiles files, long number) throws IOException {
        return getScan(files, scans, number);
    }

    private static FileScan getScan(StoreFiles files, Map<Long, FileScan> scans, long number) throws IOException {
        FileScan scan = scans.get(number);
        return scan != null ? scan : FileScan.scanSealedFile(files, number);
    }

    private static boolean hasSyncPoint(StoreFiles files, long number) throws IOException {
        try (RecordFile file = files.openFile(FileKind.SEGMENT, number)) {
            // Only its predecessor's seal makes a file without records a part of the log, whatever its bytes.
            // In any other file, a damaged sync point may have covered the records.
            return file.getSize() > SegmentFormat.FIRST_RECORD_OFFSET
                    && (SegmentFormat.readSyncPoint(file) > 0 || !SegmentFormat.hasValidSyncPoint(file));
        }
    }
}
