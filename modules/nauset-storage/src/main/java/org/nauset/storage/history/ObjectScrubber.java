package org.nauset.storage.history;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.object.CircuitBreaker;
import org.nauset.storage.object.ObjectConflictException;
import org.nauset.storage.object.ObjectDamageException;
import org.nauset.storage.object.ObjectReadException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads objects back, and decides which are damaged. A suspected object comes first, then a damaged one that may have returned, and
 * then the next of a pass over all objects, newest first. Belongs to the transfer executor.
 */
final class ObjectScrubber {
    private static final Logger LOGGER = LoggerFactory.getLogger(ObjectScrubber.class);

    /** Bounds the requests for small objects: 32 objects per second at the default rate. */
    private static final long MIN_OBJECT_COST_BYTES = 1 << 20;

    private static final long RETRY_DELAY_MILLIS = 10_000;

    private final HistoryContext context;
    private final ObjectInventory inventory;
    private final ObjectTransfers transfers;
    private final BucketProbe probe;
    private final CircuitBreaker breaker;
    private final ScrubRateLimiter rateLimiter;

    private LongRanges suspectedNumbers = LongRanges.EMPTY;

    /** The files that readers' errors have caused to be checked. Further errors wait until deferralEndMillis. */
    private LongRanges deferredNumbers = LongRanges.EMPTY;

    private long deferralEndMillis = Long.MIN_VALUE;
    private long retriedNumber = LongRanges.NONE;
    private long retryMillis = Long.MIN_VALUE;
    private volatile long scrubbedHeight;
    private final AtomicLong passCount = new AtomicLong();

    ObjectScrubber(
            HistoryContext context,
            ObjectInventory inventory,
            ObjectTransfers transfers,
            BucketProbe probe,
            CircuitBreaker breaker,
            IntegrityTracker integrity) {
        this.context = context;
        this.inventory = inventory;
        this.transfers = transfers;
        this.probe = probe;
        this.breaker = breaker;
        rateLimiter = new ScrubRateLimiter(context, integrity, MIN_OBJECT_COST_BYTES);
    }

    /** Continues the pass of an earlier process below height. */
    void resumePass(long height) {
        scrubbedHeight = height;
    }

    /** The first height of the file that the pass checked last, or 0 between passes. Thread-safe. */
    long getScrubbedHeight() {
        return scrubbedHeight;
    }

    /** Thread-safe. */
    long getPassCount() {
        return passCount.get();
    }

    /** Checks one suspected or damaged object. Returns false if none is due. */
    boolean checkSuspectedObject(BlockFiles files) throws IOException {
        if (context.nowMillis >= deferralEndMillis) {
            deferredNumbers = LongRanges.EMPTY;
            deferralEndMillis = context.nowMillis + RETRY_DELAY_MILLIS;
        }
        LongRanges heights = files.getIndex().getCoverage().heights();
        LongRanges unreadableNumbers = files.getFileNumbers(
                        files.getTier().getReadErrors().getUnreadableHeights())
                .intersect(inventory.getReleasedNumbers())
                .subtract(deferredNumbers);
        deferredNumbers = deferredNumbers.unite(unreadableNumbers);
        suspectedNumbers = suspectedNumbers
                .unite(unreadableNumbers)
                .unite(probe.takeFailedNumbers())
                .intersect(inventory.findUploadedNumbers(heights))
                .subtract(inventory.getDamagedNumbers());
        long number = suspectedNumbers.getLast();
        if (number != LongRanges.NONE) {
            suspectedNumbers = suspectedNumbers.subtract(LongRanges.of(number));
            checkObject(number, files);
            return true;
        }
        LongRanges lostNumbers = files.getFileNumbers(inventory
                .getLostHeights()
                .intersect(heights.unite(LongRanges.from(context.settings.archiveFirstHeight()))));
        if (lostNumbers.isEmpty() || context.nowMillis < retryMillis) {
            return false;
        }
        retriedNumber = Math.max(lostNumbers.findNext(retriedNumber + 1), lostNumbers.getFirst());
        retryMillis = context.nowMillis + RETRY_DELAY_MILLIS;
        if (checkObject(retriedNumber, files) > 0) {
            retryMillis = Long.MIN_VALUE;
        }
        return true;
    }

    /** Checks the next object of the pass. Returns false if none is due. */
    boolean scrubNextObject(BlockFiles files) throws IOException {
        if (!rateLimiter.permitsCheck(context.getNowNanos())) {
            return false;
        }
        LongRanges numbers = inventory
                .findUploadedNumbers(files.getIndex().getCoverage().heights())
                .unite(inventory.getReleasedNumbers())
                .subtract(inventory.getDamagedNumbers());
        long number =
                scrubbedHeight == 0 ? numbers.getLast() : numbers.findPrevious(files.getFileNumber(scrubbedHeight) - 1);
        if (number == LongRanges.NONE) {
            scrubbedHeight = 0;
            passCount.incrementAndGet();
            rateLimiter.pauseChecks(context.settings.scrubPauseMillis());
            return false;
        }
        scrubbedHeight = files.getFileHeights(LongRanges.of(number)).getFirst();
        rateLimiter.chargeBytes(checkObject(number, files) + files.getIndex().scrubIndex(number));
        return true;
    }

    /** The neighbours of a newly damaged object are checked next, because losses are rarely single. */
    void recordDamage(long number, IOException failure) throws IOException {
        if (inventory.getDamagedNumbers().contains(number)) {
            return;
        }
        if (inventory.getDamagedNumbers().isEmpty()) {
            LOGGER.warn("A damaged object will be rebuilt: {}", failure.getMessage());
        }
        suspectedNumbers = suspectedNumbers.unite(LongRanges.of(Math.max(0, number - 1), number + 1));
        inventory.markDamaged(number);
    }

    /** Returns the file's size if its object is intact, and otherwise 0. */
    private long checkObject(long number, BlockFiles files) throws IOException {
        boolean isReleased = inventory.refreshFile(number);
        LongRanges heights = isReleased ? files.getFileHeights(LongRanges.of(number)) : files.getIndexedHeights(number);
        if (heights.isEmpty()) {
            return 0;
        }
        long sizeBytes;
        try {
            sizeBytes = transfers.checkObject(heights, isReleased);
        } catch (ObjectDamageException | ObjectConflictException failure) {
            recordDamage(number, failure);
            return 0;
        } catch (ObjectReadException storeFailure) {
            // The check is repeated after the loop's delay, before the pass continues.
            suspectedNumbers = suspectedNumbers.unite(LongRanges.of(number));
            probe.probeStore();
            throw storeFailure;
        }
        ReadErrors readErrors = files.getTier().getReadErrors();
        if (inventory.getDamagedNumbers().contains(number)
                || readErrors.getUnreadableHeights().containsAny(heights.getFirst(), heights.getLast())) {
            breaker.clearFailedRanges();
        }
        if (isReleased) {
            readErrors.clearHeights(heights);
        }
        inventory.markIntact(heights);
        return sizeBytes;
    }
}
