package org.nauset.client.reader.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.reader.internal.ReaderSimulation.Validator;

class SourceSelectorTest {
    private static final int SEED_COUNT = Integer.getInteger("readerSeedCount", 3);
    private static final long MAX_LAG_MILLIS = 3000;
    /** The load in bytes per millisecond. */
    private static final double LOAD = 40.0 * 355;

    enum Fault {
        KILLED,
        FROZEN,
        REFUSING,
        /** Reports true checkpoints, and streams nothing. */
        WITHHOLDING,
        /** Pretends that the cluster is idle. */
        STALE,
        /** Streams at 90% of the cluster's speed. */
        TRICKLING,
        /** Streams at half the speed. */
        HALF_SPEED,
        /** Streams at 90%, with checkpoints that agree with the stream. */
        DRIFTING,
        /** Stalls for 700 ms, and then regains some time at twice the speed for 300 ms. */
        BURSTING,
        MIXED
    }

    @ParameterizedTest
    @EnumSource
    void boundsTheLagWhenTheFirstAndNearest21LinksFail(Fault fault) {
        long maxLagMillis = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            // With seed 0 the validators are faulty from the start.
            ReaderSimulation simulation = new ReaderSimulation(64, SourceSelectorTest::computeRoundTripMillis, 0, seed);
            simulation.runFor(1330L * (seed % 10));
            injectFault(simulation, 21, fault, seed);
            simulation.runFor(40_000);
            assertThat(simulation.maxLagMillis).as("seed=%d", seed).isLessThanOrEqualTo(MAX_LAG_MILLIS);
            maxLagMillis = Math.max(maxLagMillis, simulation.maxLagMillis);
        }
        System.out.println("fault=" + fault + " maxLagMillis=" + maxLagMillis);
    }

    @Test
    void boundsTheLagWith49Of150Faulty() {
        ReaderSimulation simulation = new ReaderSimulation(150, SourceSelectorTest::computeRoundTripMillis, 0, 1);
        simulation.runFor(2000);
        injectFault(simulation, 49, Fault.MIXED, 1);
        simulation.runFor(20_000);
        assertThat(simulation.maxLagMillis).isLessThanOrEqualTo(MAX_LAG_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 3, 8})
    void failsOverToDistantValidatorsOnALinkWithAFewTimesTheLoad(double loadMultiple) {
        ReaderSimulation simulation = new ReaderSimulation(64, index -> index == 0 ? 1 : 143, 0, 1);
        simulation.linkBytesPerMilli = loadMultiple * LOAD;
        simulation.runFor(3000);
        injectFault(simulation, 1, Fault.FROZEN, 1);
        simulation.runFor(20_000);
        assertThat(simulation.maxLagMillis).isLessThanOrEqualTo(MAX_LAG_MILLIS);
        assertThat(simulation.getStatistics().streamCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5000, Long.MAX_VALUE})
    void keepsOneStreamAndItsConnectionsWhetherIdleOrBusy(long idleFromMillis) {
        ReaderSimulation simulation = new ReaderSimulation(64, SourceSelectorTest::computeRoundTripMillis, 0, 1);
        simulation.idleFromMillis = idleFromMillis;
        simulation.runFor(100_000);
        assertThat(simulation.openedStreamCount).isOne();
        assertThat(simulation.openedConnectionCount).isEqualTo(23);
        assertThat(simulation.getStatistics().connectionCount()).isEqualTo(23);
    }

    @Test
    void returnsToItsPreferredValidator() {
        ReaderSimulation simulation = new ReaderSimulation(64, SourceSelectorTest::computeRoundTripMillis, 0, 1);
        simulation.validators.get(0).isKilled = true;
        simulation.runFor(10_000);
        assertThat(simulation.getStatistics().sourceIndex()).isPositive();
        simulation.validators.get(0).isKilled = false;
        simulation.runFor(32_000);
        assertThat(simulation.getStatistics().sourceIndex()).isZero();
        assertThat(simulation.getStatistics().streamCount()).isOne();
    }

    @Test
    void leavesASlowSourceWhileTheApplicationIsHalfBusy() {
        ReaderSimulation simulation = new ReaderSimulation(4, index -> 2, 0, 1);
        simulation.validators.get(0).maxBytesPerMilli = 0.8 * LOAD;
        simulation.applicationMillisPerBlock = 25;
        simulation.runFor(90_000);
        assertThat(simulation.maxLagMillis).isLessThanOrEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 143})
    void boundsItsBufferAndReportsTheLagOfASlowApplication(int roundTripMillis) {
        ReaderSimulation simulation = new ReaderSimulation(64, index -> roundTripMillis, 0, 1);
        simulation.runFor(10_000);
        simulation.applicationMillisPerBlock = 200;
        simulation.runFor(60_000);
        assertThat(simulation.maxBufferedBytes).isLessThan(113L << 20);
        assertThat(simulation.getStatistics().lagMillis()).isBetween(44_000L, simulation.computeLagMillis());
    }

    @Test
    void keepsItsSourceWhileTheApplicationIsTheLimit() {
        ReaderSimulation simulation = new ReaderSimulation(4, index -> 2, 0, 1);
        simulation.applicationMillisPerBlock = 200;
        simulation.runFor(60_000);
        assertThat(simulation.openedStreamCount).isOne();
        assertThat(simulation.maxBufferedBytes).isLessThan(19L << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 21})
    void reads200000EntriesPerSecondAtARoundTripOf143Millis(int killedCount) {
        ReaderSimulation simulation = new ReaderSimulation(64, index -> 143, 120_000, 1);
        injectFault(simulation, killedCount, Fault.KILLED, 1);
        runUntilCurrent(simulation);
        assertThat(simulation.consumedPosition * 1000 / simulation.nowMillis).isGreaterThanOrEqualTo(200_000);
        simulation.runFor(20_000);
        assertThat(simulation.computeLagMillis()).isLessThan(400);
        assertThat(simulation.getStatistics().streamCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 143})
    void pinnedReaderAddsConnectionsOnlyForADistantCatchUp(int roundTripMillis) {
        ReaderSimulation simulation = new ReaderSimulation(10, index -> roundTripMillis, 120_000, 1);
        simulation.pinReader();
        runUntilCurrent(simulation);
        assertThat(simulation.consumedPosition * 1000 / simulation.nowMillis).isGreaterThanOrEqualTo(200_000);

        simulation.runFor(20_000);
        assertThat(simulation.computeLagMillis()).isLessThan(400);
        assertThat(simulation.getStatistics().connectionCount()).isOne();
        assertThat(simulation.openedConnectionCount).isEqualTo(roundTripMillis == 2 ? 1 : 10);
    }

    @Test
    void catchesUpDespiteLiarsAmongItsRanges() {
        ReaderSimulation simulation = new ReaderSimulation(64, index -> 143, 120_000, 1);
        for (int index = 0; index < 63; index += 3) {
            simulation.validators.get(index).maxBytesPerMilli = index % 2 * LOAD;
        }
        runUntilCurrent(simulation);
        assertThat(simulation.nowMillis).isLessThan(40_000);
    }

    @Test
    void catchesUpFromANearValidatorAlone() {
        ReaderSimulation simulation = new ReaderSimulation(64, SourceSelectorTest::computeRoundTripMillis, 120_000, 1);
        runUntilCurrent(simulation);
        assertThat(simulation.openedStreamCount).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 143})
    void catchesUpWhenItsOwnLinkIsTheLimit(int roundTripMillis) {
        ReaderSimulation simulation = new ReaderSimulation(64, index -> roundTripMillis, 20_000, 1);
        simulation.linkBytesPerMilli = 1.5 * LOAD;
        runUntilCurrent(simulation);
        // The link alone needs 34 s.
        assertThat(simulation.nowMillis).isLessThan(50_000);
    }

    @Test
    void receivesABlockThatTakesLongerThanAMinute() {
        ReaderSimulation simulation = new ReaderSimulation(4, index -> 20, 50, 1);
        simulation.idleFromMillis = 0;
        simulation.linkBytesPerMilli = 5;

        simulation.runFor(1_000_000);

        assertThat(simulation.consumedPosition).isPositive();
    }

    /** Honest validators alone need 15 s, and the liars would need 390 s. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void leavesLiarsThatServeACatchUpJustAboveTheMinimumSpeed(long seed) {
        ReaderSimulation simulation = new ReaderSimulation(64, index -> 2, 120_000, seed);
        simulation.validators.subList(0, 21).forEach(validator -> validator.maxBytesPerMilli = 1.3 * LOAD);
        runUntilCurrent(simulation);

        System.out.println("catchUpMillis=" + simulation.nowMillis);
        assertThat(simulation.nowMillis).isLessThan(60_000);
    }

    /** The first 21 validators are the nearest. */
    private static int computeRoundTripMillis(int validatorIndex) {
        return validatorIndex < 21 ? 2 : 15 + validatorIndex * 37 % 130;
    }

    private static void runUntilCurrent(ReaderSimulation simulation) {
        while (simulation.computeLagMillis() > MAX_LAG_MILLIS) {
            assertThat(simulation.nowMillis).isLessThan(200_000);
            simulation.runFor(100);
        }
    }

    private static void injectFault(ReaderSimulation simulation, int faultyCount, Fault fault, long seed) {
        Random random = new Random(seed);
        long startMillis = simulation.nowMillis;
        for (Validator validator : simulation.validators.subList(0, faultyCount)) {
            Fault selected = fault == Fault.MIXED ? Fault.values()[random.nextInt(Fault.values().length - 1)] : fault;
            validator.isKilled = selected == Fault.KILLED;
            validator.isFrozen = selected == Fault.FROZEN;
            validator.refusesStreams = selected == Fault.REFUSING;
            validator.streamClock = millis -> startMillis + slowClock(selected, millis - startMillis);
            if (selected == Fault.STALE || selected == Fault.DRIFTING) {
                validator.statusClock = validator.streamClock;
            }
        }
    }

    private static long slowClock(Fault fault, long elapsedMillis) {
        return switch (fault) {
            case TRICKLING, DRIFTING -> elapsedMillis * 9 / 10;
            case HALF_SPEED -> elapsedMillis / 2;
            case BURSTING -> elapsedMillis / 1000 * 600 + 2 * Math.max(0, elapsedMillis % 1000 - 700);
            default -> 0;
        };
    }
}
