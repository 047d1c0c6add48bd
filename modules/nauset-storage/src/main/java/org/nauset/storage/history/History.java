package org.nauset.storage.history;

import java.io.IOException;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.HistoryGaps;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.file.StoreTasks;
import org.nauset.storage.index.Coverage;
import org.nauset.storage.index.LogBlocks;
import org.nauset.storage.log.BlockReader;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.nauset.storage.log.HistoryProgress;
import org.nauset.storage.log.LogState;
import org.nauset.storage.log.RetainedRange;

/**
 * Everything that concerns old blocks. Lookups search the log, the data directory's block files and then the archive. The
 * data directory and the archive each have a maintenance loop, which repairs one from the other and names what only peers
 * can supply. Methods are thread-safe and do not touch the disk, unless they say otherwise.
 */
public final class History {
    /** @param log its losses go to integrity */
    public record RecoveredData(LogDirectory directory, LogBlocks log, IntegrityTracker integrity, LogState state) {}

    /** A restarted validator votes by then. */
    private static final long DEFERRED_INDEX_DELAY_MILLIS = 10_000;

    /** Backfill pauses this many segments above the size limit, which it reaches only while retention has to wait. */
    private static final int MAX_EXCESS_SEGMENT_COUNT = 4;

    private final HistoryContext context;
    private final DataBlocks data;
    private final @Nullable Archive archive;
    private final HistoryProgress initialProgress;
    private final BlockFiller filler;
    private final Retention retention;
    private final Scrubber scrubber;
    private final MaintenanceLoop loop;
    private volatile LongRanges offeredHeights = LongRanges.EMPTY;
    private long deferredIndexMillis = Long.MAX_VALUE;

    /** Reads the data directory's block files on the calling thread. The archive is opened in the background. */
    public History(
            StoreSettings settings,
            StoreTasks tasks,
            RecoveredData recovered,
            LongFunction<@Nullable CertifiedBlock> cachedBlocks)
            throws IOException {
        context = new HistoryContext(settings);
        context.tipHeight = recovered.state().requiredHeight();
        data = new DataBlocks(context, recovered, cachedBlocks);
        boolean mayHaveArchive =
                settings.archiveDisk() != null && mayHaveHadArchive(recovered.directory(), recovered.state());
        initialProgress = mayHaveArchive
                ? recovered.state().progress().withExpectedArchive()
                : recovered.state().progress();
        archive = settings.archiveDisk() == null ? null : new Archive(context, data, tasks, initialProgress);
        filler = new BlockFiller(
                context, data.getBlockFiles(), new ArchivedBlocks(), this::findHeightsOutsideLog, LongRanges.EMPTY);
        retention = new Retention(
                context, data, archive == null ? _ -> true : archive::requestRelease, initialProgress.undeleted());
        scrubber = new Scrubber(context, data.getIntegrity(), initialProgress.dataScrubHeight());
        loop = new MaintenanceLoop(
                context,
                recovered.directory().files().getDisk(),
                step -> tasks.submitHistory(step::run),
                this::runStep);
    }

    /** Also true for a log that is missing, damaged or restored, because it has lost a part of its past. */
    public static boolean mayHaveHadArchive(LogDirectory directory, LogState state) throws IOException {
        return state.progress().expectsArchive()
                || directory.hasArchiveFlag()
                || !SigningState.isOriginalRecord(state.safetyRecords().get(SigningState.RECORD_KEY));
    }

    /** Schedules a step of each loop. */
    public void startSteps(long nowMillis, boolean isDataDiskFull, long freeDataBytes) {
        context.setTime(nowMillis);
        context.freeDataBytes = freeDataBytes;
        context.isDataDiskFull = isDataDiskFull;
        loop.scheduleStep();
        if (archive != null) {
            archive.scheduleStep();
        }
    }

    /** Call it after the block or snapshot at height is in the log. */
    public void setTipHeight(long height) {
        context.tipHeight = height;
    }

    public void setUnobtainableHeights(LongRanges heights) {
        context.unobtainableHeights = heights;
    }

    public void setOfferedHeights(LongRanges heights) {
        offeredHeights = heights;
    }

    /** Retention keeps the segments from endSegment on, and the blocks above lastHeight. */
    public void setRetentionLimits(long endSegment, long lastHeight) {
        retention.setLimits(new Retention.Limits(endSegment, lastHeight));
    }

