package org.nauset.simulator.scenario;

import static org.nauset.simulator.scenario.RangeChecks.checkRange;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * The offered load.
 *
 * @param rate instructions per second over all gateways; unused with a trace
 * @param capacity the instructions per second that the cluster sustains, from which the summary derives a member's
 *     share; 0 if unknown
 * @param drainSeconds the longest wait for outstanding receipts after the load
 * @param minPayloadBytes payload sizes are uniform from this value to {@code payloadBytes}
 * @param sealsInstructions true if each instruction is sealed for one other member, and every member reads its inbox
 * @param traceFile an absolute path, or empty for Poisson arrivals
 * @param gatewayCounts the length of each member's contiguous gateway range, or empty for gateway g at member g mod n
 */
public record Load(
        double rate,
        double capacity,
        double warmupSeconds,
        double durationSeconds,
        double drainSeconds,
        double zipfExponent,
        int minPayloadBytes,
        int payloadBytes,
        int maxEnvelopeInstructions,
        boolean sealsInstructions,
        String traceFile,
        List<Integer> gatewayCounts,
        List<Burst> bursts) {

    static final double MAX_RATE = 100_000_000;
    private static final double MAX_SECONDS = 30 * 86_400;

    public Load {
        checkRange("rate", rate, traceFile.isEmpty() ? 0.001 : 0, MAX_RATE);
        checkRange("capacity", capacity, 0, MAX_RATE);
        checkRange("warmup_seconds", warmupSeconds, 0, MAX_SECONDS);
        checkRange("duration_seconds", durationSeconds, 0.001, MAX_SECONDS);
        checkRange("drain_seconds", drainSeconds, 0, MAX_SECONDS);
        checkRange("zipf_exponent", zipfExponent, 0, 10);
        checkRange("payload_bytes", payloadBytes, 0, ProtocolParameters.UNIT_BYTES_LIMIT);
        checkRange("min_payload_bytes", minPayloadBytes, 0, payloadBytes);
        checkRange(
                "max_envelope_instructions", maxEnvelopeInstructions, 1, ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS);
        gatewayCounts.forEach(count -> checkRange("gateway_counts", count, 0, Scenario.MAX_GATEWAY_COUNT));
        gatewayCounts = List.copyOf(gatewayCounts);
        if (!traceFile.isEmpty() && !bursts.isEmpty()) {
            throw new IllegalArgumentException("load has both trace_file and bursts; expected one of them");
        }
        bursts = List.copyOf(bursts);
    }

    /** Returns the fault time at which the drain ends at the latest. */
    @JsonIgnore
    public double getDrainEndSeconds() {
        return durationSeconds + drainSeconds;
    }

    public boolean hasTrace() {
        return !traceFile.isEmpty();
    }
}
