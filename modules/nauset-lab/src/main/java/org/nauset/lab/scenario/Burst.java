package org.nauset.lab.scenario;

import static org.nauset.lab.scenario.RangeChecks.checkRange;

import java.util.List;

/**
 * Poisson arrivals in addition to the steady load, divided equally among some gateways. Times are fault times.
 *
 * @param rate instructions per second over all of its gateways
 * @param minPayloadBytes payload sizes are uniform from this value to {@code payloadBytes}
 * @param gateways empty for all gateways
 */
public record Burst(
        double atSeconds,
        double untilSeconds,
        double rate,
        int minPayloadBytes,
        int payloadBytes,
        List<Integer> gateways) {

    public Burst {
        checkRange("at_seconds", atSeconds, 0, Fault.NO_END_SECONDS);
        checkRange("until_seconds", untilSeconds, atSeconds, Fault.NO_END_SECONDS);
        checkRange("rate", rate, 0.001, Load.MAX_RATE);
        checkRange("min_payload_bytes", minPayloadBytes, 0, payloadBytes);
        gateways = gateways.stream().distinct().toList();
    }
}
