package org.nauset.storage.history;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.index.BlockSource;
import org.nauset.storage.log.BlockReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The reads of one tier that have failed with an I/O error. Such a block counts as missing, in memory only, until a retry
 * succeeds. So a bad sector is replaced from a peer, and an outage of the disk changes no file. Thread-safe.
 */
final class ReadErrors {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReadErrors.class);

    /** Bounds the memory while every read fails. Above it, the heights between the two closest ranges count as unreadable. */
    private static final int MAX_UNREADABLE_RANGE_COUNT = 4096;

    /** Longer than the client API repeats a lookup before it attributes the miss to retention. */
    private static final long FAILED_LOOKUP_MILLIS = 2000;

    private static final long MIN_RETRY_DELAY_MILLIS = 100;

    /** A drive may spend seconds on each attempt to read a bad sector. */
    private static final long MAX_RETRY_DELAY_MILLIS = 30_000;

    private static final int MAX_RETRIES_PER_STEP = 64;

    private final HistoryContext context;
    private final Disk disk;
    private final IntegrityTracker integrity;
    private volatile LongRanges unreadableHeights = LongRanges.EMPTY;
    private volatile long failedLookupEndMillis = Long.MIN_VALUE;
    private volatile long firstErrorMillis;

    // These belong to the thread that retries.
    private long retryMillis = Long.MIN_VALUE;
    private long retriedHeight;

    ReadErrors(HistoryContext context, Disk disk, IntegrityTracker integrity) {
        this.context = context;
        this.disk = disk;
        this.integrity = integrity;
    }

    LongRanges getUnreadableHeights() {
        return unreadableHeights;
    }

    boolean hasFailedLookup() {
        return context.nowMillis < failedLookupEndMillis;
    }

    synchronized void recordFailedRead(long height, IOException error) {
        integrity.recordReadError();
        if (unreadableHeights.isEmpty()) {
            firstErrorMillis = context.nowMillis;
            LOGGER.warn("Cannot read height={} in directory={}, and will retry: {}", height, disk, error.toString());
        }
        unreadableHeights = unreadableHeights.unite(LongRanges.of(height));
        if (unreadableHeights.listRanges().size() > MAX_UNREADABLE_RANGE_COUNT) {
            LongRanges.Range gap = Collections.min(
                    LongRanges.of(unreadableHeights.getFirst(), unreadableHeights.getLast())
                            .subtract(unreadableHeights)
                            .listRanges(),
                    Comparator.comparingLong(range -> range.last() - range.first()));
            unreadableHeights = unreadableHeights.unite(LongRanges.of(gap.first(), gap.last()));
        }
    }

    void recordFailedLookup(IOException error) {
        integrity.recordReadError();
        if (!hasFailedLookup()) {
            LOGGER.warn("Cannot search directory={}: {}", disk, error.toString());
        }
        failedLookupEndMillis = context.nowMillis + FAILED_LOOKUP_MILLIS;
    }

    synchronized void clearHeights(LongRanges heights) {
        unreadableHeights = unreadableHeights.subtract(heights);
    }

    /** Retries the heights in turn until one fails. The delay is then a quarter of the time since the first error. */
    void retryReads(BlockSource source, BlockReader<BlockTier.CheckedBlock> reader) {
        clearHeights(unreadableHeights.subtract(source.getCoverage().heights()));
        for (int retryCount = 0;
                retryCount < MAX_RETRIES_PER_STEP && !unreadableHeights.isEmpty() && context.nowMillis >= retryMillis;
                retryCount++) {
            retriedHeight = Math.max(unreadableHeights.findNext(retriedHeight + 1), unreadableHeights.getFirst());
            try {
                source.readBlock(retriedHeight, reader);
                clearHeights(LongRanges.of(retriedHeight));
            } catch (IOException error) {
                integrity.recordReadError();
                retryMillis = context.nowMillis
                        + Math.clamp(
                                (context.nowMillis - firstErrorMillis) / 4,
                                MIN_RETRY_DELAY_MILLIS,
                                MAX_RETRY_DELAY_MILLIS);
            }
        }
    }
}
