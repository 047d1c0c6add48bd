package org.nauset.lab.cluster;

import org.nauset.simulator.scenario.Scenario;

/**
 * Tells a host from its own validator's samples when the load has ended everywhere. A load shard keeps its connections
 * until its last receipt, and no receipt can arrive once all are closed. Times are fault times.
 */
final class DrainDetector {
    /** Covers a shard's change from its gateways to the lookup of unfinished instructions, and two idle rounds. */
    private static final double DISCONNECTED_SECONDS = 2.5;
    /** More than the interval between two samples. */
    private static final double STABLE_ORDER_SECONDS = 1.5;

    /** After the drain, a shard with unfinished instructions has this long to look them up. */
    private static final double LOOKUP_TIMEOUT_SECONDS = 20;

    enum State {
        /** The order may be growing, so reading it would disturb the measurement. */
        ORDER_GROWING,
        /** The order has stopped growing, but a client is connected or the quiet time has not passed. */
        ORDER_STABLE,
        DRAINED
    }

    private final double quietSeconds;
    private final double timeoutSeconds;
    private double activitySeconds;
    private double connectionSeconds = Double.NEGATIVE_INFINITY;
    private long nextPosition = -1;

    DrainDetector(Scenario scenario, double quietSeconds) {
        this.quietSeconds = quietSeconds;
        timeoutSeconds = scenario.load().getDrainEndSeconds();
        activitySeconds = scenario.computeLastChangeSeconds();
    }

    /** After the drain's timeout, a validator that is still catching up is no longer awaited. */
    void recordCatchUp(double nowSeconds) {
        activitySeconds = Math.max(activitySeconds, Math.min(nowSeconds, timeoutSeconds));
    }

    void recordSample(double sampleSeconds, long sampledPosition, long clientConnectionCount) {
        double seconds = Math.min(sampleSeconds, timeoutSeconds + LOOKUP_TIMEOUT_SECONDS);
        if (sampledPosition != nextPosition) {
            nextPosition = sampledPosition;
            activitySeconds = Math.max(activitySeconds, seconds);
        }
        if (clientConnectionCount > 0) {
            connectionSeconds = seconds;
        }
    }

    State getState(double nowSeconds) {
        if (nowSeconds >= activitySeconds + quietSeconds && nowSeconds >= connectionSeconds + DISCONNECTED_SECONDS) {
            return State.DRAINED;
        }
        return nowSeconds >= activitySeconds + STABLE_ORDER_SECONDS ? State.ORDER_STABLE : State.ORDER_GROWING;
    }
}
