package org.nauset.lab.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.lab.history.OrderDigest;
import org.nauset.lab.history.ReaderHistory;
import org.nauset.lab.history.Violations;
import org.nauset.lab.load.LoadRecorder;
import org.nauset.lab.load.ShardMeasurements;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;

/** Merges the measurements of two shards that each offer 100 instructions per second for 2.5 + 30 s. */
class MergeCommandTest {
    private static final long WARMUP_MILLIS = 2500;
    private static final long REFUSED = -1;
    private static final long UNFINISHED = -2;

    @TempDir
    Path directory;

    private int shardCount;
    private Scenario scenario = parseScenario("""
            "faults": [{"at_seconds": 10, "action": "kill", "validators": [3]}]""");

    @Test
    void computesSummaryOfFailover() throws IOException {
        // No receipt arrives from 10.09 s to 12 s.
        LongFunction<Long> latency = millis -> millis >= 10_000 && millis < 11_900 ? 12_000 - millis : 100;
        writeShard(0, millis -> millis < 0 ? 900 : latency.apply(millis));
        writeShard(1, millis -> millis >= 29_000 ? REFUSED : latency.apply(millis));
        List<ValidatorReport.Restart> restarts =
                List.of(new ValidatorReport.Restart(0, 3.0, 8.0), new ValidatorReport.Restart(9, 2.0, null));
        new ValidatorReport(
                        0,
                        false,
                        0,
                        700,
                        List.of(
                                new ValidatorReport.CpuInterval(-1, 1000, 4000, 4000),
                                new ValidatorReport.CpuInterval(5, 1000, 1000, 2000)),
                        List.of(),
                        restarts,
                        List.of())
                .write(directory);
        new ValidatorReport(
                        1,
                        false,
                        0,
                        500,
                        List.of(new ValidatorReport.CpuInterval(15, 500, 1000, 1500)),
                        List.of(),
                        List.of(),
                        List.of())
                .write(directory);

        assertThat(mergeSummary().toString())
                .contains(
                        "\"offered_count\":6000,\"finalized_count\":5900,\"refused_count\":100,\"unfinished_count\":0")
                .contains("\"finalized_per_second\":199.67,\"p50_ms\":100,\"p99_ms\":1710,\"max_ms\":2000")
                .contains("\"worst_window_p99_ms\":1900,\"worst_member_p99_ms\":1710", "\"longest_gap_ms\":1910")
                .contains(
                        "\"max_live_heap_bytes\":700",
                        "\"cpu_cores_per_validator\":1.5",
                        "\"cpu_cores_per_host\":2.5,\"max_cpu_cores_per_host\":3.0")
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
                .contains("\"worst_window_p99_ms\":null,\"worst_member_p99_ms\":null", "\"longest_gap_ms\":59910")
                .doesNotContain("rejoin_seconds");
    }

    @Test
    void rejectsEmptyResultFile() throws IOException {
        Files.createFile(directory.resolve("order-0.json.gz"));
        assertThatThrownBy(this::mergeSummary)
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("order-0");
    }

    @Test
    void separatesMembersWithinAndAboveTheirShare() throws IOException {
        writeShard(0, millis -> millis >= 10_000 && millis < 11_000 ? 900L : 100L);
        writeShard(1, millis -> millis < 20_000 ? 2000L : 1000L);
        writeShard(1, _ -> REFUSED);

        JsonNode phase = mergeSummary().path("phases").path(1);

        assertThat(phase.path("within_share").toString())
                .contains(
                        "\"member_count\":3,\"offered_count\":2000,\"refused_count\":0,\"p99_ms\":900",
                        "\"settled_p99_ms\":100");
        assertThat(phase.path("above_share").toString())
                .contains("\"refused_count\":2000", "\"onset_p99_ms\":2000,\"settled_p99_ms\":1000");
        assertThat(phase.path("member_refused_counts").toString()).isEqualTo("[0,2000,0,0]");
    }

