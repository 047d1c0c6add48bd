package org.nauset.validator.api;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.port.CoreStatus;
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

    static ApiError createPrunedError(BlockArchive archive) {
        long firstRetainedPosition = archive.getFirstRetainedPosition();
        return ApiError.newBuilder()
                .setCode(ErrorCode.PRUNED)
                .setMessage("retention has deleted the entries below firstRetainedPosition=" + firstRetainedPosition)
                .setFirstRetainedPosition(firstRetainedPosition)
                .build();
    }

    static ApiError createMissingError(BlockArchive archive, String description) {
        return ServiceStatus.createUnavailableError(
                archive.hasUnreadableBlocks()
                        ? "this validator cannot read " + description
                                + ": its archive or disk is not responding, or has a read error"
                        : "this validator has not stored " + description + " yet");
    }

    boolean hasExpired() {
        return getElapsedMillis() >= GRACE_PERIOD_MILLIS;
    }

    /** Doubles with each attempt. */
    long computeRetryDelayMillis() {
        return Math.clamp(getElapsedMillis(), MIN_RETRY_DELAY_MILLIS, GRACE_PERIOD_MILLIS);
    }

    /** Whether the archive holds every retained block that was certified at the first miss. */
    boolean isArchiveComplete() {
        return archive.findMissingHeight(1) > certifiedHeight;
    }

    /**
     * Returns the error to report if the next lookup also misses, or null to keep waiting. Call it before that lookup,
     * or a block that becomes visible in between would be reported as deleted.
     */
    @Nullable
    ApiError findError() {
        if (!hasExpired()) {
            return null;
        }
        long missingHeight = archive.findMissingHeight(1);
        if (missingHeight <= certifiedHeight) {
            return createMissingError(archive, "the history from missingHeight=" + missingHeight);
        }
        return missingHeight > decidedHeight && archive.getFirstRetainedPosition() > 0
                ? createPrunedError(archive)
                : null;
    }

    private long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
