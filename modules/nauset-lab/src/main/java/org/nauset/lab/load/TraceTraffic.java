package org.nauset.lab.load;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.nauset.simulator.scenario.Scenario;

/** A trace file that is parsed once, before the load, so that no sender reads a file. It takes 8 bytes per kept row. */
final class TraceTraffic implements Traffic {
    /** An envelope is smaller than 2^20 bytes, which leaves 43 bits, or 101 days, for the offset. */
    private static final int PAYLOAD_SIZE_BITS = 20;

    private final double loadSeconds;
    /** By gateway index: each row's offset above its payload size. */
    private final List<long[]> packedRows;

    /** Validates the whole file, and keeps the rows of gatewayIndexes before the end of the load. */
    TraceTraffic(Scenario scenario, List<Integer> gatewayIndexes) {
        loadSeconds = scenario.load().warmupSeconds() + scenario.load().durationSeconds();
        BitSet selected = new BitSet();
        gatewayIndexes.forEach(selected::set);
        List<LongStream.Builder> builders = Stream.generate(LongStream::builder)
                .limit(scenario.gatewayCount())
                .toList();
        try (TraceArrivals trace = new TraceArrivals(
                Path.of(scenario.load().traceFile()),
                scenario.gatewayCount(),
                scenario.parameters().maxPayloadBytes())) {
            for (Arrival arrival = trace.readArrival(); arrival != null; arrival = trace.readArrival()) {
                if (selected.get(arrival.gatewayIndex())
                        && arrival.offsetMicros() < LoadRecorder.toMicros(loadSeconds)) {
                    builders.get(arrival.gatewayIndex())
                            .accept((arrival.offsetMicros() << PAYLOAD_SIZE_BITS) | arrival.payloadBytes());
                }
            }
        }
        packedRows = builders.stream().map(builder -> builder.build().toArray()).toList();
    }

    @Override
    public double getRate(int gatewayIndex) {
        return packedRows.get(gatewayIndex).length / loadSeconds;
    }

    @Override
    public List<ArrivalSource> openSources(int gatewayIndex) {
        PrimitiveIterator.OfLong rows =
                Arrays.stream(packedRows.get(gatewayIndex)).iterator();
        return List.of(() -> rows.hasNext() ? unpackRow(gatewayIndex, rows.nextLong()) : null);
    }

    private static Arrival unpackRow(int gatewayIndex, long row) {
        return new Arrival(row >> PAYLOAD_SIZE_BITS, gatewayIndex, (int) (row & ((1 << PAYLOAD_SIZE_BITS) - 1)));
    }
}
