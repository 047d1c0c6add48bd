package org.nauset.lab.load;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientConfig;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.lab.scenario.Burst;
import org.nauset.lab.scenario.Load;
import org.nauset.lab.scenario.Scenario;
import org.nauset.protocol.file.ConfigException;

/** The arrivals and client settings of a scenario, and their division into shards. */
final class LoadPlan {
    private static final String IN_FLIGHT_KEY = "max_in_flight_instructions";

    private final Scenario scenario;
    /** By gateway index: the steady rate, or with a trace the number of arrivals. */
    private final double[] gatewayWeights;

    LoadPlan(Scenario scenario) {
        this.scenario = scenario;
        Load load = scenario.load();
        gatewayWeights = load.hasTrace()
                ? TraceArrivals.countArrivals(
                        Path.of(load.traceFile()),
                        scenario.gatewayCount(),
                        scenario.parameters().maxPayloadBytes())
                : PoissonArrivals.computeZipfRates(load.rate(), scenario.gatewayCount(), load.zipfExponent());
    }

    /** @param site null for all sites */
    List<Integer> selectGateways(@Nullable Integer site, int partIndex, int partCount) {
        List<Integer> members = scenario.computeGatewayMembers();
        List<Integer> siteGateways = IntStream.range(0, members.size())
                .filter(gatewayIndex -> site == null || site == scenario.getValidatorSite(members.get(gatewayIndex)))
                .boxed()
                .toList();
        return partitionGateways(siteGateways, partCount).get(partIndex);
    }

    List<List<Integer>> partitionGateways(List<Integer> gatewayIndexes, int partCount) {
        return GatewayPartitions.partitionGateways(gatewayIndexes, gatewayWeights, partCount);
    }

    /** Returns the mean number of arrivals per second. */
    double computeRate(List<Integer> gatewayIndexes) {
        Load load = scenario.load();
        double weight = gatewayIndexes.stream()
                .mapToDouble(gatewayIndex -> gatewayWeights[gatewayIndex])
                .sum();
        return load.hasTrace() ? weight / (load.warmupSeconds() + load.durationSeconds()) : weight;
    }

    ArrivalSource openArrivals(List<Integer> gatewayIndexes) {
        Load load = scenario.load();
        if (!load.hasTrace()) {
            List<PoissonArrivals.Source> sources = new ArrayList<>();
            sources.add(new PoissonArrivals.Source(
                    gatewayIndex -> gatewayWeights[gatewayIndex],
                    0,
                    Long.MAX_VALUE,
                    load.payloadBytes(),
                    load.payloadBytes()));
            load.bursts().forEach(burst -> sources.add(createSource(burst)));
            return new PoissonArrivals(scenario.seed(), sources, gatewayIndexes);
        }
        BitSet selected = new BitSet();
        gatewayIndexes.forEach(selected::set);
        return new TraceArrivals(
                Path.of(load.traceFile()),
                scenario.gatewayCount(),
                scenario.parameters().maxPayloadBytes(),
                selected::get);
    }

    private PoissonArrivals.Source createSource(Burst burst) {
        Set<Integer> gateways = Set.copyOf(burst.gateways());
        double gatewayRate = burst.rate() / (gateways.isEmpty() ? scenario.gatewayCount() : gateways.size());
        double warmupSeconds = scenario.load().warmupSeconds();
        return new PoissonArrivals.Source(
                gatewayIndex -> gateways.isEmpty() || gateways.contains(gatewayIndex) ? gatewayRate : 0,
                LoadRecorder.toMicros(warmupSeconds + burst.atSeconds()),
                LoadRecorder.toMicros(warmupSeconds + burst.untilSeconds()),
                burst.minPayloadBytes(),
                burst.payloadBytes());
    }

    /** @throws ConfigException if client_settings has an unknown key or an invalid value */
    GatewaySettings createGatewaySettings() {
        GatewaySettings settings = GatewaySettings.DEFAULTS.withMaxEnvelopeInstructions(
                scenario.load().maxEnvelopeInstructions());
        for (Map.Entry<String, Object> setting : scenario.clientSettings().entrySet()) {
            if (!setting.getKey().equals(IN_FLIGHT_KEY)
                    || !(setting.getValue() instanceof Integer count)
                    || count < 1
                    || count > ClientConfig.MAX_IN_FLIGHT_INSTRUCTIONS) {
                throw new ConfigException("client_settings has %s; expected only %s, from 1 to %d"
                        .formatted(setting, IN_FLIGHT_KEY, ClientConfig.MAX_IN_FLIGHT_INSTRUCTIONS));
            }
            settings = settings.withMaxInFlightInstructions(count);
        }
        return settings;
    }
}
