package org.nauset.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;

class ArrivalSourceTest {
    private static final List<Integer> GATEWAYS =
            IntStream.range(0, 100).boxed().toList();
    private static final double[] RATES = PoissonTraffic.computeZipfRates(10_000, GATEWAYS.size(), 1.0);

    @TempDir
    Path directory;

    @Test
    void generatesPoissonArrivalsWithZipfRates() {
        List<Arrival> arrivals = generateArrivals(GATEWAYS);
        assertThat(arrivals.size()).isCloseTo(100_000, withinPercentage(1));
        assertThat(arrivals).isSortedAccordingTo(Comparator.comparingLong(Arrival::offsetMicros));
        // Gateway 0 has the share 1 / H(100) = 0.1928.
        assertThat(arrivals.stream()
                        .filter(arrival -> arrival.gatewayIndex() == 0)
                        .count())
                .isCloseTo(19_280, withinPercentage(3));
        // An exponential interval exceeds its mean with probability 1 / e.
        assertThat(IntStream.range(1, arrivals.size())
                        .filter(i -> arrivals.get(i).offsetMicros()
                                        - arrivals.get(i - 1).offsetMicros()
                                > 100)
                        .count())
                .isCloseTo(36_600, withinPercentage(3));
    }

    @Test
    void partitionsLoadIntoBalancedPartsWithSameUnion() {
        List<Arrival> union = new ArrayList<>();
        for (List<Integer> part : GatewayPartitions.partitionGateways(GATEWAYS, RATES, 4)) {
            List<Arrival> arrivals = generateArrivals(part);
            assertThat(arrivals.size()).isCloseTo(25_000, withinPercentage(3));
            union.addAll(arrivals);
        }
        Comparator<Arrival> order =
                Comparator.comparingLong(Arrival::offsetMicros).thenComparingInt(Arrival::gatewayIndex);
        union.sort(order);
        assertThat(union)
                .isEqualTo(generateArrivals(GATEWAYS).stream().sorted(order).toList());
    }

    @Test
    void drawsPayloadSizesFromTheLoadRange() {
        Scenario scenario = ScenarioFile.parse("""
                {"validator_count": 4, "gateway_count": 1,
                 "load": {"rate": 100, "duration_seconds": 8, "min_payload_bytes": 1500, "payload_bytes": 1502}}
                """, Path.of(""));
        MergedArrivals arrivals = new MergedArrivals(new PoissonTraffic(scenario).openSources(0));
        assertThat(Stream.generate(arrivals::readArrival).limit(100).map(Arrival::payloadBytes))
                .containsOnly(1500, 1501, 1502);
    }

    @Test
    void addsBurstWithoutChangingTheSteadyLoad() {
        List<Arrival> arrivals = generateArrivals("""
                [{"at_seconds": 1, "until_seconds": 3, "rate": 5000, "gateways": [7, 8],
                  "min_payload_bytes": 32767, "payload_bytes": 32768}]""", GATEWAYS);
        List<Arrival> burst = arrivals.stream()
                .filter(arrival -> arrival.payloadBytes() != 300)
                .toList();
        assertThat(burst.size()).isCloseTo(10_000, withinPercentage(3));
        assertThat(burst)
                .allMatch(arrival -> arrival.offsetMicros() >= 3_000_000 && arrival.offsetMicros() < 5_000_000);
        assertThat(burst.stream().map(Arrival::gatewayIndex).distinct()).containsOnly(7, 8);
        assertThat(burst.stream().map(Arrival::payloadBytes).distinct()).containsOnly(32_767, 32_768);
        assertThat(arrivals.stream()
                        .filter(arrival -> arrival.payloadBytes() == 300)
                        .toList())
                .isEqualTo(generateArrivals(GATEWAYS));
    }

    @Test
    void createsReproducibleIncompressiblePayloads() throws IOException {
        assertThat(SeededStreams.createPayload(1, 2, 3, 300))
                .isEqualTo(SeededStreams.createPayload(1, 2, 3, 300))
                .isNotEqualTo(SeededStreams.createPayload(2, 2, 3, 300));
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (DeflaterOutputStream output = new DeflaterOutputStream(compressed)) {
            for (int i = 0; i < 100; i++) {
                output.write(SeededStreams.createPayload(1, i / 10, i % 10, 300).toByteArray());
            }
        }
        assertThat(compressed.size()).isGreaterThanOrEqualTo(30_000);
    }

