package org.nauset.consensus.forwarding;

/** Divides the own uplink among own envelopes, forwarding and other validators' envelopes. Rates are in bytes per second. */
final class UplinkBudget {
    /** Own envelopes beyond this part of the uplink are forwarded. The rest absorbs bursts, relays and catch-up. */
    private static final double OWN_FRACTION = 0.5;

    /** A proxy fills its uplink up to this part, so that q proxies can carry what n validators carry at OWN_FRACTION. */
    private static final double PROXY_FRACTION = 0.7;

    /** What no proxy takes may use this part. More would only lengthen a queue in front of own units, votes and forwarded batches. */
    private static final double MAX_OWN_FRACTION = 0.8;

    /** The unused part of this time is kept, besides that of the last round. */
    private static final long MAX_BURST_MILLIS = 100;

    /**
     * A validator keeps at least this multiple of the mean load, because forwarding cannot relieve a whole cluster. It is about n / q,
     * so f empty creators do not make an average one forward.
     */
    private static final double MIN_RELATIVE_LOAD = 1.5;

    /**
     * A slower round gives a unit no more of the uplink. With exactly q validators each round waits for the largest unit, so a budget
     * that grew with the rounds would keep them slow.
     */
    private static final double MAX_ROUND_MILLIS = 60;

    /** A unit of this many times its budget is divided even if the lasting load is within the budget. */
    private static final double BURST_FACTOR = 2;

    /** Units that are fuller than this leave no reliable space, so forwarded envelopes would only time out. */
    private static final double MAX_MEAN_FILL_FRACTION = 0.5;

    private static final double MAX_PROXY_FILL_FRACTION = 0.75;

    private final PeerReports reports;
    private final int maxUnitBytes;

    /** What own units would hold without forwarding. */
    private final RateMeter offered;

    private final RateMeter forwarded;
    private final RateMeter cluster;
    private final RateMeter units;
    private int recipientCount = 1;

    /** Negative after an envelope that was larger than the rest. */
    private double availableOwnBytes;

    UplinkBudget(PeerReports reports, int maxUnitBytes, long nowMillis) {
        this.maxUnitBytes = maxUnitBytes;
        this.reports = reports;
        offered = new RateMeter(nowMillis);
        forwarded = new RateMeter(nowMillis);
        cluster = new RateMeter(nowMillis);
        units = new RateMeter(nowMillis);
    }

    /** @param clusterBytes the payloads of all units since the previous own unit */
    void startUnit(int connectedPeerCount, long clusterBytes, long nowMillis) {
        recipientCount = Math.max(1, connectedPeerCount);
        offered.recordAmount(0, nowMillis);
        forwarded.recordAmount(0, nowMillis);
        cluster.recordAmount((double) clusterBytes, nowMillis);
        units.recordAmount(1, nowMillis);
    }

    /** Returns how many of the next unit's offeredBytes should be forwarded; 0 or less for none. */
    double recordOfferedBytes(int offeredBytes, long elapsedMillis, long nowMillis) {
        offered.recordAmount(offeredBytes, nowMillis);
        double uplinkFraction = OWN_FRACTION * Math.min(1, MAX_ROUND_MILLIS / (double) elapsedMillis);
        double maxRate = Math.max(computeMinOwnRate(), computeUnitRate(uplinkFraction));
        double maxBytes = maxRate / 1000 * elapsedMillis;
        boolean isExcessive = offered.getRate() > maxRate || offeredBytes > BURST_FACTOR * maxBytes;
        boolean hasClusterSpace = cluster.getRate() / (recipientCount + 1) < computeFillRate(MAX_MEAN_FILL_FRACTION);
        return reports.isUplinkKnown() && isExcessive && hasClusterSpace ? offeredBytes - maxBytes : 0;
    }

    /** Call once per unit. */
    void refillOwnBytes(long elapsedMillis) {
        double peakRate = (double) Math.max(PeerReports.MIN_BYTES_PER_SECOND, reports.getPeakBytesPerSecond());
        double uplinkRate = MAX_OWN_FRACTION * peakRate - forwarded.getRate();
        double bytesPerMilli = Math.max(computeMinOwnRate(), uplinkRate / recipientCount) / 1000;
        availableOwnBytes =
                Math.min(availableOwnBytes, bytesPerMilli * MAX_BURST_MILLIS) + bytesPerMilli * (double) elapsedMillis;
    }

    /** What own units can take now, if the uplink is saturated. */
    double getAvailableOwnBytes() {
        return Math.max(0, availableOwnBytes);
    }

    /** Call only while the uplink is saturated. */
    void recordKeptBytes(int sizeBytes) {
        availableOwnBytes -= sizeBytes;
    }

    void recordForwardedBytes(int sizeBytes, long nowMillis) {
        forwarded.recordAmount(sizeBytes, nowMillis);
    }

    /** The result reduces credit, so a delay at the recipients must not change it. */
    boolean isUplinkFull() {
        return reports.isUplinkKnown()
                && computeOfferedUplinkRate() > OWN_FRACTION * (double) reports.getCapacityBytesPerSecond();
    }

    /** What the uplink would send without forwarding. */
    double computeOfferedUplinkRate() {
        return offered.getRate() * recipientCount;
    }

    /** True if the own load is high enough to need a current estimate. */
    boolean isNearLimit() {
        return offered.getRate() > Math.max(computeMinOwnRate(), computeUnitRate(OWN_FRACTION) / 2);
    }

    /** The payload rate that is left for other validators' envelopes; negative if there is none. */
    double computeSpareRate() {
        return Math.min(computeUnitRate(PROXY_FRACTION), computeFillRate(MAX_PROXY_FILL_FRACTION)) - offered.getRate();
    }

    double getUnitsPerSecond() {
        return units.getRate();
    }

    int getRecipientCount() {
        return recipientCount;
    }

    private double computeFillRate(double fillFraction) {
        return fillFraction * maxUnitBytes * units.getRate();
    }

    private double computeMinOwnRate() {
        return MIN_RELATIVE_LOAD * cluster.getRate() / (recipientCount + 1);
    }

    /** The payload rate of own units that uses uplinkFraction of the uplink, together with forwarding. */
    private double computeUnitRate(double uplinkFraction) {
        return (uplinkFraction * reports.getUplinkBytesPerSecond() - forwarded.getRate()) / recipientCount;
    }
}