    @Test
    void measuresRecoveryFromTheTimeAtWhichAQuorumVotes() throws IOException {
        scenario = parseScenario("""
                "faults": [{"at_seconds": 5, "until_seconds": 7, "action": "power_loss", "validators": [0, 1]}]""");
        for (int index = 0; index < 2; index++) {
            var restart = new ValidatorReport.Restart(7, 3.5 + 4 * index, 20.0);
            new ValidatorReport(index, false, 0, 0, List.of(), List.of(), List.of(restart), List.of()).write(directory);
        }
        writeShard(
                0, millis -> millis >= 4900 && millis < 14_000 ? 15_000 - millis : millis / 1000 == 14 ? REFUSED : 100);

        JsonNode summary = mergeSummary();

        JsonNode outage = summary.path("outages").path(0);
        assertThat(outage.path("quorum_seconds").asDouble()).isEqualTo(10.5);
        assertThat(outage.path("from_quorum").path("refused_count").asInt()).isEqualTo(100);
        assertThat(outage.path("recovered").toString())
                .contains("\"from_seconds\":15,\"refused_count\":0,\"p99_ms\":100");
        assertThat(summary.path("min_window_finalized_per_second").asInt(-1)).isZero();
        assertThat(summary.at("/series/refused_count/14").asInt()).isEqualTo(100);
    }

    @Test
    void measuresReaderLagFromTheFirstReceiptOfEachBlock() throws IOException {
        scenario = parseScenario("""
                "reader_count": 2, "late_readers": [{"at_seconds": 20, "site": 0}]""");
        writeShard(0, _ -> 100L);
        writeShard(1, _ -> 400L);
        // Block b holds 100 entries, and its first receipt arrives at b - 3 + 0.1 s.
        writeReader(0, 33, block -> (block - 3) * 1000L + (block == 10 ? 800 : 150));
        writeReader(1, 30, block -> (block - 3) * 1000L);
        writeReader(2, 33, block -> Math.max(20_000 + (block + 1) * 100L, (block - 3) * 1000L));

        JsonNode summary = mergeSummary();

        assertThat(summary.path("reader_lag_ms").toString()).isEqualTo("[700,12900]");
        assertThat(summary.path("max_reader_lag_ms").asInt()).isEqualTo(12_900);
        assertThat(summary.path("late_readers").toString())
                .isEqualTo("[{\"entries_per_second\":1000,\"catch_up_seconds\":2.4}]");
    }

    private static Scenario parseScenario(String fields) {
        return ScenarioFile.parse("""
                {"validator_count": 4, "gateway_count": 2,
                 "load": {"rate": 200, "capacity": 600, "warmup_seconds": 2.5, "duration_seconds": 30}, %s}
                """.formatted(fields), Path.of(""));
    }

    /** The reader stops 40 s after the warm-up. */
    private void writeReader(int readerIndex, int blockCount, IntFunction<Long> arrivalMillis) {
        var blocks =
                new OrderDigest.Segment(0, Collections.nCopies(blockCount, 100), Collections.nCopies(blockCount, 0L));
        List<Long> millis = IntStream.range(0, blockCount)
                .mapToObj(block -> WARMUP_MILLIS + arrivalMillis.apply(block))
                .toList();
        ReaderHistory.FILES.writeResult(
                directory,
                "" + readerIndex,
                new ReaderHistory(readerIndex, WARMUP_MILLIS + 40_000, blocks, millis, new Violations(0, List.of())));
    }

    /** @param latencyFunction from the scheduled milliseconds after the warm-up to the latency in milliseconds */
    private void writeShard(int memberIndex, LongFunction<Long> latencyFunction) {
        LoadRecorder recorder = new LoadRecorder(scenario);
        for (long millis = -WARMUP_MILLIS; millis < 30_000; millis += 10) {
            long scheduledMicros = (millis + WARMUP_MILLIS) * 1000;
            long latencyMillis = latencyFunction.apply(millis);
            recorder.recordOffer(memberIndex, scheduledMicros);
            if (latencyMillis == REFUSED) {
                recorder.recordRefusal(memberIndex, scheduledMicros);
            } else if (latencyMillis != UNFINISHED) {
                recorder.recordReceipt(
                        memberIndex,
                        scheduledMicros,
                        scheduledMicros + latencyMillis * 1000,
                        100 * (Math.floorDiv(millis, 1000) + 4));
            }
        }
        String name = "shard" + shardCount++;
        ShardMeasurements.FILES.writeResult(
                directory.resolve("host" + memberIndex),
                name,
                recorder.createMeasurements(
                        name,
                        0,
                        (WARMUP_MILLIS + 90_000) * 1000,
                        new ShardMeasurements.GeneratorHealth(0, 0, 0, 0, 1, 1, 1, 0)));
    }

    private JsonNode mergeSummary() throws IOException {
        assertThat(MergeCommand.mergeResults(scenario, directory))
                .as("exit code without histories and orders")
                .isEqualTo(1);
        return JsonDocuments.parseDocument(Files.readString(directory.resolve("summary.json")), JsonNode.class);
    }
}
