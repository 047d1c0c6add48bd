package org.nauset.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

/** Latencies here are in simulated time, so they do not depend on the machine. */
class TimedRunTest {
    /**
     * Without the first tier, the attack reaches the coin in about half of the seeds. With it, that can happen only in the
     * warm-up, before the scores identify the colluders.
     */
    @Test
    void firstTierDefeatsVoteSplitting() {
        long undefendedCoinCount = 0;
        for (long seed = 1; seed <= 8; seed++) {
            Map<String, Long> undefended = measureLatency(seed, "--lie SPLIT_VOTES --priority-tier-size 13");
            Map<String, Long> defended = measureLatency(seed, "--lie SPLIT_VOTES");
            undefendedCoinCount += undefended.get("measured_coin_decisions");
            assertThat(defended).as("seed=%d", seed).containsEntry("measured_coin_decisions", 0L);
            assertThat(defended.get("max_ms")).as("seed=%d", seed).isLessThan(undefended.get("max_ms"));
            assertThat(defended.get("p99_ms")).as("seed=%d", seed).isLessThan(undefended.get("p99_ms"));
        }
        assertThat(undefendedCoinCount).isPositive();
    }

    @Test
    void relaysKeepTheFaultFreeBlockRateUnderWithholding() {
        assertFaultFreeBlockRate("--lie WITHHOLD --protocol-version 4");
    }

    /** A known issue: a majority reports these creators, so their units complete no quorum. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void reportedWithholdersLeaveTheFaultFreeBlockRate() {
        assertFaultFreeBlockRate("--lie WITHHOLD");
    }

    /** A seed's choice of recipients changes its block interval by up to 4% either way. */
    private static void assertFaultFreeBlockRate(String lies) {
        List<Map<String, Long>> withheld = LongStream.rangeClosed(1, 8)
                .mapToObj(seed -> measureLatency(seed, lies))
                .toList();

        assertThat(withheld.stream()
                        .mapToLong(summary -> summary.get("settled_block_ms"))
                        .average()
                        .orElseThrow())
                .isLessThan(measureLatency(1, "--crashed 0").get("settled_block_ms") * 1.08);
        assertThat(withheld.getFirst().get("settled_fetches_per_s")).isLessThanOrEqualTo(1);
    }

    @Test
    void reportedWithholdersSlowTheBlocksNoMoreThanSilentValidators() {
        Map<String, Long> withheld = measureLatency(1, "--lie WITHHOLD --recipient-count 1");

        assertThat(withheld.get("settled_block_ms"))
                .isLessThanOrEqualTo(measureLatency(1, "--lie SILENCE").get("settled_block_ms") * 108 / 100);
        assertThat(withheld.get("settled_fetches_per_s")).isLessThanOrEqualTo(1);
    }

    @Test
    void colludersThatLinkWithheldUnitsAndSupplyNoneLoseTheirRelaySlots() {
        Map<String, Long> summary = measureLatency(
                1, "--one-lie-each --lie WITHHOLD,SILENT_RELAY,SILENT_RELAY,SILENT_RELAY --fault-at-seconds 3");

        assertThat(summary.get("onset_p99_ms")).isLessThan(3000);
        assertThat(summary.get("settled_block_ms"))
                .isLessThan(measureLatency(1, "--crashed 4").get("settled_block_ms") * 2 / 3);
    }

    /** Without acknowledged parents, most instructions of these runs do not finish within 20 s. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "--lie FLOOD_INSTRUCTIONS,WITHHOLD,SILENT_RELAY",
                "--lie FLOOD_INSTRUCTIONS,WITHHOLD,SILENT_RELAY,FALSE_ACKNOWLEDGEMENTS --shares-recipients --recipient-count 1",
                "--lie FLOOD_INSTRUCTIONS,WITHHOLD,SILENT_RELAY,SELECTIVE_ACKNOWLEDGEMENTS --shares-recipients --recipient-count 2"
            })
    void withheldFloodOnNarrowLinksKeepsTheLatencyLow(String lies) {
        Map<String, Long> summary = measureLatency(
                1,
                7,
                "--profile atlantic --seconds 4 --fault-at-seconds 3 --payload-bytes 300 --link-bytes-per-second 2500000 "
                        + lies);

        assertThat(summary.get("p99_ms")).isLessThan(1000);
    }

    /** Liars complete the quorum of acknowledgements. If the fifth honest validator gets several copies, the p99 is 24 s. */
    @Test
    void floodToMoreThanFHonestValidatorsKeepsThePromise() {
        assertPromiseUnderFlood("--recipient-count 4");
    }

    @Test
    void floodFromFasterLinksToMoreThanFHonestValidatorsKeepsThePromise() {
        assertPromiseUnderFlood("--recipient-count 3 --unlimited-liar-links");
    }

    private static void assertPromiseUnderFlood(String options) {
        Map<String, Long> summary = measureLatency(
                1,
                7,
                "--profile atlantic --seconds 6 --fault-at-seconds 3 --payload-bytes 300 --link-bytes-per-second 2500000 "
                        + "--lie FLOOD_INSTRUCTIONS,WITHHOLD,SILENT_RELAY --shares-recipients " + options);

        assertThat(summary.get("p99_ms")).isLessThan(3000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " --crashed 3", " --loss-percent 1", " --pause-ms 300"})
    void noCreatorIsSuspectedWithoutLiars(String faults) {
        Map<String, Long> summary = measureLatency(
                1,
                10,
                "--profile atlantic --seconds 3 --fault-at-seconds 3 --payload-bytes 2000 --rate 1000 --sized-for 64 "
                        + "--zipf-gateways 1000 --link-bytes-per-second 12500000" + faults);

        assertThat(summary).containsEntry("suspected_count", 0L);
    }

    /** A round's 24 writes alone take 160 ms of such a host. The measured CPU time only adds to that. */
    @Test
    void shortageOfCpuSlowsTheBlocks() {
        assertThat(measureLatency(1, "--host-cores 0.05").get("settled_block_ms"))
                .isGreaterThan(160);
    }

    @Test
    void withholdingCausesNoCatchUp() {
        assertThat(measureLatency(1, "--lie WITHHOLD")).containsEntry("block_requests", 0L);
    }

    private static Map<String, Long> measureLatency(long seed, String options) {
        return measureLatency(seed, 13, "--profile global --seconds 15 " + options);
    }

    /** Asserts that every instruction finishes, because the percentiles omit the others. */
    static Map<String, Long> measureLatency(long seed, int validatorCount, String options) {
        TimedRun run = CommandLine.populateCommand(new TimedRun(), options.split(" ", -1));
        StringWriter output = new StringWriter();
        run.measureLatency(seed, validatorCount, new PrintWriter(output));
        Map<String, Long> summary = Pattern.compile("\"(\\w+)\":(\\d+)")
                .matcher(output.toString())
                .results()
                .collect(Collectors.toMap(match -> match.group(1), match -> Long.parseLong(match.group(2))));
        assertThat(summary).as("seed=%d options=%s", seed, options).containsEntry("unfinished_count", 0L);
        return summary;
    }
}
