package org.nauset.simulator.dag;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.file.JsonDocuments;

/** Compares the production ordering rule with the model. The property nauset.dagScenarios names a larger .gz sample. */
class DagScenarioTest {
    private static final int SHUFFLE_COUNT = 6;

    @Test
    void batchesMatchTheModelInEveryDeliveryOrder() throws IOException {
        List<String> lines = readScenarioLines();
        assertThat(lines).hasSizeGreaterThanOrEqualTo(24);
        for (String line : lines) {
            JsonNode document = JsonDocuments.parseDocument(line, JsonNode.class);
            DagScenario scenario = JsonDocuments.parseDocument(line, DagScenario.class);
            String expected = document.get("expected_batches").toString();
            long seed = document.get("seed").asLong();
            assertThat(JsonDocuments.formatDocument(scenario.computeBatches(), false))
                    .as("seed=%d", seed)
                    .isEqualTo(expected);
            SplittableRandom random = new SplittableRandom(seed);
            for (int shuffle = 0; shuffle < SHUFFLE_COUNT; shuffle++) {
                List<Integer> deliveryOrder = drawDeliveryOrder(scenario, 1 << shuffle, random);
                assertThat(JsonDocuments.formatDocument(scenario.computeBatches(deliveryOrder), false))
                        .as("seed=%d, shuffle=%d", seed, shuffle)
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void parentAfterItsChildIsRejected() {
        DagScenario.Node node = new DagScenario.Node(0, 0, Digest.ZERO.toHex(), List.of(1), List.of());
        assertThatThrownBy(() -> new DagScenario(4, 2, "110", List.of("00"), List.of(node)))
                .hasMessageContaining("parent index=1");
    }

    /** Delays each unit by up to latenessRounds; its missing ancestors are delivered first. */
    private static List<Integer> drawDeliveryOrder(DagScenario scenario, int latenessRounds, SplittableRandom random) {
        double[] arrivals = scenario.units().stream()
                .mapToDouble(node -> node.round() + random.nextDouble(latenessRounds))
                .toArray();
        Set<Integer> delivered = new LinkedHashSet<>();
        IntStream.range(0, arrivals.length)
                .boxed()
                .sorted(Comparator.comparingDouble(index -> arrivals[index]))
                .forEachOrdered(index -> deliverUnit(scenario, index, delivered));
        return List.copyOf(delivered);
    }

    private static void deliverUnit(DagScenario scenario, int index, Set<Integer> delivered) {
        if (!delivered.contains(index)) {
            scenario.units().get(index).listParents().forEach(parent -> deliverUnit(scenario, parent, delivered));
            delivered.add(index);
        }
    }

    private static List<String> readScenarioLines() throws IOException {
        String file = System.getProperty("nauset.dagScenarios");
        try (InputStream input = new GZIPInputStream(
                file == null
                        ? DagScenarioTest.class.getResourceAsStream("scenarios.jsonl.gz")
                        : Files.newInputStream(Path.of(file)))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        }
    }
}
