package org.nauset.client.internal.routing;

import java.util.HashMap;
import java.util.Map;

/** The least time before a gateway dials a validator again whose link has failed. No other validator's success shortens it. */
final class DialBackoffs {
    /** For a standby. gRPC retains 13 kB of each failed channel for 80 s. */
    private static final long MIN_STANDBY_MILLIS = 250;

    private static final long MAX_STANDBY_MILLIS = 4000;
    /** A validator's failures are forgotten after this time without one. */
    private static final long EXPIRY_MILLIS = 60_000;

    private record Failure(int attemptIndex, long demandMillis, long standbyMillis) {}

    private final Map<Integer, Failure> failures = new HashMap<>();

    /** The delay for a link that envelopes wait for doubles from minDemandMillis to maxDemandMillis. */
    void recordFailure(int validatorIndex, long minDemandMillis, long maxDemandMillis, long nowMillis) {
        Failure previous = failures.get(validatorIndex);
        int attemptIndex = previous == null || nowMillis - previous.demandMillis() > EXPIRY_MILLIS
                ? 0
                : previous.attemptIndex() + 1;
        // Without jitter, so that it never outlasts the pool's own backoff during an outage.
        long demandMillis = Math.min(maxDemandMillis, minDemandMillis << Math.min(attemptIndex, Short.SIZE));
        long standbyMillis = Math.min(MAX_STANDBY_MILLIS, MIN_STANDBY_MILLIS << Math.min(attemptIndex, Short.SIZE));
        failures.put(validatorIndex, new Failure(attemptIndex, nowMillis + demandMillis, nowMillis + standbyMillis));
    }

    void recordInclusion(int validatorIndex) {
        failures.remove(validatorIndex);
    }

    boolean mayDial(int validatorIndex, boolean isStandby, long nowMillis) {
        Failure failure = failures.get(validatorIndex);
        return failure == null || nowMillis >= (isStandby ? failure.standbyMillis() : failure.demandMillis());
    }
}
