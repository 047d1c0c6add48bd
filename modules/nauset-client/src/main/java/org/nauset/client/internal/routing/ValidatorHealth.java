package org.nauset.client.internal.routing;

import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** What this process has observed of one validator. Thread-safe; every value is a hint that affects only routing. */
public final class ValidatorHealth {
    /** Sorts a validator that has not been measured after every one that has. */
    private static final long UNKNOWN_ROUND_TRIP_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** After this time, a gateway that returns checks the validator's status first. */
    private static final long LAGGING_NANOS = TimeUnit.SECONDS.toNanos(20);

    private final Penalty unreachable;
    private final Penalty faulty;
    private final HeightQuery heightQuery;

    /** By member, when this validator last reported a backlog. */
    private final Map<Integer, Long> backlogNanos = new ConcurrentHashMap<>();

    /** The validators that have reported this one as muted. Guarded by this. */
    private final BitSet muteReporters = new BitSet();

    private volatile long roundTripNanos = UNKNOWN_ROUND_TRIP_NANOS;
    private volatile long inclusionNanos;
    private volatile long includedSendNanos;
    private volatile long deliveryNanos;
    private volatile long refusalNanos;
    private volatile long laggingEndNanos;
    private volatile boolean isMuted;

    ValidatorHealth(long nowNanos) {
        unreachable = new Penalty(Duration.ofSeconds(2), Duration.ofSeconds(30), nowNanos);
        faulty = new Penalty(Duration.ofSeconds(20), Duration.ofMinutes(10), nowNanos);
        heightQuery = new HeightQuery(nowNanos);
        inclusionNanos = nowNanos - TimeUnit.HOURS.toNanos(1);
        includedSendNanos = inclusionNanos;
        deliveryNanos = inclusionNanos;
        refusalNanos = inclusionNanos;
        laggingEndNanos = inclusionNanos;
    }

    /** Prevents new connections for a while. Returns whether that is new. */
    public boolean markUnreachable(long nowNanos) {
        return unreachable.recordFailure(nowNanos);
    }

    /** Also makes connected gateways leave. Returns whether that is new. */
    public boolean markFaulty(long nowNanos) {
        return faulty.recordFailure(nowNanos);
    }

    public boolean isFaulty(long nowNanos) {
        return isMuted || faulty.isActive(nowNanos);
    }

    /** Also true for 10 minutes after the penalty has ended. */
    public boolean wasRecentlyFaulty(long nowNanos) {
        return faulty.hasRecentFailure(nowNanos);
    }

    public HeightQuery getHeightQuery() {
        return heightQuery;
    }

    public boolean isMuted() {
        return isMuted;
    }

    /** More than faultBound reporters include an honest one, which holds a fork proof. Returns true when they first do. */
    public synchronized boolean recordMuteReport(int reporterIndex, int faultBound) {
        boolean wasMuted = isMuted;
        muteReporters.set(reporterIndex);
        isMuted = muteReporters.cardinality() > faultBound;
        return isMuted && !wasMuted;
    }

    void clearUnreachable(long nowNanos) {
        unreachable.clearFailures(nowNanos);
    }

    /** The cluster certifies blocks without this validator, so connected gateways leave. Returns whether that is new. */
    public boolean markLagging(long nowNanos) {
        boolean isNew = !isLagging(nowNanos);
        laggingEndNanos = nowNanos + LAGGING_NANOS;
        return isNew;
    }

    public void clearLagging(long nowNanos) {
        laggingEndNanos = nowNanos;
    }

    public boolean isLagging(long nowNanos) {
        return laggingEndNanos - nowNanos > 0;
    }

    /** Whether new connections should avoid this validator. */
    public boolean hasPenalty(long nowNanos) {
        return unreachable.isActive(nowNanos) || isFaulty(nowNanos) || isLagging(nowNanos);
    }

    /** An envelope that was last sent to this validator, at sendNanos, has become final. */
    public void recordInclusion(long sendNanos, long nowNanos) {
        includedSendNanos = sendNanos;
        inclusionNanos = nowNanos;
    }

    /** This validator has delivered a valid new receipt. */
    public void recordDelivery(long nowNanos) {
        deliveryNanos = nowNanos;
    }

    /** This validator has refused an envelope as OVERLOADED. */
    public void recordRefusal(long nowNanos) {
        refusalNanos = nowNanos;
    }

    public void recordBacklog(int memberIndex, long nowNanos) {
        backlogNanos.put(memberIndex, nowNanos);
    }

    public boolean hasBacklogSince(int memberIndex, long startNanos) {
        Long reportNanos = backlogNanos.get(memberIndex);
        return reportNanos != null && reportNanos - startNanos > 0;
    }

    public boolean hasRefusedSince(long startNanos) {
        return refusalNanos - startNanos > 0;
    }

    public boolean hasIncludedSince(long startNanos) {
        return inclusionNanos - startNanos > 0;
    }

    /** Whether it has included an envelope that was sent after startNanos, and has delivered a receipt since. */
    public boolean hasServedSince(long startNanos) {
        return includedSendNanos - startNanos > 0 && hasDeliveredSince(includedSendNanos);
    }

    public boolean hasDeliveredSince(long startNanos) {
        return deliveryNanos - startNanos > 0;
    }

    public long getRoundTripNanos() {
        return roundTripNanos;
    }

    /** A busy host only ever adds delay, so a sample can raise the estimate by at most a quarter. */
    public synchronized void recordRoundTrip(long sampleNanos) {
        roundTripNanos = Math.min(sampleNanos, roundTripNanos + roundTripNanos / 4);
    }
}
