package org.nauset.client.reader.internal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.protocol.grpc.ErrorCode;

/** A reader that is 850 MB behind four distant validators, of which only one retains those entries. */
class PositionSearchTest {
    private static final int ARCHIVE_INDEX = 3;
    private static final long HISTORY_MILLIS = 60_000;
    private static final long ENTRY_COUNT = 40 * HISTORY_MILLIS;

    /** After 30 s the others are no longer suspect, so one of them becomes the source while the archive gets a later range. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsFromTheOnlyArchiveAfterPausesOfTheApplication(boolean othersRefuse) {
        for (int seed = 0; seed < 20; seed++) {
            ReaderSimulation simulation = createSimulation(seed);
            simulation
                    .validators
                    .subList(0, ARCHIVE_INDEX)
                    .forEach(validator -> validator.refusesStreams = othersRefuse);
            for (int pauseIndex = 0; pauseIndex < 5; pauseIndex++) {
                simulation.runFor(2000 + 130L * seed);
                simulation.isApplicationPaused = true;
                simulation.runFor(35_000);
                simulation.isApplicationPaused = false;
            }
            simulation.runFor(300_000);

            assertThat(simulation.searchErrors).as("seed=%s", seed).isEmpty();
            assertThat(simulation.consumedPosition).as("seed=%s", seed).isEqualTo(ENTRY_COUNT);
        }
    }

    @Test
    void replacesASilentConnectionToTheOnlyArchive() {
        ReaderSimulation simulation = createSimulation(0);
        simulation.runFor(4000);
        assertThat(simulation.consumedPosition).isBetween(1L, ENTRY_COUNT / 2);
        simulation.validators.get(ARCHIVE_INDEX).isConnectionSilent = true;
        simulation.runFor(300_000);

        assertThat(simulation.searchErrors).isEmpty();
        assertThat(simulation.consumedPosition).isEqualTo(ENTRY_COUNT);
    }

    @Test
    void namesAFrozenArchiveAndContinuesWhenItResumes() {
        ReaderSimulation simulation = createSimulation(0);
        simulation.validators.get(ARCHIVE_INDEX).isFrozen = true;
        simulation.runFor(60_000);
        assertThat(simulation.searchErrors).isNotEmpty().allSatisfy(error -> {
            assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(error).hasMessageContaining("validatorIndexes=[3]");
        });

        simulation.validators.get(ARCHIVE_INDEX).isFrozen = false;
        simulation.runFor(300_000);
        assertThat(simulation.consumedPosition).isEqualTo(ENTRY_COUNT);
    }

    private static ReaderSimulation createSimulation(int seed) {
        ReaderSimulation simulation =
                new ReaderSimulation(4, index -> 60 + 40 * ((index + seed) % 4), HISTORY_MILLIS, seed);
        simulation.idleFromMillis = 0;
        simulation
                .validators
                .subList(0, ARCHIVE_INDEX)
                .forEach(validator -> validator.firstRetainedPosition = ENTRY_COUNT);
        return simulation;
    }
}
