package org.nauset.lab.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.lab.load.LoadRecorder;
import org.nauset.lab.load.ShardMeasurements;
import org.nauset.lab.scenario.Scenario;
import org.nauset.lab.scenario.ScenarioFile;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.JsonDocuments;

/** Merges the measurements of two shards that each offer 100 instructions per second for 2.5 + 30 s. */
class MergeCommandTest {
    private static final long WARMUP_MILLIS = 2500;
    private static final Scenario SCENARIO = ScenarioFile.parse("""
            {"validator_count": 4, "gateway_count": 2,
             "load": {"rate": 200, "warmup_seconds": 2.5, "duration_seconds": 30},
             "faults": [{"at_seconds": 10, "action": "kill", "validators": [3]}]}
            """, Path.of(""));
    private static final long REFUSED = -1;
    private static final long UNFINISHED = -2;

    @TempDir
    Path directory;

    @Test
    void computesSummaryOfFailover() throws IOException {
        // No receipt arrives from 10.09 s to 12 s.
        LongFunction<Long> latency = millis -> millis >= 10_000 && millis < 11_900 ? 12_000 - millis : 100;
        writeShard(0, millis -> millis < 0 ? 900 : latency.apply(millis));
        writeShard(1, millis -> millis >= 29_000 ? REFUSED : latency.apply(millis));
        List<ValidatorReport.Restart> restarts =
                List.of(new ValidatorReport.Restart(3.0, 8.0), new ValidatorReport.Restart(2.0, null));
        new ValidatorReport(0, false, 700, 1.0, List.of(), restarts, List.of()).write(directory);
        new ValidatorReport(1, false, 500, 2.0, List.of(), List.of(), List.of()).write(directory);

        assertThat(mergeSummary().toString())
                .contains(
                        "\"offered_count\":6000,\"finalized_count\":5900,\"refused_count\":100,\"unfinished_count\":0")
                .contains("\"finalized_per_second\":199.67,\"p50_ms\":100,\"p99_ms\":1710,\"max_ms\":2000")
                .contains("\"worst_window_p99_ms\":1900,\"worst_member_p99_ms\":1710,\"longest_gap_ms\":1910")
                .contains("\"max_live_heap_bytes\":700,\"cpu_cores_per_validator\":1.5")
                .contains("\"rejoin_seconds\":3.0,\"catch_up_seconds\":null")
                .contains("\"faults\":[\"kill\"]", "\"settled_p99_ms\":100", "\"member_refused_counts\":[0,100,0,0]");
        assertThat(Files.readAllLines(directory.resolve("time-series.csv")))
                .contains("-3,100,100,0,0,40,100,900,900,", "11,200,200,0,0,0,500,990,1000,kill");
    }

    @Test
    void computesWorstWindowAndMemberOfEachPhase() throws IOException {
        // The late instructions are 1.5% of their member's, and 0.75% of their phase's.
        writeShard(0, millis -> millis >= 9850 && millis < 10_000 ? 700L : 100L);
        writeShard(1, millis -> millis >= 29_900 ? REFUSED : millis >= 10_000 && millis < 10_300 ? 900 : 100);

        assertThat(mergeSummary().path("phases"))
                .extracting(phase -> Stream.of("p99_ms", "worst_window_p99_ms", "worst_member_p99_ms", "refused_count")
                        .map(name -> phase.path(name).asInt())
                        .toList())
                .containsExactly(List.of(100, 100, 700, 0), List.of(100, 900, 900, 10));
    }

    @Test
    void countsUnfinishedInstructionsAsInfinitelyLate() throws IOException {
        writeShard(0, _ -> 100L);
        writeShard(1, millis -> millis >= 29_600 ? UNFINISHED : 100);
        assertThat(mergeSummary().toString())
                .contains("\"unfinished_count\":40", "\"p99_ms\":100,\"max_ms\":null")
                .contains("\"worst_window_p99_ms\":null,\"worst_member_p99_ms\":null,\"longest_gap_ms\":59910")
                .doesNotContain("rejoin_seconds");
    }

    @Test
    void rejectsEmptyResultFile() throws IOException {
        Files.createFile(directory.resolve("order-0.json.gz"));
        assertThatThrownBy(this::mergeSummary)
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("order-0");
    }

    /** @param latencyFunction from the scheduled milliseconds after the warm-up to the latency in milliseconds */
    private void writeShard(int memberIndex, LongFunction<Long> latencyFunction) {
        LoadRecorder recorder = new LoadRecorder(SCENARIO);
        for (long millis = -WARMUP_MILLIS; millis < 30_000; millis += 10) {
            long scheduledMicros = (millis + WARMUP_MILLIS) * 1000;
            long latencyMillis = latencyFunction.apply(millis);
            recorder.recordOffer(memberIndex, scheduledMicros, scheduledMicros);
            if (latencyMillis == REFUSED) {
                recorder.recordRefusal(memberIndex, scheduledMicros);
            } else if (latencyMillis != UNFINISHED) {
                recorder.recordReceipt(memberIndex, scheduledMicros, scheduledMicros + latencyMillis * 1000);
            }
        }
        String name = "shard" + memberIndex;
        ShardMeasurements.FILES.writeResult(
                directory.resolve("host" + memberIndex),
                name,
                recorder.createMeasurements(name, 0, (WARMUP_MILLIS + 90_000) * 1000, 1, 0));
    }

    private JsonNode mergeSummary() throws IOException {
        assertThat(MergeCommand.mergeResults(SCENARIO, directory))
                .as("exit code without histories and orders")
                .isEqualTo(1);
        return JsonDocuments.parseDocument(Files.readString(directory.resolve("summary.json")), JsonNode.class);
    }
}