    /** What the log should record as retained. Nothing is deleted before {@link #markRetentionRecorded}. */
    public RetainedRange getPlannedRetention() {
        return retention.getPlanned();
    }

    public void markRetentionRecorded(RetainedRange range) {
        retention.markRecorded(range);
        loop.scheduleStep();
    }

    public HistoryProgress getProgress() {
        return new HistoryProgress(
                retention.getUndeleted(),
                archive == null ? initialProgress.expectsArchive() : archive.isExpected(),
                scrubber.getScrubbedHeight(),
                archive == null ? 0 : archive.getScrubbedHeight());
    }

    /** The tiers that can be read now. Their lookups may block. */
    public BlockTiers getTiers() {
        return data.getTiers().appendTiers(getArchiveTiers());
    }

    /** The heights that this validator may claim to hold. */
    public LongRanges getVerifiedHeights() {
        return archive == null ? getDataHeights() : getDataHeights().unite(archive.getVerifiedHeights());
    }

    public LongRanges getUnarchivedHeights() {
        return archive == null ? LongRanges.EMPTY : archive.getUnarchivedHeights();
    }

    public boolean hasUnreadableBlocks() {
        BlockTiers tiers = getTiers();
        return (archive != null && getArchiveTiers().listTiers().isEmpty())
                || tiers.hasFailedLookup()
                || !tiers.getHeights().containsAll(tiers.getCoverage().heights());
    }

    public boolean awaitsObjectListing() {
        return archive != null && archive.awaitsObjectListing();
    }

    public LongRanges getDataHeights() {
        return data.getTiers().getHeights();
    }

    /** Where the blocks begin that this validator holds or expects to obtain. */
    public RetainedRange getRetained() {
        RetainedRange retained = data.getRetained();
        long expectedHeight = findFirstRequiredHeight(retained);
        BlockTiers archiveTiers = getArchiveTiers();
        boolean isContentKnown = archive == null || !archiveTiers.listTiers().isEmpty();
        if (isContentKnown && (archive != null || !context.unobtainableHeights.isEmpty())) {
            LongRanges lostHeights = findLostHeights(retained);
            Coverage stored = data.getTiers().appendTiers(archiveTiers).getCoverage();
            long storedHeight = stored.heights().getFirst();
            if (storedHeight > 0 && lostHeights.containsAll(LongRanges.of(1, storedHeight - 1))) {
                return new RetainedRange(retained.firstSegment(), storedHeight, stored.firstPosition());
            }
            if (storedHeight > 0
                    && !lostHeights.containsAll(LongRanges.of(1, Math.min(storedHeight, expectedHeight) - 1))) {
                // A file below archive_first_height has yet to be examined.
                return new RetainedRange(retained.firstSegment(), 1, 0);
            }
        }
        return expectedHeight == retained.firstHeight()
                ? retained
                : new RetainedRange(retained.firstSegment(), expectedHeight, 0);
    }

    /** The heights that are neither stored nor expected: no peer supplies them, or no directory is required to hold them. */
    public LongRanges getAbandonedHeights() {
        BlockTiers archiveTiers = getArchiveTiers();
        if (archive != null && archiveTiers.listTiers().isEmpty()) {
            return LongRanges.EMPTY;
        }
        return findLostHeights(data.getRetained())
                .subtract(
                        data.getTiers().appendTiers(archiveTiers).getCoverage().heights())
                .subtract(data.getBlockFiles().getStagedHeights());
    }

    public HistoryGaps getGaps() {
        LongRanges pastHeights = LongRanges.of(1, context.tipHeight);
        LongRanges dataGaps = findHeightsOutsideLog().subtract(getTiers().getHeights());
        LongRanges archiveGaps =
                archive == null ? LongRanges.EMPTY : archive.getLackingHeights().intersect(pastHeights);
        return new HistoryGaps(
                dataGaps.unite(archiveGaps),
                archive == null || archiveGaps.isEmpty() ? LongRanges.EMPTY : archive.selectRequests(archiveGaps),
                dataGaps.isEmpty() || !hasSpaceForBackfill() || loop.findProblem() != null
                        ? LongRanges.EMPTY
                        : filler.selectRequests(
                                archive == null ? dataGaps : dataGaps.subtract(archive.getPausedHeights())));
    }

