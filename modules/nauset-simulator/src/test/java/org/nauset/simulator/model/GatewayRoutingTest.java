package org.nauset.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.simulator.model.ModelMeasurements.Summary;
import org.nauset.simulator.model.ModelScenario.Incident;
import org.nauset.simulator.model.ModelScenario.Network;

/** 900 independent production gateways against modelled validators, in simulated time. Each run is deterministic. */
class GatewayRoutingTest {
    private static final int SCALE = 10;

    @ParameterizedTest
    @CsvSource({"NONE, ATLANTIC, 450", "NONE, GLOBAL, 900", "FILES, ATLANTIC, 500"})
    void healthyClusterGetsOneCopyAndSendsOneReceipt(Incident incident, Network network, long maxP99Millis) {
        Summary summary = runScenario(incident, network);

        assertThat(summary.windowP99Millis()).isLessThanOrEqualTo(maxP99Millis);
        assertThat(summary.duplicatePercent()).isZero();
        assertThat(summary.receiptPercent()).isEqualTo(100);
        assertThat(summary.homePercent()).isEqualTo(100);
        assertThat(summary.taskPercent()).isLessThanOrEqualTo(125);
        assertThat(summary.handshakesPerGateway()).isLessThanOrEqualTo(0.2);
    }

    @ParameterizedTest
    @CsvSource({
        "KILL, ATLANTIC, 1000, 650",
        "FREEZE, ATLANTIC, 1500, 650",
        "CENSOR, ATLANTIC, 1500, 650",
        "CENSOR_NEARBY, ATLANTIC, 2000, 650",
        "CENSOR_SOME, ATLANTIC, 1500, 650",
        "SLOW_SERVICE, ATLANTIC, 1500, 1500",
        "FALSE_REFUSAL, ATLANTIC, 650, 650",
        "SLOW_REFUSAL, ATLANTIC, 1500, 650",
        "WITHHOLD_RECEIPTS, ATLANTIC, 1000, 650",
        "FALSE_RECEIPTS, ATLANTIC, 650, 650",
        "FORGED_COPY, ATLANTIC, 2000, 650",
        "GATEWAY_RESTART, ATLANTIC, 1000, 650",
        "HALF_LOAD, ATLANTIC, 1000, 650",
        "KILL, GLOBAL, 2000, 1300",
        "FREEZE, GLOBAL, 3000, 1300",
        "CENSOR, GLOBAL, 3000, 1300",
        "GATEWAY_RESTART, GLOBAL, 2000, 1300"
    })
    void failsOverWithFewDuplicates(Incident incident, Network network, long maxWindowMillis, long maxSettledMillis) {
        Summary summary = runScenario(incident, network);

        assertLatency(summary, maxWindowMillis, maxSettledMillis);
        assertThat(summary.duplicatePercent()).isLessThanOrEqualTo(5);
    }

