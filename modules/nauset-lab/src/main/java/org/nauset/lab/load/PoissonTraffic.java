package org.nauset.lab.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.simulator.scenario.Burst;
import org.nauset.simulator.scenario.Load;
import org.nauset.simulator.scenario.Scenario;

/** An independent Poisson process per gateway for the steady load, and one for each of its bursts. */
final class PoissonTraffic implements Traffic {
    /**
     * The steady load or a burst. Times count from the start of the warm-up.
     *
     * @param gatewayRates instructions per second, by gateway index
     */
    private record Component(
            IntToDoubleFunction gatewayRates,
            long fromMicros,
            long untilMicros,
            int minPayloadBytes,
            int maxPayloadBytes,
            int fileInstructions) {}

    private static final class GatewayProcess implements ArrivalSource {
        private final Component component;
        private final int gatewayIndex;
        private final double meanIntervalMicros;
        private final SplittableRandom random;
        private double fileMicros;
        private long arrivalCount;

        GatewayProcess(Component component, int gatewayIndex, SplittableRandom random) {
            this.component = component;
            this.gatewayIndex = gatewayIndex;
            this.random = random;
            meanIntervalMicros = 1e6
                    * component.fileInstructions()
                    / component.gatewayRates().applyAsDouble(gatewayIndex);
            fileMicros = component.fromMicros();
        }

        @Override
        public @Nullable Arrival readArrival() {
            if (arrivalCount++ % component.fileInstructions() == 0) {
                fileMicros += random.nextExponential() * meanIntervalMicros;
            }
            if (fileMicros >= component.untilMicros()) {
                return null;
            }
            int payloadBytes = component.minPayloadBytes() == component.maxPayloadBytes()
                    ? component.maxPayloadBytes()
                    : random.nextInt(component.minPayloadBytes(), component.maxPayloadBytes() + 1);
            return new Arrival((long) fileMicros, gatewayIndex, payloadBytes);
        }
    }

    private final long seed;
    private final List<Component> components = new ArrayList<>();

    PoissonTraffic(Scenario scenario) {
        seed = scenario.seed();
        Load load = scenario.load();
        double[] rates = computeZipfRates(load.rate(), scenario.gatewayCount(), load.zipfExponent());
        components.add(new Component(
                index -> rates[index], 0, Long.MAX_VALUE, load.minPayloadBytes(), load.payloadBytes(), 1));
        for (Burst burst : load.bursts()) {
            BitSet gateways = burst.selectGateways(scenario.computeGatewayMembers());
            double gatewayRate = burst.rate() / gateways.cardinality();
            components.add(new Component(
                    index -> gateways.get(index) ? gatewayRate : 0,
                    LoadRecorder.toMicros(load.warmupSeconds() + burst.atSeconds()),
                    LoadRecorder.toMicros(load.warmupSeconds() + burst.untilSeconds()),
                    burst.minPayloadBytes(),
                    burst.payloadBytes(),
                    burst.fileInstructions()));
        }
    }

    /** Divides totalRate so that the rate of gateway g is proportional to 1 / (g + 1)^exponent. */
    static double[] computeZipfRates(double totalRate, int gatewayCount, double exponent) {
        double[] weights = IntStream.rangeClosed(1, gatewayCount)
                .mapToDouble(rank -> StrictMath.pow(rank, -exponent))
                .toArray();
        double totalWeight = Arrays.stream(weights).sum();
        return Arrays.stream(weights)
                .map(weight -> totalRate * weight / totalWeight)
                .toArray();
    }

    /** Returns the steady rate plus the rate of the gateway's largest burst. */
    @Override
    public double getRate(int gatewayIndex) {
        double[] rates = components.stream()
                .mapToDouble(component -> component.gatewayRates().applyAsDouble(gatewayIndex))
                .toArray();
        return rates[0] + Arrays.stream(rates).skip(1).max().orElse(0);
    }

    @Override
    public List<ArrivalSource> openSources(int gatewayIndex) {
        return IntStream.range(0, components.size())
                .filter(index -> components.get(index).gatewayRates().applyAsDouble(gatewayIndex) > 0)
                .<ArrivalSource>mapToObj(index -> new GatewayProcess(
                        components.get(index),
                        gatewayIndex,
                        SeededStreams.createArrivalStream(seed, gatewayIndex, index)))
                .toList();
    }
}
