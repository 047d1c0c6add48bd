package org.nauset.storage.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.index.BlockIndex;
import org.nauset.storage.index.LogBlocks;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.RetainedRange;

/**
 * Removes the oldest heights while the data directory exceeds its limit. A removal passes through three stages: planned on
 * the history executor, recorded durably in the log by the consensus thread, and then deleted on the history executor.
 */
final class Retention {
    /**
     * @param endSegment this segment and later ones may hold a unit at or above the floor
     * @param lastHeight later blocks are needed for replay, here or at a peer
     */
    record Limits(long endSegment, long lastHeight) {}

    /** The effect of deleting one file. */
    private record Removal(RetainedRange remaining, long sizeBytes) {}

    /** Bounds one step; several plans follow each other within a second. */
    private static final int MAX_FILES_PER_PLAN = 64;

    private final HistoryContext context;
    private final DataBlocks data;
    private final LongPredicate isArchived;
    private volatile Limits limits = new Limits(0, 0);
    private volatile RetainedRange planned;
    private volatile RetainedRange recorded;
    private volatile RetainedRange undeleted;

    /** Segments that retention of format 1 had released, but not yet moved or deleted. */
    private LongRanges releasedSegments;

    /** @param isArchived tells whether the archive holds the blocks up to a height */
    Retention(HistoryContext context, DataBlocks data, LongPredicate isArchived, RetainedRange undeleted)
            throws IOException {
        this.context = context;
        this.data = data;
        this.isArchived = isArchived;
        this.undeleted = undeleted;
        recorded = data.getRetained();
        planned = recorded;
        releasedSegments = context.settings.retentionBytes() == StoreSettings.UNLIMITED_RETENTION
                ? LongRanges.EMPTY
                : findReleasedSegments(data.getDirectory(), undeleted.firstSegment());
    }

    void setLimits(Limits limits) {
        this.limits = limits;
    }

    RetainedRange getPlanned() {
        return planned;
    }

    void markRecorded(RetainedRange range) {
        recorded = range;
    }

    RetainedRange getUndeleted() {
        return undeleted;
    }

    void runStep() throws IOException {
        RetainedRange range = recorded;
        if (!range.equals(undeleted)) {
            BlockIndex logIndex = data.getLog().getIndex();
            logIndex.setRetained(range);
            logIndex.deleteOldestFiles(undeleted.firstSegment(), range.firstSegment());
            data.getBlockFiles().deleteFilesBefore(range);
            undeleted = range;
        }
        if (range.equals(planned) && deleteReleasedSegments(range)) {
            planned = planRemovals(range);
        }
    }

    private static LongRanges findReleasedSegments(LogDirectory directory, long endSegment) throws IOException {
        LongRanges numbers = LongRanges.EMPTY;
        for (long number : directory.getSegments().intersect(LongRanges.of(0, endSegment - 1))) {
            if (directory.files().readSegmentVersion(number) == 1) {
                numbers = numbers.unite(LongRanges.of(number));
            }
        }
        return numbers;
    }

    /** Returns false while they wait for the archive. */
    private boolean deleteReleasedSegments(RetainedRange range) throws IOException {
        if (!releasedSegments.isEmpty() && isArchived.test(range.firstHeight() - 1)) {
            StoreFiles files = data.getDirectory().files();
            for (long number : releasedSegments) {
                files.deleteFile(FileKind.INDEX, number);
                files.deleteFileDurably(FileKind.SEGMENT, number);
            }
            releasedSegments = LongRanges.EMPTY;
        }
        return releasedSegments.isEmpty();
    }

    /** Takes the first segment or the first block file, whichever leaves more heights, until the rest fits. */
    private RetainedRange planRemovals(RetainedRange current) throws IOException {
        RetainedRange range = current;
        LongRanges fileNumbers = data.getBlockFiles().getIndex().getCoverage().fileNumbers();
        long excessBytes = data.getUsedBytes() - context.settings.retentionBytes();
        long excessFileBytes = data.getBlockFileBytes() - context.settings.retentionBytes();
        for (int fileCount = 0; fileCount < MAX_FILES_PER_PLAN && excessBytes > 0; fileCount++) {
            Removal removal = planSegmentRemoval(range);
            Removal fileRemoval = planFileRemoval(range, fileNumbers.getFirst());
            if (fileRemoval != null
                    && (removal == null
                            ? excessFileBytes > 0 || precedesLog(range)
                            : isSmaller(fileRemoval, removal))) {
                removal = fileRemoval;
                excessFileBytes -= fileRemoval.sizeBytes();
                fileNumbers = fileNumbers.subtract(LongRanges.of(fileNumbers.getFirst()));
            }
            if (removal == null || !isRemovable(removal.remaining().firstHeight() - 1)) {
                break;
            }
            range = removal.remaining();
            excessBytes -= removal.sizeBytes();
        }
        return range;
    }

    private static boolean isSmaller(Removal first, Removal second) {
        return first.remaining().firstHeight() <= second.remaining().firstHeight();
    }

    /**
     * True if the lowest height of range is in a block file. Otherwise removing that file also hides blocks of the log, which is
     * necessary only if the block files alone exceed the limit.
     */
    private boolean precedesLog(RetainedRange range) {
        long firstHeight = data.getTiers().getCoverage().heights().findNext(range.firstHeight());
        return data.getBlockFiles().getIndex().getCoverage().heights().contains(firstHeight);
    }

    private boolean isRemovable(long height) {
        return height <= limits.lastHeight() && isArchived.test(height);
    }

    private @Nullable Removal planFileRemoval(RetainedRange range, long number) throws IOException {
        BlockIndex index = data.getBlockFiles().getIndex();
        FileTable table = index.findTable(number);
        return table == null
                ? null
                : new Removal(range.advancePast(range.firstSegment(), table.blocks()), index.getFileBytes(number));
    }

    /** Returns null if the first segment is still in use. */
    private @Nullable Removal planSegmentRemoval(RetainedRange range) throws IOException {
        LogBlocks log = data.getLog();
        long number = range.firstSegment();
        if (number >= Math.min(limits.endSegment(), log.getFirstUnindexedSegment())) {
            return null;
        }
        FileTable table = log.findTable(number);
        return new Removal(
                range.advancePast(number + 1, table == null ? List.of() : listDependentRows(table)),
                log.getIndex().getFileBytes(number));
    }

    /** The blocks that have their record or a payload in the segment. A unit is ordered within gc_depth rounds, or never. */
    private List<BlockRow> listDependentRows(FileTable table) throws IOException {
        List<BlockRow> rows = new ArrayList<>(table.blocks());
        long lastHeight =
                table.maxUnitRound() + context.settings.genesis().parameters().gcDepth();
        for (long number : data.getLog().getCoverage().fileNumbers().intersect(LongRanges.from(table.number() + 1))) {
            FileTable later = data.getLog().findTable(number);
            List<BlockRow> laterRows = later == null ? List.of() : later.blocks();
            laterRows.stream()
                    .filter(row -> row.sourceSegments().contains(table.number()))
                    .forEach(rows::add);
            if (laterRows.stream().anyMatch(row -> row.height() > lastHeight)) {
                break;
            }
        }
        return rows;
    }
}
