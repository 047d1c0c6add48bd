package org.nauset.storage.history;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.TreeListing;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRecords.BlockContent;

/**
 * Makes a set of block files hold its required heights. Archiving, backfill and repair are all this one operation: what is
 * lacking is copied from the supply, taken from files that an operator has added, or requested from peers.
 */
final class BlockFiller {
    /** A file that waits this long for a peer's block, or for the next certified one, is published with its gaps, and completed later. */
    private static final long IDLE_TIMEOUT_MILLIS = 10_000;

    /** Each holds a file descriptor and its postings. Parallel downloads leave up to two incomplete files each. */
    private static final int MAX_STAGED_FILE_COUNT = 16;

    private static final long DISCOVERY_INTERVAL_MILLIS = 10_000;
    private static final long DEFERRAL_MILLIS = 10_000;

    /** Keeps a step short, so that retention and the scrub continue during a long copy. */
    private static final int MAX_ACTIONS_PER_STEP = 16;

    private final HistoryContext context;
    private final BlockFiles target;
    private final BlockSupply supply;
    private final Supplier<LongRanges> requiredHeights;
    private final LongRanges optionalHeights;
    private final FetchedBlockQueue fetchedBlocks = new FetchedBlockQueue();

    /** By file number, when the file last gained a block. The least recent comes first. */
    private final SequencedMap<Long, Long> changeMillis = new LinkedHashMap<>();

    /** Files that exist although some of their heights are lacking, and have not been examined yet. */
    private volatile LongRanges discoveredNumbers = LongRanges.EMPTY;

    private long discoveryMillis = Long.MIN_VALUE;

    /** The heights above the latest discovery, and those of the discovered files that have no index yet. */
    private volatile LongRanges unexaminedHeights = LongRanges.from(1);

    private long discoveredHeight;

    /** The files whose latest publication has failed. */
    private LongRanges failedNumbers = LongRanges.EMPTY;

    /** The heights of the files that have failed twice. They wait until deferralEndMillis, so that the others advance. */
    private volatile LongRanges deferredHeights = LongRanges.EMPTY;

    private long deferralEndMillis;

    private long observedTipHeight = LongRanges.NONE;
    private long tipChangeMillis;

    /** @param optionalHeights are neither copied nor requested, but served if an operator adds their files */
    BlockFiller(
            HistoryContext context,
            BlockFiles target,
            BlockSupply supply,
            Supplier<LongRanges> requiredHeights,
            LongRanges optionalHeights) {
        this.context = context;
        this.optionalHeights = optionalHeights;
        this.target = target;
        this.supply = supply;
        this.requiredHeights = requiredHeights;
    }

    /** The part of missingHeights to request from peers now. Thread-safe. */
    LongRanges selectRequests(LongRanges missingHeights) {
        return fetchedBlocks
                .selectRequests(missingHeights)
                .intersect(getLackingHeights())
                .subtract(target.getFileHeights(discoveredNumbers));
    }

    /** The heights that may be in a file whose index is missing. Read it before the index. Thread-safe. */
    LongRanges getUnexaminedHeights() {
        return unexaminedHeights;
    }

    /** Returns false if the block is not needed here. Thread-safe. */
    boolean offerFetchedBlock(BlockContent block) {
        boolean isNeeded = getLackingHeights().contains(block.getHeight());
        if (isNeeded) {
            fetchedBlocks.addBlock(block);
        }
        return isNeeded;
    }

    /** Returns true if work remains. */
    boolean runStep() throws IOException {
        if (context.nowMillis >= deferralEndMillis) {
            deferredHeights = LongRanges.EMPTY;
        }
        if (context.tipHeight != observedTipHeight) {
            observedTipHeight = context.tipHeight;
            tipChangeMillis = context.nowMillis;
        }
        discoverFiles();
        for (int actionCount = 0; actionCount < MAX_ACTIONS_PER_STEP; actionCount++) {
            // Fetched and copied blocks take turns, so that a long backfill does not stop the archiving of new blocks.
            boolean hasActed = stageFetchedBlock();
            hasActed |= stageSuppliedBlock();
            hasActed |= publishFinishedFiles();
            hasActed |= target.getIndex().writeNextSummary(findChangingNumbers());
            if (!hasActed) {
                return examineDiscoveredFile();
            }
        }
        return true;
    }

    /** Reads the sets in the direction in which blocks move, so that none in transit counts as lacking. */
    private LongRanges getLackingHeights() {
        return requiredHeights
                .get()
                .subtract(deferredHeights)
                .subtract(target.getStagedHeights())
                .subtract(target.getIntactHeights());
    }

    private boolean stageFetchedBlock() throws IOException {
        BlockContent block = fetchedBlocks.peekBlock();
        if (block == null) {
            return false;
        }
        try {
            if (getLackingHeights().contains(block.getHeight())) {
                stageBlock(block);
            }
        } finally {
            fetchedBlocks.removeBlock();
        }
        return true;
    }