    @Test
    void readsTraceWithOrWithoutHeader() throws IOException {
        for (String text :
                List.of("5,0,10\n7,1,20\n", "\uFEFFoffset_us,gateway,payload_bytes\r\n5,0,10\r\n\r\n7, 1, 20")) {
            Path file = Files.writeString(directory.resolve("trace.csv"), text);
            ArrivalSource trace = readTrace(file).openSources(1).getFirst();
            assertThat(trace.readArrival()).isEqualTo(new Arrival(7, 1, 20));
            assertThat(trace.readArrival()).isNull();
        }
    }

    @Test
    void namesLineAndFieldOfInvalidTraceRow() throws IOException {
        Map<String, String> messagesByRow = Map.of(
                "4,0,10", "line 2: offset_us=4; expected at least 5",
                "6,2,10", "line 2: gateway=2; expected at most 1",
                "6,0,many", "line 2: payload_bytes=many; expected an integer",
                "6,0", "line 2: fieldCount=2");
        for (Map.Entry<String, String> row : messagesByRow.entrySet()) {
            Path file = Files.writeString(directory.resolve("trace.csv"), "5,0,10\n" + row.getKey() + "\n");
            assertThatThrownBy(() -> readTrace(file)).hasMessageContaining(row.getValue());
        }
    }

    @Test
    void submitsEachFileOfAMembersBurstAtOneInstant() {
        Map<Arrival, Long> files = generateArrivals("""
                [{"at_seconds": 0, "until_seconds": 8, "rate": 10000, "members": [3], "file_instructions": 100,
                  "payload_bytes": 7}]""", GATEWAYS).stream()
                .filter(arrival -> arrival.payloadBytes() == 7)
                .collect(Collectors.groupingBy(arrival -> arrival, Collectors.counting()));
        assertThat(files.size()).isCloseTo(800, withinPercentage(10));
        assertThat(files.values()).containsOnly(100L);
        assertThat(files.keySet()).allMatch(arrival -> arrival.gatewayIndex() % 4 == 3);
    }

    @Test
    void dividesTheSealedArrivalsOfOneGatewayAmongAllSenders() {
        Scenario scenario = ScenarioFile.parse("""
                {"validator_count": 4, "gateway_count": 1,
                 "load": {"rate": 4000, "duration_seconds": 1, "seals_instructions": true}}
                """, directory);
        LoadPlan plan = new LoadPlan(scenario, null, 0, 1);
        List<Arrival> expectedArrivals = Stream.generate(plan.openArrivals(1).getFirst()::readArrival)
                .limit(3)
                .toList();

        assertThat(plan.openArrivals(3).stream().map(ArrivalSource::readArrival))
                .containsExactlyElementsOf(expectedArrivals);
    }

    /** Deletes the file, because no sender may read it. */
    private Traffic readTrace(Path file) throws IOException {
        Traffic traffic = new TraceTraffic(ScenarioFile.parse("""
                {"validator_count": 4, "gateway_count": 2, "load": {"trace_file": "trace.csv", "duration_seconds": 1}}
                """, directory), List.of(1));
        Files.delete(file);
        return traffic;
    }

    /** Returns the arrivals of the first 10 s. */
    private static List<Arrival> generateArrivals(List<Integer> gatewayIndexes) {
        return generateArrivals("[]", gatewayIndexes);
    }

    private static List<Arrival> generateArrivals(String burstsJson, List<Integer> gatewayIndexes) {
        Scenario scenario = ScenarioFile.parse("""
                {"validator_count": 4, "gateway_count": 100,
                 "load": {"rate": 10000, "warmup_seconds": 2, "duration_seconds": 8, "bursts": %s}}
                """.formatted(burstsJson), Path.of(""));
        Traffic traffic = new PoissonTraffic(scenario);
        return Stream.generate(new MergedArrivals(gatewayIndexes.stream()
                        .flatMap(index -> traffic.openSources(index).stream())
                        .toList())::readArrival)
                .takeWhile(arrival -> arrival.offsetMicros() < 10_000_000)
                .toList();
    }
}
