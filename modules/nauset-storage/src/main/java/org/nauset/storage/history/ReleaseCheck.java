package org.nauset.storage.history;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.rate.TokenBucket;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and hashes the archive's copies of the blocks that retention is about to remove. It runs only while retention waits,
 * and its result expires, because a lost or damaged copy can be replaced only until the removal.
 */
final class ReleaseCheck {
    /** The copies up to height are intact, and the check reached it at checkedMillis. */
    private record Progress(long height, long checkedMillis) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(ReleaseCheck.class);

    /** Lets one plan remove several small files. */
    private static final int CHECK_AHEAD_BLOCK_COUNT = 256;

    private static final int MAX_CHECKS_PER_STEP = 32;

    /** How long a finished or interrupted check stays valid. */
    private static final long MAX_AGE_MILLIS = 5000;

    /** The longest pause within a running check, which shares its executor with the writes to a possibly slow volume. */
    private static final long MAX_PAUSE_MILLIS = 30_000;

    /** The lowest rate: twice the growth of the log under the standard load. */
    private static final long MIN_CHECK_BYTES_PER_SECOND = 32L << 20;

    /** The rate rises to cover the bytes above retention_bytes in this time, so retention keeps up with any load. */
    private static final long EXCESS_CHECK_SECONDS = 2;

    private final HistoryContext context;
    private final DataBlocks data;
    private final BlockFiles archiveFiles;
    private final TokenBucket rateLimiter;

    /** The height up to which retention waits for a check, or 0. */
    private volatile long requestedHeight;

    private volatile Progress progress = new Progress(0, 0);
    private volatile long conflictingHeight;
    private boolean isRunning;

    ReleaseCheck(HistoryContext context, DataBlocks data, BlockFiles archiveFiles) {
        this.context = context;
        this.data = data;
        this.archiveFiles = archiveFiles;
        rateLimiter = context.createReadTimeBucket();
    }

    /** True if the copies up to height have just been checked. Otherwise the next steps check them. For one thread. */
    boolean requestRelease(long height) {
        Progress current = progress;
        boolean isChecked = height == 0
                || (height <= current.height() && context.nowMillis - current.checkedMillis() <= MAX_AGE_MILLIS);
        requestedHeight = isChecked ? 0 : height;
        return isChecked;
    }

    /**
     * Returns true if further checks are due now.
     *
     * @param dataHeights the blocks that the archive must hold before their removal
     */
    boolean runStep(LongRanges dataHeights) {
        long height = requestedHeight;
        if (height == 0) {
            isRunning = false;
            return false;
        }
        long maxAgeMillis = isRunning ? MAX_PAUSE_MILLIS : MAX_AGE_MILLIS;
        if (context.nowMillis - progress.checkedMillis() > maxAgeMillis) {
            progress = new Progress(0, context.nowMillis);
        }
        isRunning = true;
        long lastHeight = Math.max(height, Math.min(height + CHECK_AHEAD_BLOCK_COUNT, context.tipHeight));
        long stepNanos = context.getNowNanos();
        for (int checkCount = 0; checkCount < MAX_CHECKS_PER_STEP; checkCount++) {
            long nextHeight = dataHeights.findNext(progress.height() + 1);
            if (nextHeight == LongRanges.NONE || nextHeight > lastHeight) {
                advanceProgress(lastHeight);
                return finishCheck();
            }
            if (!rateLimiter.hasTokens(stepNanos)) {
                return false;
            }
            if (!checkBlock(nextHeight)) {
                return finishCheck();
            }
            advanceProgress(nextHeight);
        }
        return true;
    }

    /** Why a copy blocks retention although it is readable, or null. */
    @Nullable
    String findProblem() {
        long height = conflictingHeight;
        return height == 0
                ? null
                : "the archive's block at height=" + height
                        + " has another checkpoint than the data directory's; run `nauset validator import-archive` with the data directory";
    }

    /** After a read that has hung, the earlier results are too old. */
    private void advanceProgress(long height) {
        long nowMillis = context.nowMillis;
        progress = new Progress(nowMillis - progress.checkedMillis() > MAX_PAUSE_MILLIS ? 0 : height, nowMillis);
    }

    private boolean finishCheck() {
        requestedHeight = 0;
        isRunning = false;
        return false;
    }

    private boolean checkBlock(long height) {
        BlockContent block = archiveFiles.getTier().readBlock(height, BlockRecords::readVerifiedContent);
        if (block == null || !matchesOriginal(block)) {
            return false;
        }
        long excessBytes = data.getUsedBytes() - context.settings.retentionBytes();
        long bytesPerSecond = Math.max(MIN_CHECK_BYTES_PER_SECOND, excessBytes / EXCESS_CHECK_SECONDS);
        rateLimiter.consumeTokens(
                TimeUnit.SECONDS.toMicros(block.estimateBytes()) / bytesPerSecond, context.getNowNanos());
        long number = archiveFiles.getFileNumber(height);
        if (archiveFiles.getFileNumber(height + 1) != number) {
            archiveFiles.getIndex().getFiles().evictDataFile(number);
        }
        return true;
    }

    /** The store cannot verify a signature, but the validator has verified the original's, and each header has only one. */
    private boolean matchesOriginal(BlockContent copy) {
        long height = copy.getHeight();
        Checkpoint original = data.getTiers().readBlock(height, BlockRecords::readCheckpoint);
        boolean isMatch = original == null || original.equals(copy.checkpoint());
        if (!isMatch && conflictingHeight != height) {
            conflictingHeight = height;
            LOGGER.warn("Retention waits, because {}", findProblem());
        } else if (isMatch && conflictingHeight == height) {
            conflictingHeight = 0;
        }
        return isMatch;
    }
}