    private boolean stageSuppliedBlock() throws IOException {
        LongRanges candidates = getLackingHeights().intersect(supply.getHeights());
        if (candidates.isEmpty()) {
            return false;
        }
        // Within a file the heights ascend, so that it needs no sorting.
        long height = candidates
                .intersect(getFileHeights(target.getFileNumber(supply.chooseHeight(candidates))))
                .getFirst();
        BlockContent block = supply.readBlock(height, BlockRecords::readContent);
        if (block == null) {
            return false;
        }
        try {
            stageBlock(block);
        } catch (DamageException mismatch) {
            // Only the copy was hashed. If the original differs from its checkpoint too, this read reports it as
            // damage.
            supply.readBlock(height, BlockRecords::readVerifiedContent);
            throw mismatch;
        }
        return true;
    }

    private void stageBlock(BlockContent block) throws IOException {
        target.stageBlock(block);
        changeMillis.putLast(target.getFileNumber(block.getHeight()), context.nowMillis);
    }

    private boolean publishFinishedFiles() throws IOException {
        LongRanges stagedNumbers = target.getFileNumbers(target.getStagedHeights());
        if (stagedNumbers.isEmpty()) {
            return false;
        }
        LongRanges changingNumbers = findChangingNumbers();
        LongRanges lackingHeights = getLackingHeights();
        LongRanges localHeights = LongRanges.from(context.tipHeight + 1).unite(supply.getHeights());
        boolean hasPublished = false;
        for (long number : stagedNumbers) {
            LongRanges remainingHeights = lackingHeights.intersect(getFileHeights(number));
            boolean awaitsPeers =
                    changingNumbers.contains(number) && !context.unobtainableHeights.containsAll(remainingHeights);
            if (requiredHeights.get().intersect(getFileHeights(number)).isEmpty()) {
                target.closeStagedFile(number);
            } else if (!awaitsPeers && remainingHeights.intersect(localHeights).isEmpty()) {
                publishFile(number);
                hasPublished = true;
            } else if (context.nowMillis - tipChangeMillis >= IDLE_TIMEOUT_MILLIS
                    && !changingNumbers.contains(number)
                    && number == target.getFileNumber(observedTipHeight)
                    && remainingHeights.intersect(supply.getHeights()).isEmpty()) {
                // The next block may never come, as at a removed validator.
                target.writeEndMark(observedTipHeight);
                publishFile(number);
                hasPublished = true;
            }
        }
        return hasPublished;
    }

    private void publishFile(long number) throws IOException {
        try {
            target.publishFile(number);
            failedNumbers = failedNumbers.subtract(LongRanges.of(number));
        } catch (IOException exception) {
            if (failedNumbers.contains(number)) {
                deferredHeights = deferredHeights.unite(getFileHeights(number));
                deferralEndMillis = context.nowMillis + DEFERRAL_MILLIS;
            }
            failedNumbers = failedNumbers.unite(LongRanges.of(number));
            throw exception;
        }
    }

    /** The files that have gained a block recently. Their summaries wait, because each change would replace them. */
    private LongRanges findChangingNumbers() {
        while (changeMillis.size() > MAX_STAGED_FILE_COUNT) {
            changeMillis.pollFirstEntry();
        }
        changeMillis.values().removeIf(millis -> context.nowMillis - millis >= IDLE_TIMEOUT_MILLIS);
        return LongRanges.ofValues(changeMillis.keySet().stream().mapToLong(Long::longValue));
    }

    /** Lists only the subdirectories that have a gap, so a complete history costs nothing. */
    private void discoverFiles() throws IOException {
        if (!discoveredNumbers.isEmpty()) {
            return;
        }
        // Between the periodic searches, only new heights are searched.
        boolean isDue = context.nowMillis >= discoveryMillis;
        LongRanges searchedHeights = LongRanges.of(isDue ? 1 : discoveredHeight + 1, context.tipHeight);
        if (isDue) {
            discoveryMillis = context.nowMillis + DISCOVERY_INTERVAL_MILLIS;
        }
        discoveredHeight = Math.max(discoveredHeight, searchedHeights.getLast());
        LongRanges gaps = searchedHeights
                .intersect(requiredHeights.get().unite(optionalHeights))
                .subtract(target.getTier().getHeights())
                .subtract(target.getLostHeights())
                .subtract(supply.getHeights());
        LongRanges numbers = gaps.isEmpty()
                ? LongRanges.EMPTY
                : new TreeListing(target.getIndex().getFiles().getDisk(), FileKind.BLOCKS)
                        .findNumbers(target.getFileNumbers(gaps));
        unexaminedHeights = unexaminedHeights
                .subtract(searchedHeights)
                .unite(target.getFileHeights(
                        numbers.subtract(target.getIndex().getCoverage().fileNumbers())));
        discoveredNumbers = numbers.subtract(target.getFileNumbers(deferredHeights));
    }

    private boolean examineDiscoveredFile() throws IOException {
        long number = discoveredNumbers.getFirst();
        if (number == LongRanges.NONE) {
            return false;
        }
        try {
            target.refreshIndex(number);
            unexaminedHeights = unexaminedHeights.subtract(getFileHeights(number));
        } finally {
            discoveredNumbers = discoveredNumbers.subtract(LongRanges.of(number));
            discoveryMillis = context.nowMillis + DISCOVERY_INTERVAL_MILLIS;
        }
        return true;
    }

    private LongRanges getFileHeights(long number) {
        return target.getFileHeights(LongRanges.of(number));
    }
}
