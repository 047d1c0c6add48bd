package org.nauset.storage.history;

import java.util.function.Supplier;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.disk.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the damaged blocks of one directory until they are repaired, and counts its checks. Thread-safe. */
public final class IntegrityTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(IntegrityTracker.class);

    private final Disk disk;
    private LongRanges reportedHeights = LongRanges.EMPTY;
    private LongRanges damagedHeights = LongRanges.EMPTY;
    private long scrubbedBytes;
    private long scrubPassCount;
    private long readErrorCount;
    private long damagedBlockCount;
    private long repairedBlockCount;
    private long unrepairedBlockCount;

    public IntegrityTracker(Disk disk) {
        this.disk = disk;
    }

    /** Heights that retention has removed may be included; they do not count as damage. */
    public synchronized void recordLoss(LongRanges heights) {
        reportedHeights = reportedHeights.unite(heights);
    }

    /** Damage in the replay window counts as one block, because the records that it has destroyed are unknown. */
    public synchronized void recordReplayDamage() {
        damagedBlockCount++;
    }

    synchronized void recordReadError() {
        readErrorCount++;
    }

    synchronized void recordScrubbedBytes(long byteCount) {
        scrubbedBytes += byteCount;
    }

    synchronized void recordScrubPass() {
        scrubPassCount++;
    }

    /** @param lackingHeights the heights that the directory should hold and cannot read */
    synchronized void updateRepairs(
            Supplier<LongRanges> lackingHeights, LongRanges requiredHeights, LongRanges unreadableHeights) {
        LongRanges newHeights = reportedHeights.intersect(requiredHeights).subtract(damagedHeights);
        reportedHeights = LongRanges.EMPTY;
        if (!newHeights.isEmpty()) {
            LOGGER.warn(
                    "The blocks at heights={} in directory={} are damaged, and will be fetched again",
                    newHeights,
                    disk);
            damagedBlockCount += newHeights.countValues();
        }
        LongRanges lacking = lackingHeights.get();
        damagedHeights = damagedHeights.unite(newHeights).intersect(requiredHeights);
        LongRanges repairedHeights = damagedHeights.subtract(lacking);
        if (!repairedHeights.isEmpty()) {
            LOGGER.info("Repaired the blocks at heights={} in directory={}", repairedHeights, disk);
            repairedBlockCount += repairedHeights.countValues();
        }
        damagedHeights = damagedHeights.intersect(lacking);
        unrepairedBlockCount =
                damagedHeights.unite(unreadableHeights.intersect(lacking)).countValues();
    }

    IntegrityStatus getStatus() {
        return getStatus(Long.MAX_VALUE);
    }

    /** @param objectPassCount a pass counts only when the directory's objects have been checked as often */
    synchronized IntegrityStatus getStatus(long objectPassCount) {
        return new IntegrityStatus(
                scrubbedBytes,
                Math.min(scrubPassCount, objectPassCount),
                readErrorCount,
                damagedBlockCount,
                repairedBlockCount,
                unrepairedBlockCount);
    }
}
