package org.nauset.lab.load;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An independent Poisson process per source and gateway. Each depends only on the seed, the gateway's index and its rate,
 * so every division of the gateways among threads and hosts gives the same load.
 */
final class PoissonArrivals implements ArrivalSource {
    /**
     * The steady load or a burst. Times count from the start of the warm-up.
     *
     * @param gatewayRates instructions per second, by gateway index
     */
    record Source(
            IntToDoubleFunction gatewayRates,
            long fromMicros,
            long untilMicros,
            int minPayloadBytes,
            int maxPayloadBytes) {}

    private static final class GatewayProcess {
        private final Source source;
        private final int gatewayIndex;
        private final double meanIntervalMicros;
        private final SplittableRandom random;
        private double nextMicros;

        GatewayProcess(Source source, int gatewayIndex, SplittableRandom random) {
            this.source = source;
            this.gatewayIndex = gatewayIndex;
            this.random = random;
            meanIntervalMicros = 1e6 / source.gatewayRates().applyAsDouble(gatewayIndex);
            nextMicros = source.fromMicros();
        }

        Arrival createArrival() {
            int payloadBytes = source.minPayloadBytes() == source.maxPayloadBytes()
                    ? source.maxPayloadBytes()
                    : random.nextInt(source.minPayloadBytes(), source.maxPayloadBytes() + 1);
            return new Arrival((long) nextMicros, gatewayIndex, payloadBytes);
        }
    }

    private final PriorityQueue<GatewayProcess> processes =
            new PriorityQueue<>(Comparator.comparingDouble(process -> process.nextMicros));

    PoissonArrivals(long seed, List<Source> sources, List<Integer> gatewayIndexes) {
        for (int sourceIndex = 0; sourceIndex < sources.size(); sourceIndex++) {
            Source source = sources.get(sourceIndex);
            for (int gatewayIndex : gatewayIndexes) {
                if (source.gatewayRates().applyAsDouble(gatewayIndex) > 0) {
                    scheduleArrival(new GatewayProcess(
                            source, gatewayIndex, SeededStreams.createArrivalStream(seed, gatewayIndex, sourceIndex)));
                }
            }
        }
    }

    private void scheduleArrival(GatewayProcess process) {
        process.nextMicros += process.random.nextExponential() * process.meanIntervalMicros;
        if (process.nextMicros < process.source.untilMicros()) {
            processes.add(process);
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

    @Override
    public @Nullable Arrival readArrival() {
        GatewayProcess process = processes.poll();
        if (process == null) {
            return null;
        }
        Arrival arrival = process.createArrival();
        scheduleArrival(process);
        return arrival;
    }
}
