package org.nauset.consensus.forwarding;

/**
 * Decides whether the own load exceeds the uplink. The current estimate of its rate cannot show that, because slow recipients and a
 * stalled processor lower it. So the load is compared with the capacity, which is the highest estimate of the last minutes.
 */
final class UplinkSaturation {
    /** Of the capacity. Headers, votes and bursts need the rest. */
    private static final double MAX_LOAD_FRACTION = 0.7;

    /**
     * Own units and votes wait behind a payload, so one whose copies take longer slows the rounds. Credit then falls, and keeps the mean
     * load below the capacity.
     */
    private static final double MAX_TRANSMISSION_MILLIS = 120;

    /** A list counts for one or two such periods. */
    private static final long LIST_PERIOD_MILLIS = 4000;

    /** The backlog grows while two thirds of the peers see the probes take more than this part of the time to drain. */
    private static final double MAX_BUSY_FRACTION = 0.9;

    /** A backlog of this size shows that the uplink has become narrower than its capacity. */
    private static final double MAX_BACKLOG_MILLIS = 2000;

    /** The state outlasts a pause of the load, so that it does not begin again with a queue. */
    private static final long HOLD_MILLIS = 2000;

    private final PeerReports reports;
    private final PeakMeter listBytes = new PeakMeter(LIST_PERIOD_MILLIS);
    private double backlogMillis;
    private long updateMillis;
    private long endMillis = Long.MIN_VALUE;
    private boolean hasLargeList;

    UplinkSaturation(PeerReports reports, long nowMillis) {
        this.reports = reports;
        updateMillis = nowMillis;
    }

    /** Call for each probe that follows a payload. */
    void recordProbe() {
        backlogMillis += (double) reports.getCommonDrainMillis();
    }

    /**
     * It counts from the next {@link #updateState}. The first large list is therefore sent whole, and corrects a capacity that small
     * payloads have measured too low.
     *
     * @param copyBytes what the uplink would send for the list without forwarding
     */
    void recordList(long copyBytes) {
        listBytes.recordValue(copyBytes, updateMillis);
    }

    /** @param loadBytesPerSecond what the uplink would send without forwarding */
    void updateState(double loadBytesPerSecond, long nowMillis) {
        backlogMillis = Math.clamp(
                backlogMillis - MAX_BUSY_FRACTION * (double) (nowMillis - updateMillis), 0, MAX_BACKLOG_MILLIS);
        updateMillis = nowMillis;
        listBytes.recordValue(0, nowMillis);
        if (backlogMillis >= MAX_BACKLOG_MILLIS) {
            reports.resetPeaks();
            backlogMillis = 0;
        }
        double capacity = (double) reports.getCapacityBytesPerSecond();
        boolean isKnown = reports.isUplinkConfirmed() || isSaturated();
        hasLargeList = isKnown && 1000.0 * (double) listBytes.getPeak() > MAX_TRANSMISSION_MILLIS * capacity;
        if (isKnown && loadBytesPerSecond > MAX_LOAD_FRACTION * capacity) {
            endMillis = nowMillis + HOLD_MILLIS;
        }
    }

    boolean isSaturated() {
        return hasLargeList || updateMillis < endMillis;
    }
}
