package org.nauset.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two of seven validators attack the staged payloads. Each counter shows that a lie has had its effect. */
class PayloadAttackTest {
    private static final long PROMISED_P99_MILLIS = 3000;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FLOOD_FULL_UNITS,WITHHOLD,SILENT_RELAY --recipient-count 1       | liar_withheld_payloads relayed_payloads
            FLOOD_FULL_UNITS,WITHHOLD_PAYLOADS,SPLIT_CONFIRMATIONS           | liar_split_confirmations liar_staged_units
            FLOOD_FULL_UNITS,WITHHOLD_PAYLOADS,LATE_ACKNOWLEDGEMENTS         | liar_late_acknowledgements relayed_payloads
            FLOOD_FULL_UNITS,WITHHOLD_PAYLOADS,SELECTIVE_ACKNOWLEDGEMENTS    | liar_selective_votes liar_withheld_payloads
            FLOOD_FULL_UNITS,EQUIVOCATE_PAYLOADS,FALSE_ACKNOWLEDGEMENTS      | liar_payload_variants liar_false_votes
            FLOOD_FULL_UNITS,FORK_PER_PEER                                   | liar_staged_units
            CONFIRM_TO_CREATOR,FLOOD                                         | liar_confirmations_to_creators liar_payload_requests
            FALSE_REPORTS                                                    | liar_false_reports staged_units
            REUSE_PAYLOADS                                                   | liar_reused_payloads liar_staged_units
            """)
    void keepsThePromiseWhileStagingIsDemanded(String lies, String expectedCounters) {
        assertPromise("--staging --unit-bytes 20000 --lie " + lies, expectedCounters);
    }

    @Test
    void joinsNoHeaderWithAnotherPayload() {
        assertPromise(
                "--staging --unit-bytes 20000 --lie FLOOD_FULL_UNITS,WITHHOLD_PAYLOADS,FALSE_PAYLOAD_HINTS",
                "liar_false_headers liar_withheld_payloads");
    }

    /** The invariant bounded_staging checks the memory. */
    @Test
    void keepsOnlyAWindowOfUnusedPayloads() {
        assertPromise("--staging --lie FLOOD_PAYLOADS", "liar_unused_payloads full_staging_windows");
    }

    /** The invariants confirmed_parents and bounded_log check that. */
    @Test
    void linksNoUnstagedUnitAndLogsOnlyAWindowOfThem() {
        assertPromise(
                "--staging --lie FLOOD_FULL_UNITS,WITHHOLD,SKIP_STAGING --shares-recipients --recipient-count 1",
                "liar_unstaged_payloads unstaged_admissions");
    }

    @Test
    void keepsThePromiseWhileLiarsSwitchStagingOnAndOff() {
        Map<String, Long> summary = TimedRunTest.measureLatency(
                1,
                7,
                "--profile atlantic --warmup-seconds 1 --seconds 14 --payload-bytes 2000 --lie DEMAND_STAGING,SILENCE");

        assertThat(summary.get("worst_window_p99_ms")).isLessThan(PROMISED_P99_MILLIS);
        assertThat(summary.get("staged_units")).isBetween(100L, 5 * summary.get("blocks") * 9 / 10);
    }

    private static void assertPromise(String options, String expectedCounters) {
        Map<String, Long> summary = TimedRunTest.measureLatency(
                1,
                7,
                "--profile atlantic --warmup-seconds 1 --fault-at-seconds 1 --seconds 3 --payload-bytes 2000 --sized-for 256 "
                        + "--link-bytes-per-second 25000000 " + options);

        assertThat(summary.get("worst_window_p99_ms")).as("%s", summary).isLessThan(PROMISED_P99_MILLIS);
        assertThat(expectedCounters.split(" ", -1))
                .allSatisfy(name -> assertThat(summary.get(name))
                        .as("%s in %s", name, summary)
                        .isPositive());
    }
}
