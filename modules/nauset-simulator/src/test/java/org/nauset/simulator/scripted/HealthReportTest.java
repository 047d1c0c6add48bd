package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.metrics.MetricRegistry;
import org.nauset.validator.api.ServiceStatus;
import org.nauset.validator.monitoring.ConsensusMetrics;

/** The metrics and the readiness of connected validators whose units reach no quorum. */
class HealthReportTest {
    private static final int GC_DEPTH = 20;

    private final ScriptedCluster cluster = new ScriptedCluster(script -> script.gcDepth = GC_DEPTH);

    @Test
    void quorumMarginIsNegativeWhileTwoOfFourDisksHang() {
        blockTwoDisks();

        assertThat(readGauge(0, "nauset_quorum_margin")).as("quorum_margin").isNegative();
    }

    @Test
    void quorumMarginOfAValidatorThatStartsAloneCountsItself() {
        cluster.pauseRounds();
        cluster.listRunningIndexes().forEach(cluster::stopValidator);
        cluster.startValidator(0);

        cluster.runFor(30_000);

        assertThat(readGauge(0, "nauset_quorum_margin")).isEqualTo(-2);
    }

    @Test
    void validatorWithAHungDiskHasStoppedSigningWhileOrderingPauses() {
        blockTwoDisks();

        assertThat(readGauge(3, "nauset_signing_stopped")).as("signing_stopped").isOne();
    }

    /** The output of validator 0 queues for a tenth of the elapsed time. Its input is not delayed. */
    @Test
    void validatorBehindACongestedUplinkIsNotReady() {
        cluster.waitForHeight(10);
        for (int seconds = 1; seconds <= 30; seconds++) {
            for (int peer = 1; peer < 4; peer++) {
                cluster.simulation.getNetwork().setExtraDelayMicros(0, peer, 100_000L * seconds);
            }
            cluster.runFor(1000);
            long lagRounds = cluster.getStatus(1).quorumRound()
                    - cluster.getStatus(1).newestRounds().getFirst();
            // No block has included such a unit for over 5 s.
            if (lagRounds > GC_DEPTH + 120) {
                assertThat(createServiceStatus(0).findReadinessError())
                        .as("the readiness error at lagRounds=%d", lagRounds)
                        .isNotNull();
            }
        }
    }

    @Test
    void readinessErrorOfAPauseNamesTheCause() {
        blockTwoDisks();

        assertThat(createServiceStatus(0).findReadinessError()).asString().contains("from members=[2, 3]");
        assertThat(createServiceStatus(3).findReadinessError()).asString().contains("has stopped signing");
        assertThat(readGauge(0, "nauset_signing_stopped")).isZero();
        assertThat(readGauge(0, "nauset_quorum_margin")).isEqualTo(-1);
    }

    /** No fsync of validators 2 and 3 completes, so ordering pauses. */
    private void blockTwoDisks() {
        cluster.waitForHeight(10);
        List.of(2, 3)
                .forEach(
                        index -> cluster.getValidator(index).getDisk().getData().setExtraDelayMicros(1_000_000_000));
        cluster.runFor(30_000);
        long pauseMillis = cluster.getStatus(0).millisSinceCheckpoint();
        Preconditions.checkState(pauseMillis > 25_000, "pauseMillis=%s; expected above 25000", pauseMillis);
    }

    private double readGauge(int validatorIndex, String name) {
        try (MetricRegistry metrics = new MetricRegistry()) {
            var _ = ConsensusMetrics.register(
                    metrics, validatorIndex, () -> createServiceStatus(validatorIndex), _ -> true);
            return metrics.formatMetrics()
                    .lines()
                    .filter(line -> line.startsWith(name + " "))
                    .mapToDouble(line -> Double.parseDouble(line.substring(name.length() + 1)))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private ServiceStatus createServiceStatus(int validatorIndex) {
        return new ServiceStatus(
                cluster.getStatus(validatorIndex),
                cluster.getProcess(validatorIndex).getEpochStatus(),
                cluster.listRunningIndexes().stream()
                        .filter(index -> index != validatorIndex)
                        .toList(),
                /* storedBytes= */ 0,
                /* freeDiskBytes= */ Long.MAX_VALUE,
                /* isDiskNearlyFull= */ false,
                /* isDiskFull= */ false);
    }
}
