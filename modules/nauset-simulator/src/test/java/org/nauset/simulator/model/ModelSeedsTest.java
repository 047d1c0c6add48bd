package org.nauset.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.simulator.model.ModelMeasurements.Summary;
import org.nauset.simulator.model.ModelScenario.Incident;
import org.nauset.simulator.model.ModelScenario.Network;

/** Further seeds for two scenarios whose results are near their limits. Their other tests run seed 1. */
class ModelSeedsTest {
    private static final int SCALE = 10;
    private static final long LAST_SEED = 7;

    /** See {@link GatewayRoutingTest#refusesNothingWhileSlowHostsDelayEveryRound}. */
    @Test
    void keepsTheLimitsOfSlowHostsWithEverySeed() {
        for (long seed = 2; seed <= LAST_SEED; seed++) {
            Summary summary = runScenario(Incident.FREEZE_WITH_SLOW_HOSTS, seed);

            assertThat(summary.windowP99Millis()).as("seed=%d", seed).isLessThanOrEqualTo(5000);
            assertThat(summary.settledP99Millis()).as("seed=%d", seed).isLessThanOrEqualTo(4500);
        }
    }

    /** See {@link LatencyPromiseTest#meetsTheLatencyPromiseFromTheFirstQuorumOfAColdStart}. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void meetsTheLatencyPromiseOfAColdStartWithEverySeed() {
        for (long seed = 2; seed <= LAST_SEED; seed++) {
            Summary summary = runScenario(Incident.COLD_START_WITH_WARM_UP, seed);

            assertThat(summary.settledP99Millis()).as("seed=%d", seed).isLessThanOrEqualTo(3000);
        }
    }

    /** A refusal or a missing outcome is no expected failure. */
    private static Summary runScenario(Incident incident, long seed) {
        Summary summary = ModelCluster.runScenario(
                new ModelScenario(incident, Network.ATLANTIC, 64, SCALE, false, true, seed).withSuppliedSequences());
        Preconditions.checkState(
                summary.unfinishedCount() == 0 && summary.refusedCount() == 0,
                "expected unfinishedCount=0 and refusedCount=0: %s",
                summary);
        return summary;
    }
}
