package org.nauset.client.gateway;

import java.util.concurrent.TimeUnit;
import org.nauset.client.internal.routing.Backoff;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Congestion control toward one validator. It is unlimited until that validator refuses an envelope, and then allows as
 * many outstanding envelopes as the validator held, so that a backlog waits here instead of being refused repeatedly.
 */
final class SendWindow {
    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** Bounds the effect of a dishonest retry delay. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** After this time without a refusal the window starts to double. A jump to no limit would resend a whole backlog. */
    private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final double DOUBLING_NANOS = 250e6;
    /** Under sustained overload, one envelope in five is then refused once. */
    private static final double GROWTH_PER_RECEIPT = 0.25;

    private int outstandingCount;
    private double size = Double.POSITIVE_INFINITY;
    private long pauseEndNanos;
    /** Since the last receipt; each doubles the next pause. */
    private int pauseCount;

    private boolean isDraining;

    SendWindow(long nowNanos) {
        pauseEndNanos = nowNanos;
    }

    boolean hasRoom(long nowNanos) {
        isDraining &= outstandingCount > 0;
        return !isDraining && nowNanos - pauseEndNanos >= 0 && outstandingCount < getSize(nowNanos);
    }

    /** In envelopes; very large or infinite unless the validator has refused one recently. */
    double getSize(long nowNanos) {
        long growthNanos = nowNanos - pauseEndNanos - HOLD_NANOS;
        return growthNanos <= 0 || Double.isInfinite(size) ? size : size * Math.pow(2, growthNanos / DOUBLING_NANOS);
    }

    /** Sets the size of a new link's window, which may be infinite. */
    void setInitialSize(double initialSize) {
        size = initialSize;
    }

    void addOutstanding(int delta) {
        outstandingCount += delta;
    }

    int getOutstandingCount() {
        return outstandingCount;
    }

    void recordReceipt() {
        pauseCount = 0;
        size += GROWTH_PER_RECEIPT;
    }

    /**
     * @param isOrdered if true, nothing is sent until every outstanding envelope has a result, because those after the
     *     rejected one will be skipped and must be sent again in order
     */
    void recordRejection(ApiError error, boolean isOrdered, long nowNanos) {
        isDraining = isOrdered;
        if (error.getCode() != ErrorCode.OUT_OF_ORDER) {
            size = Math.max(1, outstandingCount);
        }
        long delayNanos = TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(error.getRetryDelayMillis()));
        if (nowNanos - pauseEndNanos >= 0) {
            pauseEndNanos = nowNanos
                    + Backoff.computeDelayNanos(Math.max(MIN_PAUSE_NANOS, delayNanos), pauseCount++, MAX_PAUSE_NANOS);
        }
    }
}
