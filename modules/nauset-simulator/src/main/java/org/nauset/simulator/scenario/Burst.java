package org.nauset.simulator.scenario;

import static org.nauset.simulator.scenario.RangeChecks.checkRange;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Poisson arrivals in addition to the steady load, divided equally among some gateways. Times are fault times.
 *
 * @param rate instructions per second over all of its gateways
 * @param minPayloadBytes payload sizes are uniform from this value to {@code payloadBytes}
 * @param gateways with the gateways of {@code members}; all gateways if both lists are empty
 * @param fileInstructions how many instructions a gateway submits at the same instant
 */
public record Burst(
        double atSeconds,
        double untilSeconds,
        double rate,
        int minPayloadBytes,
        int payloadBytes,
        List<Integer> gateways,
        List<Integer> members,
        int fileInstructions) {

    public Burst {
        checkRange("at_seconds", atSeconds, 0, Fault.NO_END_SECONDS);
        checkRange("until_seconds", untilSeconds, atSeconds, Fault.NO_END_SECONDS);
        checkRange("rate", rate, 0.001, Load.MAX_RATE);
        checkRange("min_payload_bytes", minPayloadBytes, 0, payloadBytes);
        checkRange("file_instructions", fileInstructions, 1, 1_000_000);
        gateways = gateways.stream().distinct().toList();
        members = List.copyOf(members);
    }

    /** @param gatewayMembers the member index of each gateway */
    public BitSet selectGateways(List<Integer> gatewayMembers) {
        BitSet selected = new BitSet();
        gateways.forEach(selected::set);
        IntStream.range(0, gatewayMembers.size())
                .filter(index -> members.isEmpty() ? gateways.isEmpty() : members.contains(gatewayMembers.get(index)))
                .forEach(selected::set);
        return selected;
    }
}
