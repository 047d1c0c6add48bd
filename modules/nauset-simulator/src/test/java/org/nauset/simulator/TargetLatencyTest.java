package org.nauset.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Small forms of the scenarios that have taken hosts over 3 s. See journal/attack-scenarios.md. */
class TargetLatencyTest {
    private static final long PROMISED_P99_MILLIS = 3000;

    private static final String GATEWAYS = "--gateways 100 --seconds 6 ";
    private static final String NARROW_LINKS = "--payload-bytes 1500 --sized-for 64 --link-bytes-per-second 1500000 ";
    private static final String SLOW_HOST =
            "--payload-bytes 300 --host-cores 4 --fixed-costs --slow-hosts 1 --slow-host-cores 0.1 ";
    private static final String WITHHELD_FLOOD =
            "--lie FLOOD_FULL_UNITS,WITHHOLD,SILENT_RELAY --shares-recipients --recipient-count 3";

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void keepsThePromiseWhileUnitsOf60KbReachOneValidator() {
        assertPromise(
                NARROW_LINKS + "--zipf-gateways 1000 --seconds 8 "
                        + "--lie FLOOD_FULL_UNITS,WITHHOLD,SILENT_RELAY --shares-recipients --recipient-count 1 --unit-bytes 60000");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void keepsThePromiseUnderMixedLies() {
        assertPromise(NARROW_LINKS + GATEWAYS + "--lie FLOOD,WITHHOLD,SILENT_RELAY,CENSOR_GATEWAYS,BAD_SHARES");
    }

    /** The result is so near the limit that one seed can meet it by chance. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void keepsThePromiseUnderSilentCensorsBesideASlowValidator() {
        for (long seed = 1; seed <= 4; seed++) {
            assertPromise(seed, SLOW_HOST + GATEWAYS + "--lie SILENCE,CENSOR");
        }
    }

    @Test
    void keepsThePromiseWhenAQuorumNeedsAValidatorThatHasLagged() {
        assertPromise(SLOW_HOST + GATEWAYS + "--crashed 2");
    }

    /** Refusals would keep the promise too. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void keepsThePromiseWhenAQuorumNeedsAValidatorThatIsTooSlow() {
        assertOnsetLatency("--profile atlantic --gateways 100 --crashed 2 "
                + "--host-cores 4 --fixed-costs --slow-hosts 1 --slow-host-cores 0.05");
    }

    /** Shows that the hosts of the two floods below carry the honest load. */
    @Test
    void keepsThePromiseWhenValidatorsCrashOnBusyHosts() {
        assertOnsetLatency("--profile atlantic --host-cores 0.12 --fixed-costs --crashed 2");
    }

    /** Every validator checks the units that precede the demand for staging. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void keepsThePromiseAtTheOnsetOfAWithheldFloodOnBusyHosts() {
        assertOnsetLatency("--profile atlantic --host-cores 0.2 --fixed-costs " + WITHHELD_FLOOD);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void keepsThePromiseAtTheOnsetOfAFloodOfEnrolmentsOnBusyHosts() {
        assertOnsetLatency("--profile atlantic --host-cores 0.12 --fixed-costs --lie FLOOD_ENROLMENTS");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void keepsThePromiseUnderAWithheldFloodOnNarrowLinks() {
        assertOnsetLatency("--profile atlantic --sized-for 64 --link-bytes-per-second 2500000 " + WITHHELD_FLOOD);
    }

    /** One seed can meet the limit by chance. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void keepsThePromiseWhenValidatorsFreezeOnSeveralContinents() {
        for (long seed = 1; seed <= 4; seed++) {
            assertOnsetLatency(
                    seed,
                    "--profile global --gateways 100 --frozen 2 --best-connected --loss-percent 3 "
                            + "--host-cores 0.1 --fixed-costs");
        }
    }

    private static void assertOnsetLatency(String options) {
        assertOnsetLatency(1, options);
    }

    /** Measures the accepted instructions of the fault's first 2 s. */
    private static void assertOnsetLatency(long seed, String options) {
        Map<String, Long> summary = TimedRunTest.measureLatency(
                seed, 7, "--warmup-seconds 2 --fault-at-seconds 2 --seconds 2 --payload-bytes 300 " + options);

        assertThat(summary.get("worst_window_p99_ms")).as("%s", summary).isLessThan(PROMISED_P99_MILLIS);
    }

    private static void assertPromise(String options) {
        assertPromise(1, options);
    }

    private static void assertPromise(long seed, String options) {
        Map<String, Long> summary =
                TimedRunTest.measureLatency(seed, 7, "--profile atlantic --fault-at-seconds 4 " + options);

        assertThat(summary).containsEntry("refused_count", 0L);
        assertThat(summary.get("worst_window_p99_ms")).as("%s", summary).isLessThan(PROMISED_P99_MILLIS);
        assertThat(summary.get("worst_member_p99_ms")).as("%s", summary).isLessThan(PROMISED_P99_MILLIS);
    }
}
