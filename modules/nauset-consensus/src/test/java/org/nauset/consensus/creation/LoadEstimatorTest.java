package org.nauset.consensus.creation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.port.ClusterLoad;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.HighLoadTuning;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;

final class LoadEstimatorTest {
    private static final Genesis GENESIS =
            DealtCluster.dealLocalCluster(16, 0, new Random(1)).genesis();

    private final LoadEstimator estimator =
            new LoadEstimator(GENESIS.createCommittee(), CoreSettings.createDefaults(0, 0), 0);

    private long nowMillis;

    @Test
    void faultyCreatorsCannotTurnOnDelaysAtTheStandardLoad() {
        ClusterLoad load = runRounds(creator -> creator < GENESIS.getFaultBound() ? 1_000_000 : 40_000 / 11, 300);

        long instructionCount = 5 * 50_000 + 11 * 181;
        assertThat(load).isEqualTo(new ClusterLoad(16, instructionCount, 300 * instructionCount, 0));
        assertThat(estimator.getFlushDelayMillis()).isZero();
        assertThat(estimator.getRoundIntervalMillis()).isEqualTo(CoreSettings.DEFAULT_ROUND_INTERVAL_MILLIS);
    }

    @Test
    void countsAtMostFCreatorsAsStopped() {
        runRounds(_ -> 100, 300);
        for (int round = 0; round < 5; round++) {
            IntStream.range(2, 16).forEach(creator -> estimator.recordUnit(creator, 0, 0, 0));
            assertThat(estimator.updateEstimate(0, nowMillis).stoppedCreatorCount())
                    .isEqualTo(round < 3 ? 0 : 2);
        }
        IntStream.range(0, 4).forEach(_ -> estimator.updateEstimate(0, nowMillis));

        assertThat(estimator.updateEstimate(0, nowMillis).stoppedCreatorCount()).isEqualTo(GENESIS.getFaultBound());
    }

    @Test
    void highLoadTurnsOnFullDelays() {
        assertThat(runRounds(_ -> 10_000, 100).mergeDelayMillis())
                .isEqualTo(HighLoadTuning.DEFAULTS.mergeDelayMillis());
        assertThat(estimator.getFlushDelayMillis()).isEqualTo(HighLoadTuning.DEFAULTS.flushDelayMillis());
        assertThat(estimator.getRoundIntervalMillis()).isEqualTo(HighLoadTuning.DEFAULTS.roundIntervalMillis());
    }

    @Test
    void warmUpSlowsRoundsWithoutAMergeDelay() {
        LoadEstimator cold = new LoadEstimator(
                GENESIS.createCommittee(),
                CoreSettings.createDefaults(0, 0).withHighLoad(new HighLoadTuning(48_000, 400, 150, 125, 1000)),
                0);

        assertThat(cold.updateEstimate(0, 999).mergeDelayMillis()).isZero();
        assertThat(cold.getRoundIntervalMillis()).isEqualTo(125);
        assertThat(cold.getFlushDelayMillis()).isEqualTo(150);

        cold.updateEstimate(0, 1000);
        assertThat(cold.getRoundIntervalMillis()).isEqualTo(CoreSettings.DEFAULT_ROUND_INTERVAL_MILLIS);
    }

    @Test
    void cpuShortageSlowsRoundsWithoutAMergeDelay() {
        assertThat(estimator.updateEstimate(1, 1000).mergeDelayMillis()).isZero();
        assertThat(estimator.getRoundIntervalMillis()).isEqualTo(HighLoadTuning.DEFAULTS.roundIntervalMillis());

        estimator.updateEstimate(0, 1100);
        assertThat(estimator.getRoundIntervalMillis()).isEqualTo(CoreSettings.DEFAULT_ROUND_INTERVAL_MILLIS);
    }

    @Test
    void fullUnitsKeepRoundsShort() {
        runRounds(_ -> 10_000, GENESIS.parameters().maxUnitBytes() / 500);

        assertThat(estimator.getRoundIntervalMillis()).isEqualTo(CoreSettings.DEFAULT_ROUND_INTERVAL_MILLIS);
    }

    @Test
    void suddenOverloadTurnsOnDelaysWithinOneSecond() {
        runRounds(_ -> 40_000 / 16, 300);

        assertThat(runRounds(20, _ -> 264_000 / 16, 300).mergeDelayMillis())
                .isEqualTo(HighLoadTuning.DEFAULTS.mergeDelayMillis());
    }

    private ClusterLoad runRounds(IntUnaryOperator ratesByCreator, int instructionBytes) {
        return runRounds(400, ratesByCreator, instructionBytes);
    }

    /** Runs rounds of 50 ms, with one envelope per unit. */
    private ClusterLoad runRounds(int roundCount, IntUnaryOperator ratesByCreator, int instructionBytes) {
        ClusterLoad load = null;
        for (int round = 1; round <= roundCount; round++) {
            for (int creator = 0; creator < GENESIS.getValidatorCount(); creator++) {
                int instructionCount = ratesByCreator.applyAsInt(creator) / 20;
                estimator.recordUnit(creator, 1, instructionCount, instructionCount * instructionBytes);
            }
            nowMillis += 50;
            load = estimator.updateEstimate(0, nowMillis);
        }
        return load;
    }
}
