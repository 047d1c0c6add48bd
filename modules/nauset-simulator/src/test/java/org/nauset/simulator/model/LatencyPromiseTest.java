package org.nauset.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.simulator.model.ModelMeasurements.Summary;
import org.nauset.simulator.model.ModelScenario.Incident;
import org.nauset.simulator.model.ModelScenario.Network;

/**
 * The scenarios for which {@link GatewayRoutingTest} allows more than the promises do, at the promises' limits. Only an
 * AssertionError counts as an expected failure, so an instruction without an outcome fails every test.
 */
class LatencyPromiseTest {
    private static final long PROMISED_P99_MILLIS = 3000;
    private static final int SCALE = 10;
    private static final Map<Long, Summary> HEAVY_BURST_SUMMARIES_BY_SEED = new ConcurrentHashMap<>();

    @Test
    void meetsTheLatencyPromiseWhenAllLinksCensor() {
        Summary summary = runScenario(Incident.CENSOR_ALL_LINKS);

        assertWindowLatency(summary, PROMISED_P99_MILLIS);
        assertThat(summary.refusedCount()).as("%s", summary).isZero();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void meetsTheLatencyPromiseUnderMixedLiesOnTheGlobalNetwork() {
        assertLatencyUnderMixedLies(true);
    }

    /** The validators do not skip duplicates, as in release 0.1.0. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void meetsTheLatencyPromiseUnderMixedLiesWithoutDuplicateSkipping() {
        assertLatencyUnderMixedLies(false);
    }

    /** The slow rounds are an input of the model, which was measured on 150 hosts. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void meetsTheLatencyPromiseWhen49Of150ValidatorsBeginToLie() {
        assertWindowLatency(runScenario(Incident.MIXED_SLOW_ONSET, Network.ATLANTIC, 150, true), PROMISED_P99_MILLIS);
    }

    /** In this scenario, the settled period begins with the first quorum. */
    @Test
    void meetsTheLatencyPromiseFromTheFirstQuorumOfAColdStart() {
        Summary summary = runScenario(Incident.COLD_START_WITH_WARM_UP);

        assertThat(summary.settledP99Millis()).as("%s", summary).isLessThanOrEqualTo(PROMISED_P99_MILLIS);
    }

    /** The limit is the longest wait for a quorum plus the promised latency. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void finalizesTheBacklogOfAPowerLossInTime() {
        ModelScenario scenario = createScenario(Incident.POWER_LOSS_WITH_WARM_UP, Network.ATLANTIC, 64, true);

        assertWindowLatency(runScenario(scenario), scenario.getOutageMillis() + PROMISED_P99_MILLIS);
    }

    @Test
    void finalizesTheBacklogOfAPauseOf6Of16ValidatorsInTime() {
        assertWindowLatency(
                runScenario(Incident.PAUSE, Network.ATLANTIC, 16, true),
                ModelScenario.PAUSE_MILLIS + PROMISED_P99_MILLIS);
    }

    @Test
    void finalizesTheBacklogOfAPauseOnTheGlobalNetworkInTime() {
        assertWindowLatency(
                runScenario(Incident.PAUSE, Network.GLOBAL, 64, true),
                ModelScenario.PAUSE_MILLIS + PROMISED_P99_MILLIS);
    }

    /** Only a few of the 450 gateways within their share are at risk, so one seed can pass by chance. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void refusesNoMemberWithinItsShareWhenTheLoadJumpsToThreeTimesTheCapacity(long seed) {
        Summary summary = runHeavyBurst(seed);

        assertThat(summary.refusedCount()).as("%s", summary).isZero();
        assertThat(summary.memberP99Millis()).as("%s", summary).isLessThanOrEqualTo(PROMISED_P99_MILLIS);
    }

    /** An instruction that a gateway cannot finalize in time must be refused, also for a member above its share. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void meetsTheLatencyPromiseForInstructionsAcceptedUnderOverload(long seed) {
        assertWindowLatency(runHeavyBurst(seed), PROMISED_P99_MILLIS);
    }

    /** The result is so near the limit that one seed can meet it by chance. */
    private static void assertLatencyUnderMixedLies(boolean skipsDuplicates) {
        for (long seed = 1; seed <= 4; seed++) {
            assertWindowLatency(
                    runScenario(
                            new ModelScenario(Incident.MIXED, Network.GLOBAL, 64, SCALE, false, skipsDuplicates, seed)),
                    PROMISED_P99_MILLIS);
        }
    }

    private static Summary runHeavyBurst(long seed) {
        return HEAVY_BURST_SUMMARIES_BY_SEED.computeIfAbsent(
                seed,
                key -> runScenario(
                        new ModelScenario(Incident.HEAVY_BURST, Network.ATLANTIC, 64, SCALE, false, true, seed)));
    }

    private static void assertWindowLatency(Summary summary, long maxP99Millis) {
        assertThat(summary.windowP99Millis()).as("%s", summary).isLessThanOrEqualTo(maxP99Millis);
    }

    /** As in {@link GatewayRoutingTest}, the applications supply the numbers if all gateways start during the incident. */
    private static ModelScenario createScenario(
            Incident incident, Network network, int validatorCount, boolean skipsDuplicates) {
        return new ModelScenario(incident, network, validatorCount, SCALE, false, skipsDuplicates, 1)
                .withSuppliedSequences();
    }

    private static Summary runScenario(Incident incident) {
        return runScenario(incident, Network.ATLANTIC, 64, true);
    }

    private static Summary runScenario(
            Incident incident, Network network, int validatorCount, boolean skipsDuplicates) {
        return runScenario(createScenario(incident, network, validatorCount, skipsDuplicates));
    }

    private static Summary runScenario(ModelScenario scenario) {
        Summary summary = ModelCluster.runScenario(scenario);
        Preconditions.checkState(summary.unfinishedCount() == 0, "expected unfinishedCount=0: %s", summary);
        return summary;
    }
}
