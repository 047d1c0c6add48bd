package org.nauset.consensus.forwarding;

/**
 * Decides whether the own load exceeds the uplink. An estimate of the rate cannot show that, because slow recipients, liars and a
 * stalled processor all lower it. A queue that does not drain can: it delays every copy, so two thirds of the peers must report it.
 */
final class UplinkSaturation {
    /** The backlog grows while the probes take more than this part of the time to drain. */
    private static final double MAX_BUSY_FRACTION = 0.8;

    /** A smaller backlog is one large payload, or one short stall. */
    private static final double MIN_BACKLOG_MILLIS = 150;

    /** A backlog of this size shows that the uplink has become narrower than its recent peak. */
    private static final double MAX_BACKLOG_MILLIS = 2000;

    /** Forwarding empties the queue, so the state lasts this long after the load was last seen to need it. */
    private static final long HOLD_MILLIS = 2000;

    /** A load below this part of a measured rate does not fill the uplink. */
    private static final double MIN_LOAD_FRACTION = 0.5;

    private final PeerReports reports;
    private double backlogMillis;
    private long updateMillis;
    private long endMillis = Long.MIN_VALUE;

    UplinkSaturation(PeerReports reports, long nowMillis) {
        this.reports = reports;
        updateMillis = nowMillis;
    }

    /** Call for each probe that follows a payload. */
    void recordProbe() {
        backlogMillis += (double) reports.getCommonDrainMillis();
    }

    /** @param loadBytesPerSecond what the uplink would send without forwarding */
    void updateState(double loadBytesPerSecond, long nowMillis) {
        backlogMillis = Math.clamp(
                backlogMillis - MAX_BUSY_FRACTION * (double) (nowMillis - updateMillis), 0, MAX_BACKLOG_MILLIS);
        updateMillis = nowMillis;
        double requiredBytesPerSecond = loadBytesPerSecond / MIN_LOAD_FRACTION;
        boolean hasQueue = backlogMillis >= MAX_BACKLOG_MILLIS
                || (backlogMillis >= MIN_BACKLOG_MILLIS && requiredBytesPerSecond > reports.getPeakBytesPerSecond());
        boolean wouldHaveQueue = (isSaturated() || reports.isUplinkConfigured())
                && requiredBytesPerSecond > reports.getMedianBytesPerSecond();
        if (hasQueue || wouldHaveQueue) {
            endMillis = nowMillis + HOLD_MILLIS;
        }
    }

    boolean isSaturated() {
        return updateMillis < endMillis;
    }
}
