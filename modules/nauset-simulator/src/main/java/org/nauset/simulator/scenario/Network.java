package org.nauset.simulator.scenario;

import static org.nauset.simulator.scenario.RangeChecks.checkRange;

import java.util.List;

/**
 * The emulated network, with its profile already expanded.
 *
 * @param profile the profile's name, "none" for one site without delay, or "custom"
 * @param roundTripMs the round trip between each pair of sites
 * @param validatorSites each validator's site, or empty for validator i at site i mod the site count
 * @param jitterMs the maximum of the uniformly distributed extra delay, in each direction
 * @param bandwidthMbit the limit of what each validator sends to its peers, in Mbit/s, or 0 for no limit
 */
public record Network(
        String profile,
        List<List<Double>> roundTripMs,
        List<Integer> validatorSites,
        double jitterMs,
        double lossPercent,
        double bandwidthMbit) {

    /** TCP makes no useful progress above this; a partition models complete loss. */
    static final double MAX_LOSS_PERCENT = 50;

    private static final double MAX_DELAY_MS = 10_000;

    public Network {
        checkRange("length of round_trip_ms", roundTripMs.size(), 1, 256);
        for (List<Double> row : roundTripMs) {
            RangeChecks.checkLength("a row of round_trip_ms", row, roundTripMs.size());
            row.forEach(value -> checkRange("round_trip_ms", value, 0, MAX_DELAY_MS));
        }
        RangeChecks.checkIndexes("validator_sites", validatorSites, roundTripMs.size());
        checkRange("jitter_ms", jitterMs, 0, MAX_DELAY_MS);
        checkRange("loss_percent", lossPercent, 0, MAX_LOSS_PERCENT);
        checkRange("bandwidth_mbit", bandwidthMbit, 0, 1_000_000);
    }

    public int countSites() {
        return roundTripMs.size();
    }

    public double getRoundTripMillis(int sourceSite, int targetSite) {
        return roundTripMs.get(sourceSite).get(targetSite);
    }

    /** Returns whether the links differ from plain loopback connections even without faults. */
    public boolean hasImpairments() {
        return jitterMs > 0
                || lossPercent > 0
                || bandwidthMbit > 0
                || roundTripMs.stream().flatMap(List::stream).anyMatch(value -> value > 0);
    }
}