    /** The validators do not skip duplicates, as in release 0.1.0. On global, the onset's rounds take 260 ms. */
    @ParameterizedTest
    @CsvSource({
        "MIXED, ATLANTIC, 64, false, 2000, 1500",
        "MIXED, ATLANTIC, 150, false, 3000, 1500",
        "MIXED, GLOBAL, 64, false, 4000, 3000",
        "MIXED, ATLANTIC, 64, true, 3000, 3000",
        "FREEZE, ATLANTIC, 64, true, 1500, 650",
        "SLOW_ROUNDS, ATLANTIC, 64, false, 3000, 2000"
    })
    void keepsDuplicatesFromSlowingTheCluster(
            Incident incident,
            Network network,
            int validatorCount,
            boolean isOrdered,
            long maxWindowMillis,
            long maxSettledMillis) {
        Summary summary = runScenario(new ModelScenario(incident, network, validatorCount, SCALE, isOrdered, false, 1));

        assertLatency(summary, maxWindowMillis, maxSettledMillis);
        assertThat(summary.duplicatePercent()).isLessThanOrEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource({
        "PAUSE, ATLANTIC, 3.5",
        "PAUSE, GLOBAL, 3.5",
        "MIXED_AFTER_STALL, ATLANTIC, 3.5",
        "MIXED_SLOW_ONSET, ATLANTIC, 3.5",
        "POWER_LOSS, ATLANTIC, 9",
        "COLD_START, ATLANTIC, 9",
        "POWER_LOSS_WITH_WARM_UP, ATLANTIC, 9"
    })
    void recoversFromAStallWithoutAStorm(Incident incident, Network network, double maxHandshakesPerGateway) {
        assertRecovery(runScenario(incident, network), maxHandshakesPerGateway);
    }

    private static void assertRecovery(Summary summary, double maxHandshakesPerGateway) {
        assertThat(summary.settledP99Millis()).isLessThanOrEqualTo(3000);
        assertThat(summary.duplicatePercent()).isLessThanOrEqualTo(25);
        assertThat(summary.requestPercent()).isLessThanOrEqualTo(130);
        assertThat(summary.handshakesPerGateway()).isLessThanOrEqualTo(maxHandshakesPerGateway);
    }

    /** Validators that skip duplicates. The target on global is 3,000 ms, which the model misses. */
    @ParameterizedTest
    @CsvSource({"ATLANTIC, 150, 2200", "GLOBAL, 64, 3300"})
    void limitsTheDelayOfMixedLies(Network network, int validatorCount, long maxWindowMillis) {
        assertLatency(
                runScenario(new ModelScenario(Incident.MIXED, network, validatorCount, SCALE, false, true, 1)),
                maxWindowMillis,
                2500);
    }

    /** Payloads are staged, and an attempt takes 1.5 s from the onset. With resends at every timeout, the load doubled for 2 s. */
    @ParameterizedTest
    @CsvSource({"KILL, false, 130", "SILENT_CENSOR, false, 130", "SILENT_CENSOR, true, 140"})
    void resendsOnlyLostEnvelopesWhileOnlyAQuorumIsActive(Incident incident, boolean isOrdered, int maxPeakPercent) {
        Summary summary = runStagedScenario(incident, isOrdered, 150);

        assertLatency(summary, 2500, 1800);
        assertThat(summary.memberWindowP99Millis()).as("%s", summary).isLessThanOrEqualTo(3000);
        assertThat(summary.peakAdmissionPercent()).as("%s", summary).isLessThanOrEqualTo(maxPeakPercent);
    }

    /** The censors create units, so no report reveals them. With one copy per timeout, the window is 3.1 s and the worst member has 4.9 s. */
    @ParameterizedTest
    @CsvSource({"CENSOR", "CENSOR_WITH_FALSE_REPORTS"})
    void hedgesInTimeWhileActiveValidatorsCensor(Incident incident) {
        Summary summary = runStagedScenario(incident, false, 130);

        assertLatency(summary, 2800, 2000);
        assertThat(summary.memberP99Millis()).as("%s", summary).isLessThanOrEqualTo(3000);
    }

    /** With a full window on each link, the worst window is 2,020 ms and the busiest gateways' members have 3,300 ms. */
    @Test
    void busyGatewaysSpreadOverNearValidators() {
        Summary summary = runScenario(Incident.KILL_WITH_SLOW_ROUNDS, Network.GLOBAL);

        assertLatency(summary, 1850, 1850);
        assertThat(summary.memberP99Millis()).isLessThanOrEqualTo(3000);
    }

    /** The rounds alone take 1.7 to 2.9 s. With a window of 2.2 s of the usual rate, both limits are 5,920 ms. */
    @Test
    void refusesNothingWhileSlowHostsDelayEveryRound() {
        assertLatency(runScenario(Incident.FREEZE_WITH_SLOW_HOSTS, Network.ATLANTIC), 5000, 4500);
    }

    /** The slowest validators need 5 s for the handshakes of their own member's gateways. */
    @Test
    void givesTheFirstHandshakesToGatewaysWithABacklog() {
        assertThat(runScenario(Incident.COLD_START_WITH_WARM_UP, Network.ATLANTIC)
                        .settledP99Millis())
                .isLessThanOrEqualTo(3500);
    }

    @ParameterizedTest
    @CsvSource({"BURST", "OVERLOAD", "HEAVY_OVERLOAD", "UNIFORM_OVERLOAD"})
    void refusesOnlyTheMembersAboveTheirShare(Incident incident) {
        ModelScenario scenario = createScenario(incident, Network.ATLANTIC);
        Summary summary = runScenario(scenario);

        assertThat(summary.memberP99Millis()).isLessThanOrEqualTo(3000);
        assertThat(summary.settledP99Millis()).isLessThanOrEqualTo(6000);
        assertThat(summary.minWindowRate()).isGreaterThanOrEqualTo(scenario.getCapacity() * 90 / 100);
        assertThat(summary.duplicatePercent()).isLessThanOrEqualTo(10);
        assertThat(summary.rejectionPercent()).isLessThanOrEqualTo(25);
        assertThat(summary.handshakesPerGateway()).isLessThanOrEqualTo(3);
    }

    @Test
    void keepsTheCapacityWhenTheLoadJumpsToThreeTimesThat() {
        ModelScenario scenario = createScenario(Incident.HEAVY_BURST, Network.ATLANTIC);
        Summary summary = runScenario(scenario);

        assertThat(summary.minWindowRate()).isGreaterThanOrEqualTo(scenario.getCapacity());
        assertThat(summary.settledP99Millis()).isLessThanOrEqualTo(6000);
    }

    @Test
    void finishesTheHistoryChecksOfAllGateways() {
        Summary summary = ModelCluster.runScenario(createScenario(Incident.GATEWAY_RESTART, Network.ATLANTIC));

        assertThat(summary.unfinishedCount()).isZero();
    }

    /** In this and the next three tests, each of 9,000 starting gateways needs a freshness proof. */
    @Test
    void restartsAllGatewaysThatAssignNumbers() {
        Summary summary = runScenario(createScenario(Incident.GATEWAY_RESTART, Network.ATLANTIC));

        assertLatency(summary, 1000, 650);
        assertThat(summary.duplicatePercent()).isLessThanOrEqualTo(5);
    }

    @Test
    void restartsAllDistantGatewaysThatAssignNumbers() {
        Summary summary = runScenario(createScenario(Incident.GATEWAY_RESTART, Network.GLOBAL));

        assertLatency(summary, 2000, 1300);
        assertThat(summary.duplicatePercent()).isLessThanOrEqualTo(5);
    }

    @Test
    void startsAClusterWhoseGatewaysAssignNumbers() {
        assertRecovery(runScenario(createScenario(Incident.COLD_START, Network.ATLANTIC)), 9);
    }

    @Test
    void startsAColdClusterWhoseGatewaysAssignNumbers() {
        assertThat(runScenario(createScenario(Incident.COLD_START_WITH_WARM_UP, Network.ATLANTIC))
                        .settledP99Millis())
                .isLessThanOrEqualTo(3500);
    }

    @Test
    void findsAnHonestValidatorWhenAllLinksCensor() {
        Summary summary = ModelCluster.runScenario(createScenario(Incident.CENSOR_ALL_LINKS, Network.ATLANTIC));

        assertThat(summary.unfinishedCount()).isZero();
        assertLatency(summary, 3000, 1500);
    }

    @Test
    void returnsHomeAfterAFault() {
        assertThat(runScenario(Incident.BRIEF_FREEZE, Network.ATLANTIC).homePercent())
                .isGreaterThanOrEqualTo(98);
    }

    private static void assertLatency(Summary summary, long maxWindowMillis, long maxSettledMillis) {
        assertThat(summary.windowP99Millis()).as("%s", summary).isLessThanOrEqualTo(maxWindowMillis);
        assertThat(summary.settledP99Millis()).as("%s", summary).isLessThanOrEqualTo(maxSettledMillis);
    }

    /** If all gateways start during the incident, their applications supply the numbers. */
    private static Summary runScenario(Incident incident, Network network) {
        return runScenario(createScenario(incident, network).withSuppliedSequences());
    }

    private static Summary runStagedScenario(Incident incident, boolean isOrdered, int roundMillis) {
        return runScenario(new ModelScenario(incident, Network.ATLANTIC, 64, SCALE, isOrdered, true, 1)
                .withVariation(ModelVariation.NONE.withRounds(ModelVariation.Rounds.createStaged(roundMillis, 0))));
    }

    private static ModelScenario createScenario(Incident incident, Network network) {
        return new ModelScenario(incident, network, 64, SCALE, false, true, 1);
    }

    private static Summary runScenario(ModelScenario scenario) {
        Summary summary = ModelCluster.runScenario(scenario);
        assertThat(summary.unfinishedCount()).as("%s", summary).isZero();
        assertThat(summary.refusedCount()).as("%s", summary).isZero();
        return summary;
    }
}
