package org.nauset.consensus.forwarding;

/**
 * A peer, as a recipient of forwarded envelopes. It is active, suspended after a timeout, or on probation after a suspension,
 * until a batch is final in time.
 */
final class Proxy {
    private static final long MIN_SUSPENSION_MILLIS = 1000;

    /** Each timeout multiplies the suspension by 4, up to 17 minutes. */
    private static final int MAX_TIMEOUT_COUNT = 5;

    /** One timeout is forgotten per such time without a suspension. */
    private static final long TIMEOUT_LIFETIME_MILLIS = 120_000;

    /** The unused allowance of this time is kept, besides that of the last round. */
    private static final long MAX_BURST_MILLIS = 150;

    final int peer;

    /** Negative after an envelope that was larger than the rest. */
    private double availableBytes;

    private int openBatchCount;
    private int timeoutCount;
    private long timeoutMillis = Long.MIN_VALUE;
    private long suspensionEndMillis = Long.MIN_VALUE;

    /** When the newest batch that has become final was sent. */
    private long provenMillis = Long.MIN_VALUE;

    /** When a batch last became final. */
    private long successMillis = Long.MIN_VALUE;

    Proxy(int peer) {
        this.peer = peer;
    }

    void addAllowance(long bytesPerSecond, long elapsedMillis) {
        double bytesPerMilli = bytesPerSecond / 1000.0;
        availableBytes = Math.min(availableBytes, bytesPerMilli * MAX_BURST_MILLIS) + bytesPerMilli * elapsedMillis;
    }

    double getAvailableBytes() {
        return availableBytes;
    }

    void useAllowance(int sizeBytes) {
        availableBytes -= sizeBytes;
    }

    boolean isSuspended(long nowMillis) {
        return nowMillis < suspensionEndMillis;
    }

    boolean canTakeBatch(long nowMillis) {
        boolean isOnProbation = provenMillis < timeoutMillis;
        return availableBytes > 0 && !isSuspended(nowMillis) && !(isOnProbation && openBatchCount > 0);
    }

    /**
     * A proxy gets a run only if none of a lower rank has allowance left. The rank is 0 if its batches have become final, or if it has
     * none yet; 1 while its first ones are open; and higher after each timeout.
     */
    int computeRank(long nowMillis) {
        int recentCount = countRecentTimeouts(nowMillis);
        return recentCount > 0 ? 1 + recentCount : provenMillis == Long.MIN_VALUE && openBatchCount > 0 ? 1 : 0;
    }

    /** True if a batch that was sent at sentMillis or later has become final. */
    boolean isProvenSince(long sentMillis) {
        return provenMillis >= sentMillis;
    }

    /** True if a batch has timed out since sentMillis, so that one sent before is not worth waiting for. */
    boolean hasFailedSince(long sentMillis) {
        return timeoutMillis >= sentMillis;
    }

    void recordSentBatch() {
        openBatchCount++;
    }

    void recordClosedBatch() {
        openBatchCount--;
    }

    boolean hasSucceededSince(long startMillis) {
        return successMillis >= startMillis;
    }

    void recordSuccess(long sentMillis, long nowMillis) {
        successMillis = nowMillis;
        provenMillis = Math.max(provenMillis, sentMillis);
    }

    /** The batches that were open at the first timeout count as one. */
    void recordTimeout(long sentMillis, long nowMillis) {
        if (hasFailedSince(sentMillis)) {
            return;
        }
        timeoutCount = countRecentTimeouts(nowMillis);
        timeoutMillis = nowMillis;
        suspensionEndMillis = nowMillis + (MIN_SUSPENSION_MILLIS << (2 * timeoutCount));
        timeoutCount = Math.min(MAX_TIMEOUT_COUNT, timeoutCount + 1);
    }

    private int countRecentTimeouts(long nowMillis) {
        return timeoutCount == 0
                ? 0
                : timeoutCount
                        - Math.clamp((nowMillis - suspensionEndMillis) / TIMEOUT_LIFETIME_MILLIS, 0, timeoutCount);
    }
}