    public void storeFetchedBlock(BlockContent block) {
        if (filler.offerFetchedBlock(block)) {
            loop.scheduleStep();
        }
        if (archive != null) {
            archive.offerFetchedBlock(block);
        }
    }

    /** The size of the data directory's segments, block files and indexes. */
    public long getUsedBytes() {
        return data.getUsedBytes();
    }

    public HistoryStatus getStatus() {
        return new HistoryStatus(
                data.getIntegrity().getStatus(),
                archive == null ? null : archive.getStatus(),
                archive == null ? null : archive.getObjectStatus());
    }

    /** Discards the unpublished blocks. The history executor must have stopped. */
    public void close() throws IOException {
        if (archive != null) {
            archive.close();
        }
        data.getBlockFiles().close();
    }

    /** The heights that no peer or departed member supplies, and that no object and no file without an index may hold. */
    private LongRanges getUnobtainableHeights() {
        return context.unobtainableHeights
                .subtract(offeredHeights)
                .subtract(filler.getUnexaminedHeights()
                        .intersect(LongRanges.from(data.getRetained().firstHeight())))
                .subtract(archive == null ? LongRanges.EMPTY : archive.getPossibleHeights());
    }

    /** The heights that are lost unless an index lists them: the unobtainable ones, and those that no directory must hold. */
    private LongRanges findLostHeights(RetainedRange retained) {
        return LongRanges.of(1, findFirstRequiredHeight(retained) - 1)
                .subtract(archive == null ? LongRanges.EMPTY : archive.getUnexaminedHeights())
                .unite(getUnobtainableHeights());
    }

    private long findFirstRequiredHeight(RetainedRange retained) {
        return archive == null
                ? retained.firstHeight()
                : Math.min(retained.firstHeight(), context.settings.archiveFirstHeight());
    }

    private BlockTiers getArchiveTiers() {
        return archive == null ? BlockTiers.EMPTY : archive.getTiers();
    }

    /** The retained heights that the block files must hold. The order of the reads excludes blocks in transit. */
    private LongRanges findHeightsOutsideLog() {
        return LongRanges.of(1, context.tipHeight)
                .subtract(data.getTiers().listTiers().getFirst().getHeights())
                .intersect(LongRanges.from(data.getRetained().firstHeight()));
    }

    /** Old blocks must not take the space that signing needs. Above the size limit, they leave twice as much. */
    private boolean hasSpaceForBackfill() {
        long excessBytes = Math.min(data.getBlockFileBytes(), data.getUsedBytes() - context.settings.retentionBytes());
        return !context.isDataDiskFull
                && context.freeDataBytes / (excessBytes > 0 ? 2 : 1) >= context.settings.minFreeDiskBytes()
                && excessBytes < MAX_EXCESS_SEGMENT_COUNT * context.settings.segmentBytes();
    }

    /** Runs on the history executor. Retention comes first, because the rest may need the space that it frees. */
    private boolean runStep() throws IOException {
        retention.runStep();
        deferredIndexMillis = Math.min(deferredIndexMillis, context.nowMillis + DEFERRED_INDEX_DELAY_MILLIS);
        if (context.nowMillis >= deferredIndexMillis) {
            data.getLog().buildDeferredIndex();
        }
        scrubber.runStep(data.getTiers(), LongRanges.EMPTY);
        data.getTiers()
                .updateIntegrity(
                        data.getIntegrity(), LongRanges.of(data.getRetained().firstHeight(), context.tipHeight));
        if (context.isDataDiskFull) {
            return false;
        }
        boolean hasSummarized = data.getLog().writeNextSummary();
        return filler.runStep() || hasSummarized;
    }

    /** Fills the data directory from the archive, newest first. */
    private final class ArchivedBlocks implements BlockSupply {
        @Override
        public LongRanges getHeights() {
            return archive != null && hasSpaceForBackfill() ? archive.getTiers().getHeights() : LongRanges.EMPTY;
        }

        @Override
        public long chooseHeight(LongRanges candidateHeights) {
            return candidateHeights.getLast();
        }

        @Override
        public @Nullable BlockContent readBlock(long height, BlockReader<BlockContent> reader) {
            return getArchiveTiers().readBlock(height, reader);
        }
    }
}
