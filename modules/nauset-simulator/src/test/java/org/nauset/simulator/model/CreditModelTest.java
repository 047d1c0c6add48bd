package org.nauset.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.simulator.model.ModelMeasurements.Summary;
import org.nauset.simulator.model.ModelScenario.Incident;
import org.nauset.simulator.model.ModelScenario.Network;
import org.nauset.simulator.model.ModelVariation.Call;
import org.nauset.simulator.model.ModelVariation.CreditUse;
import org.nauset.simulator.model.ModelVariation.LiarCredit;

/** Validators and members that abuse credit or know none, and the calls that accept ahead of credit. */
class CreditModelTest {
    private static final long PROMISED_P99_MILLIS = 3000;
    private static final Supplier<Summary> IGNORED_CREDIT = Suppliers.memoize(
            () -> runScenario(Incident.HEAVY_OVERLOAD, ModelVariation.NONE.withCreditUse(CreditUse.IGNORED)));
    private static final Supplier<Summary> SYNCHRONOUS_BURST =
            Suppliers.memoize(() -> runScenario(Incident.HEAVY_BURST, ModelVariation.NONE.withCall(Call.SUBMIT)));

    @ParameterizedTest
    @EnumSource(names = {"WITHHELD", "MINIMAL"})
    void liarsThatClaimAnOverloadCauseNoRefusal(LiarCredit credit) {
        assertLatencyWithoutRefusal(runScenario(Incident.MIXED, ModelVariation.NONE.withLiarCredit(credit)), 2000);
    }

    @Test
    void membersThatHoardCreditDoNotDelayAFailover() {
        assertLatencyWithoutRefusal(
                runScenario(Incident.FREEZE, ModelVariation.NONE.withCreditUse(CreditUse.HOARDED)), 1500);
    }

    @Test
    void failsOverAmongValidatorsThatKnowNoCredit() {
        assertLatencyWithoutRefusal(
                runScenario(Incident.MIXED, ModelVariation.NONE.withCreditUse(CreditUse.UNSUPPORTED)), 2000);
    }

    /** The case of GatewayLoadTest, without its max_in_flight_instructions. The limits are those for validators with credit. */
    @Test
    void refusesTheExcessAndFinalizesTheRestAmongValidatorsThatKnowNoCredit() {
        Summary summary =
                runScenario(Incident.HEAVY_OVERLOAD, ModelVariation.NONE.withCreditUse(CreditUse.UNSUPPORTED));

        assertThat(summary.memberP99Millis()).as("%s", summary).isLessThanOrEqualTo(PROMISED_P99_MILLIS);
        assertThat(summary.settledP99Millis()).as("%s", summary).isLessThanOrEqualTo(2 * PROMISED_P99_MILLIS);
    }

