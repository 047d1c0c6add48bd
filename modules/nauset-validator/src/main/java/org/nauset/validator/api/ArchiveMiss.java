package org.nauset.validator.api;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Diagnoses a lookup that found nothing although the data exists. The archive shows a block shortly after it is
 * certified, so the lookup is repeated for a while before the cause is attributed to backfill or to retention.
 */
final class ArchiveMiss {
    /** Far above the few milliseconds that indexing a block takes. */
    private static final long GRACE_PERIOD_MILLIS = 500;

    private static final long MIN_RETRY_DELAY_MILLIS = 2;

    private final BlockArchive archive;
    private final long startNanos = System.nanoTime();
    private final long certifiedHeight;
    private final long decidedHeight;

    ArchiveMiss(ApiContext context) {
        archive = context.archive();
        CoreStatus status = context.getStatus().core();
        certifiedHeight = status.certifiedHeight();
        decidedHeight = status.decidedHeight();
    }

    /** For a final position that no readable block holds. */
    static ApiError createPositionError(BlockArchive archive, long position) {
        if (position < archive.getFirstRetainedPosition()) {
            return createPrunedError(archive);
        }
        CertifiedBlock later = findBlockAfterGap(
                archive,
                position,
                block -> block.getHeader().firstPosition(),
                block -> block.getHeader().getEndPosition());
        return later == null
                ? createMissingError(archive, "position=" + position)
                : createAbandonedError(later.getHeader().firstPosition());
    }

    /** For a query that needs one of the missing blocks from firstHeight up to later. */
    static ApiError createGapError(BlockArchive archive, long firstHeight, BlockHeader later, String description) {
        if (later.firstPosition() <= archive.getFirstRetainedPosition()) {
            return createPrunedError(archive);
        }
        return archive.getAbandonedHeights().containsAll(LongRanges.of(firstHeight, later.height() - 1))
                ? createAbandonedError(later.firstPosition())
                : createMissingError(archive, description);
    }

    static ApiError createPrunedError(BlockArchive archive) {
        long firstRetainedPosition = archive.getFirstRetainedPosition();
        return ApiError.newBuilder()
                .setCode(ErrorCode.PRUNED)
                .setMessage("retention has deleted the entries below firstRetainedPosition=" + firstRetainedPosition)
                .setFirstRetainedPosition(firstRetainedPosition)
                .build();
    }

    static ApiError createMissingError(BlockArchive archive, String description) {
        if (archive.awaitsObjectListing()) {
            return ServiceStatus.createUnavailableError("this validator cannot tell whether " + description
                    + " is lost: no peer supplies some blocks, and its archive_url does not list them");
        }
        return ServiceStatus.createUnavailableError(
                archive.hasUnreadableBlocks()
                        ? "this validator cannot read " + description
                                + ": its archive or disk is not responding, or has a read error"
                        : "this validator has not stored " + description + " yet");
    }

    /** Dates the entries that error reports as deleted, unless a lookup since its creation may have missed later ones. It reads a block. */
    static ApiError addPrunedEndMillis(BlockArchive archive, ApiError error) {
        long height = archive.getFirstRetainedHeight();
        CertifiedBlock first = error.getCode() == ErrorCode.PRUNED
                        && archive.getAbandonedHeights().getLast() <= height
                ? archive.readBlock(height)
                : null;
        return first == null || first.getHeader().firstPosition() != error.getFirstRetainedPosition()
                ? error
                : error.toBuilder()
                        .setPrunedEndMillis(first.getHeader().timestampMillis())
                        .build();
    }

    boolean hasExpired() {
        return getElapsedMillis() >= GRACE_PERIOD_MILLIS;
    }

    /** Doubles with each attempt. */
    long computeRetryDelayMillis() {
        return Math.clamp(getElapsedMillis(), MIN_RETRY_DELAY_MILLIS, GRACE_PERIOD_MILLIS);
    }

    /**
     * Returns the cause of a miss, or null to keep waiting. Call it before the lookup, or a block that becomes visible in between
     * would be reported as deleted, and pass the result to {@link #confirmError} afterwards.
     */
    @Nullable
    ApiError findError() {
        if (!hasExpired()) {
            return null;
        }
        LongRanges abandonedHeights = archive.getAbandonedHeights();
        long missingHeight = findExpectedHeight(abandonedHeights);
        if (missingHeight <= certifiedHeight) {
            return createMissingError(archive, "the history from missingHeight=" + missingHeight);
        }
        if (missingHeight <= decidedHeight) {
            return null;
        }
        if (abandonedHeights.getLast() > archive.getFirstRetainedHeight()) {
            return createPrunedError(archive).toBuilder()
                    .setMessage("this validator lacks blocks up to height=" + abandonedHeights.getLast()
                            + " that no peer supplies")
                    .build();
        }
        return archive.getFirstRetainedPosition() > 0 ? createPrunedError(archive) : null;
    }

    /**
     * Returns the error for a lookup that has missed, or null to keep waiting. The lookup may be the first to find a block
     * unreadable, so PRUNED must hold both before and after it.
     *
     * @param earlierError the result of {@link #findError} before the lookup
     * @param position what the index has found, or NOT_FOUND
     */
    @Nullable
    ApiError confirmError(@Nullable ApiError earlierError, long position) {
        if (earlierError == null || earlierError.getCode() != ErrorCode.PRUNED) {
            return earlierError;
        }
        return position == BlockArchive.NOT_FOUND ? findError() : createPositionError(archive, position);
    }

    /** The lowest missing height that this validator expects to store. */
    private long findExpectedHeight(LongRanges abandonedHeights) {
        long height = archive.findMissingHeight(1);
        while (abandonedHeights.contains(height)) {
            height = archive.findMissingHeight(abandonedHeights.findAbsent(height));
        }
        return height;
    }

    /** The stored block after the abandoned heights that hold number, which is a position or an inbox's ordinal; or null. */
    static @Nullable CertifiedBlock findBlockAfterGap(
            BlockArchive archive,
            long number,
            ToLongFunction<CertifiedBlock> firstNumber,
            ToLongFunction<CertifiedBlock> endNumber) {
        List<LongRanges.Range> gaps = archive.getAbandonedHeights().listRanges();
        int lowIndex = 0;
        int highIndex = gaps.size() - 1;
        while (lowIndex <= highIndex) {
            int index = (lowIndex + highIndex) >>> 1;
            LongRanges.Range gap = gaps.get(index);
            CertifiedBlock earlier = archive.readBlock(gap.first() - 1);
            CertifiedBlock later = archive.readBlock(gap.last() + 1);
            if (later != null && number >= firstNumber.applyAsLong(later)) {
                lowIndex = index + 1;
            } else if (later != null && earlier != null && number >= endNumber.applyAsLong(earlier)) {
                return later;
            } else {
                highIndex = index - 1;
            }
        }
        return null;
    }

    private static ApiError createAbandonedError(long nextPosition) {
        return ApiError.newBuilder()
                .setCode(ErrorCode.PRUNED)
                .setMessage("this validator lacks entries below firstRetainedPosition=" + nextPosition
                        + " that no peer supplies")
                .setFirstRetainedPosition(nextPosition)
                .build();
    }

    private long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
