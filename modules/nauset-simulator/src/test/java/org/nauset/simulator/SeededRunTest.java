package org.nauset.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.simulator.engine.Coverage;
import org.slf4j.LoggerFactory;

class SeededRunTest {
    private static final SeededRun.Options WITH_FAULTS = new SeededRun.Options(0, true, null);
    private static final Logger PRODUCT_LOGGER = (Logger) LoggerFactory.getLogger("org.nauset");
    private static final Level CONFIGURED_LEVEL = PRODUCT_LOGGER.getEffectiveLevel();

    /** Faults make validators log thousands of warnings. */
    @BeforeAll
    static void disableLogging() {
        PRODUCT_LOGGER.setLevel(Level.OFF);
    }

    @AfterAll
    static void restoreLogging() {
        PRODUCT_LOGGER.setLevel(CONFIGURED_LEVEL);
    }

    @Test
    void quickSeedSetPassesAndReachesEveryRecoveryPath() {
        Coverage coverage = runSeeds(1, 600, WITH_FAULTS);
        assertThat(List.of(
                        "coin_decisions",
                        "snapshot_installs",
                        "fences",
                        "epoch_boundaries",
                        "version_activations",
                        "remote_key_failures",
                        "envelopes_of_expiring_keys",
                        "outcome_bad_signature",
                        "upgraded_validators",
                        "cancellations",
                        "power_losses_in_changes",
                        "machine_losses",
                        "repaired_blocks",
                        "flipped_bytes",
                        "flipped_old_bytes",
                        "flipped_archive_bytes",
                        "archive_wipes",
                        "archive_outages",
                        "released_files",
                        "objects_lost",
                        "objects_unreadable",
                        "bucket_hides_objects",
                        "read_errors",
                        "power_losses",
                        "marked_rollbacks",
                        "requeued_envelopes",
                        "pipelined_units",
                        "conflicting_envelopes",
                        "gateways_with_hostile_first_links",
                        "gateway_conflict",
                        "entries_open_session",
                        "entries_encryption_key",
                        "entries_sealed",
                        "entries_stale",
                        "staged_units",
                        "unit_votes",
                        "mutated_staging_messages",
                        "liar_withheld_payloads",
                        "liar_payload_variants",
                        "liar_false_votes",
                        "liar_false_headers",
                        "liar_short_demands",
                        "entries_undeliverable",
                        "inbox_rejected_omit_block",
                        "inbox_rejected_reorder_blocks",
                        "inbox_rejected_repeat_block",
                        "inbox_rejected_omit_entry",
                        "inbox_rejected_reorder_entries",
                        "inbox_rejected_shorten_head",
                        "inbox_tails_revealed",
                        "inbox_pruned_answers",
                        "inbox_slices_from_archive",
                        "inbox_heads_of_removed_members",
                        "freed_sequences",
                        "outcome_wrong_session",
                        "gateway_restarts",
                        "durable_answers_final",
                        "durable_answers_conflict",
                        "durable_answers_pruned",
                        "durable_answers_ambiguous",
                        "durable_answers_revoked",
                        "durable_keys_reused_after_retention",
                        "durable_permanent_network_losses",
                        "durable_exits",
                        "stops_by_full_disk"))
                .allSatisfy(name -> assertThat(coverage.getCount(name)).as(name).isPositive());
    }

    @Test
    void seedWithProductionCryptographyPasses() {
        assertThat(runSeeds(0, 0, WITH_FAULTS).getCount("runs_with_native_signatures"))
                .isEqualTo(1);
    }

    /** Each failed once. Later changes alter what a seed covers, so StarvationTest also scripts the causes. */
    @ParameterizedTest
    @ValueSource(
            longs = {
                1_232, 1_027_937, 1_032_664, 1_039_262, 1_046_927, 1_061_190, 1_063_601, 1_067_269, 2_021_753, 4_011_466
            })
    void seedThatStarvedAValidatorPasses(long seed) {
        assertThat(runSeeds(seed, seed, WITH_FAULTS).getCount("entries")).isPositive();
    }

    @Test
    void readsTheBacklogOfStagedPayloadsFromAPeerThatEveryQuorumNeeds() {
        assertThat(runSeeds(63_023_941, 63_023_941, WITH_FAULTS).getCount("entries"))
                .isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {63_024_926, 63_029_326})
    void keepsTheStagedPayloadsOfOneCreatorWithinTheirBound(long seed) {
        assertThat(runSeeds(seed, seed, WITH_FAULTS).getCount("entries")).isPositive();
    }

    @Test
    void newDemandGivesNoGraceToAUnitOfThePreviousOne() {
        assertThat(runSeeds(73_001_854, 73_001_854, WITH_FAULTS).getCount("entries"))
                .isPositive();
    }

    @Test
    void missingObjectDoesNotHideThatAStoreFailsItsReads() {
        assertThat(runSeeds(83_022_092, 83_022_092, WITH_FAULTS).getCount("entries"))
                .isPositive();
    }

    @Test
    void repairsDataDirectoryAfterFlippedBytesAndRestart() {
        runSeeds(9_026_027, 9_026_027, WITH_FAULTS);
    }

    @Test
    void gatewayContinuesAfterAPowerLossOfValidatorsWithRemoteKeys() {
        runSeeds(7_201_651, 7_201_651, WITH_FAULTS);
    }

    @Test
    void runWithoutFaultsNeverRecovers() {
        Coverage coverage = runSeeds(1, 10, new SeededRun.Options(0, false, null));
        assertThat(coverage.getCount("entries")).isPositive();
        assertThat(coverage.getCount("phase_recovering")).isZero();
    }

    @Test
    void seedReplaysIdenticallyWithAndWithoutTracing() {
        for (long seed = 1; seed <= 8; seed++) {
            List<String> firstTrace = new ArrayList<>();
            List<String> secondTrace = new ArrayList<>();
            SeededRun.Result traced = SeededRun.runSeed(seed, new SeededRun.Options(4, true, firstTrace::add));
            SeededRun.runSeed(seed, new SeededRun.Options(4, true, secondTrace::add));
            SeededRun.Result untraced = SeededRun.runSeed(seed, new SeededRun.Options(4, true, null));
            assertThat(secondTrace).as("seed=%d", seed).isNotEmpty().isEqualTo(firstTrace);
            assertThat(untraced.fingerprint()).as("seed=%d", seed).isEqualTo(traced.fingerprint());
        }
    }

    private static Coverage runSeeds(long firstSeed, long lastSeed, SeededRun.Options options) {
        Coverage coverage = new Coverage();
        for (SeededRun.Result result : LongStream.rangeClosed(firstSeed, lastSeed)
                .parallel()
                .mapToObj(seed -> SeededRun.runSeed(seed, options))
                .toList()) {
            assertThat(result.failure()).as("seed=%d", result.seed()).isNull();
            coverage.addAll(result.coverage());
        }
        return coverage;
    }
}