    @Test
    void membersThatIgnoreCreditGainLittle() {
        Summary summary = IGNORED_CREDIT.get();

        // 0.1% of what the members within their share submit.
        assertThat(summary.refusedCount()).as("%s", summary).isLessThanOrEqualTo(300);
        assertThat(summary.ignoringPercent()).as("%s", summary).isLessThanOrEqualTo(60);
        assertThat(summary.creditWindowP99Millis()).as("%s", summary).isLessThanOrEqualTo(PROMISED_P99_MILLIS);
        assertThat(summary.memberP99Millis()).as("%s", summary).isLessThanOrEqualTo(PROMISED_P99_MILLIS);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void membersThatIgnoreCreditKeepThePromise() {
        assertThat(IGNORED_CREDIT.get().windowP99Millis()).isLessThanOrEqualTo(PROMISED_P99_MILLIS);
    }

    /** The censors grant without limit. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void overloadKeepsThePromiseBesideCensors() {
        Summary summary = runScenario(Incident.OVERLOAD, ModelVariation.NONE.withSecondIncident(Incident.CENSOR));

        assertThat(summary.windowP99Millis()).isLessThanOrEqualTo(PROMISED_P99_MILLIS);
    }

    /** A cold validator cannot tell an overload from the backlog of its start. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void overloadKeepsThePromiseFromAColdStart() {
        Summary summary = runScenario(
                Incident.OVERLOAD, ModelVariation.NONE.withSecondIncident(Incident.COLD_START_WITH_WARM_UP));

        // The first quorum takes 3 s.
        assertThat(summary.windowP99Millis()).isLessThanOrEqualTo(2 * PROMISED_P99_MILLIS);
    }

    @Test
    void synchronousCallKeepsThePromiseInASlightOverload() {
        Summary summary = runScenario(Incident.OVERLOAD, ModelVariation.NONE.withCall(Call.SUBMIT));

        assertThat(summary.windowP99Millis()).as("%s", summary).isLessThanOrEqualTo(PROMISED_P99_MILLIS);
    }

    @Test
    void synchronousCallKeepsThePromiseAfterAJumpToThreeTimesTheCapacity() {
        Summary summary = SYNCHRONOUS_BURST.get();

        assertThat(summary.settledP99Millis()).as("%s", summary).isLessThanOrEqualTo(PROMISED_P99_MILLIS);
        assertThat(summary.refusedCount()).as("%s", summary).isZero();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void synchronousCallKeepsThePromiseDuringAJumpToThreeTimesTheCapacity() {
        assertThat(SYNCHRONOUS_BURST.get().windowP99Millis()).isLessThanOrEqualTo(PROMISED_P99_MILLIS);
    }

    @Test
    void durableGatewayKeepsThePromiseDuringAJumpToThreeTimesTheCapacity() {
        assertLatencyWithoutRefusal(
                runScenario(Incident.HEAVY_BURST, ModelVariation.NONE.withCall(Call.DURABLE_SUBMIT)),
                PROMISED_P99_MILLIS);
    }

    /** Gateways that left every validator with a shortage had a mean of 4.7 s, and refused payments with one of these seeds. */
    @Test
    void busyOrderedGatewaysDrainTheBacklogOfAPauseWithoutARefusal() {
        List<Summary> summaries = LongStream.rangeClosed(1, 8)
                .mapToObj(seed -> runBusyGateways(seed, 100))
                .toList();

        assertThat(summaries).allMatch(summary -> summary.refusedCount() == 0 && summary.unfinishedCount() == 0);
        assertThat(summaries.stream().collect(Collectors.averagingLong(Summary::settledP99Millis)))
                .isLessThan(4000);
    }

    /** They need half of the capacity. Those that share a validator drain too slowly, and it states an overload after 12 s. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void busyOrderedGatewaysDrainTheBacklogOfAPauseInSlowRounds() {
        assertThat(LongStream.rangeClosed(1, 4).mapToObj(seed -> runBusyGateways(seed, 140)))
                .allMatch(summary -> summary.refusedCount() == 0);
    }

    /** The validator refuses a part of the backlog within its credit. See journal/bugs/staging-stalls-ordered-gateway.md. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void orderedGatewayKeepsThePromiseAfterItsOwnPause() {
        assertThat(LongStream.rangeClosed(1, 4)
                        .mapToObj(seed -> new ModelScenario(
                                        Incident.GATEWAY_PAUSE, Network.ATLANTIC, 4, 1, true, true, seed)
                                .withVariation(
                                        ModelVariation.NONE.withRounds(ModelVariation.Rounds.createStaged(100, 0))))
                        .map(ModelCluster::runScenario))
                .allMatch(summary -> summary.settledP99Millis() <= PROMISED_P99_MILLIS);
    }

    private static Summary runBusyGateways(long seed, int roundMillis) {
        return ModelCluster.runScenario(
                new ModelScenario(Incident.PAUSE_WITH_BUSY_GATEWAYS, Network.ATLANTIC, 4, 1, true, true, seed)
                        .withVariation(ModelVariation.NONE
                                .withCall(Call.SUBMIT)
                                .withRounds(new ModelVariation.Rounds(0, roundMillis, 0))));
    }

    private static void assertLatencyWithoutRefusal(Summary summary, long maxWindowMillis) {
        assertThat(summary.refusedCount()).as("%s", summary).isZero();
        assertThat(summary.windowP99Millis()).as("%s", summary).isLessThanOrEqualTo(maxWindowMillis);
    }

    private static Summary runScenario(Incident incident, ModelVariation variation) {
        Summary summary = ModelCluster.runScenario(
                new ModelScenario(incident, Network.ATLANTIC, 64, 10, false, true, 1).withVariation(variation));
        assertThat(summary.unfinishedCount()).as("%s", summary).isZero();
        return summary;
    }
}
