package org.nauset.validator.submission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.validator.submission.ClusterModel.Flow;
import org.nauset.validator.submission.ClusterModel.Result;

/** All times are simulated. */
final class OverloadControlTest {
    @ParameterizedTest
    @ValueSource(ints = {50, 140, 215})
    void refusesNothingAtStandardLoadAfterStartOrFailover(int roundMillis) {
        ClusterModel model = new ClusterModel(128_000, 6);
        assertThat(model.runLoad(createZipfFlows(40_000, 16), roundMillis, 0, 10)
                        .refusedCounts())
                .containsOnly(0L);
        // Five validators fail, and their gateways resend 1.5 s of envelopes within a second.
        int burstRate = 40_000 + 40_000 * 5 / 16 * 3 / 2;
        assertThat(model.runLoad(createZipfFlows(burstRate, 11), roundMillis, 0, 1)
                        .refusedCounts())
                .containsOnly(0L);
        assertThat(model.runLoad(createZipfFlows(40_000, 11), roundMillis, 0, 10)
                        .refusedCounts())
                .containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 140, 215})
    void refusesNothingAtStandardLoadAfterOneSecondStall(int roundMillis) {
        ClusterModel model = new ClusterModel(128_000, 6);
        model.runLoad(createZipfFlows(40_000, 16), roundMillis, 0, 5);
        assertThat(model.runLoad(createZipfFlows(40_000, 11), roundMillis, 1_000, 10)
                        .refusedCounts())
                .containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 140, 215})
    void refusesNoChainedEnvelopeAfterAStallOrFailover(int roundMillis) {
        ClusterModel model = new ClusterModel(/* hasChains= */ true, 128_000, 6);

        assertThat(model.runLoad(createZipfFlows(40_000, 11), roundMillis, 1_000, 10)
                        .refusedCounts())
                .containsOnly(0L);
        assertThat(model.runLoad(createZipfFlows(60_000, 11), roundMillis, 0, 1).refusedCounts())
                .containsOnly(0L);
    }

    @Test
    void refusesNothingAtStandardLoadWhenDecisionsTakeOverTwoSeconds() {
        assertThat(new ClusterModel(128_000, 17)
                        .runLoad(createZipfFlows(40_000, 11), 130, 0, 20)
                        .refusedCounts())
                .containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {5_000, 20_000, 64_000})
    void plateausAtCapacityAndSparesLightMembers(int capacity) {
        // Member 0 is light and shares validator 0 with a heavy member; member 15 is light and alone at its validator.
        List<Flow> flows = new ArrayList<>(List.of(new Flow(0, 0, capacity / 80.0), new Flow(15, 15, capacity / 40.0)));
        IntStream.range(1, 15).forEach(member -> flows.add(new Flow(member, member - 1, 3.0 * capacity / 14)));
        ClusterModel model = new ClusterModel(capacity, 6);
        Result onset = model.runLoad(flows, 60, 0, 30);
        Result steady = model.runLoad(flows, 60, 0, 30);
        assertPlateau(capacity, onset, steady);
        assertThat(steady.refusedCounts().get(0)).isZero();
        assertThat(steady.refusedCounts().get(15)).isZero();

        model.runLoad(createZipfFlows(capacity / 2, 16), 60, 0, 5);
        assertThat(model.runLoad(createZipfFlows(capacity / 2, 11), 60, 1_000, 5)
                        .refusedCounts())
                .containsOnly(0L);
    }

    @Test
    void sparesLightMemberAtTheValidatorOfAHeavyOne() {
        // Member 15 offers half of an equal share, through validator 0, because its own validator is down.
        List<Flow> flows = new ArrayList<>(List.of(new Flow(15, 0, 20_000 / 32.0)));
        IntStream.range(0, 8).forEach(member -> flows.add(new Flow(member, member, 3.0 * 20_000 / 8)));
        ClusterModel model = new ClusterModel(20_000, 6);
        model.runLoad(flows, 60, 0, 20);
        Result steady = model.runLoad(flows, 60, 0, 20);
        assertThat(steady.finalizedPerSecond()).isGreaterThan(0.9 * 20_000);
        assertThat(steady.refusedCounts().get(15)).isZero();
    }

    @Test
    void refusesNothingWhenFaultsMakeRoundsLong() {
        assertThat(new ClusterModel(128_000, 6)
                        .runLoad(createZipfFlows(20_000, 11), 305, 0, 60)
                        .refusedCounts())
                .containsOnly(0L);
    }

    @Test
    void keepsTheBudgetWhenSmallerUnitsWouldNotShortenRounds() {
        ClusterModel model = new ClusterModel(128_000, 4);
        assertThat(model.runLoad(createZipfFlows(8_000, 11), 480, 0, 60).refusedCounts())
                .containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 9})
    void keepsTheEarlierRateWhileFaultsMakeRoundsAndDecisionsSlow(int decisionRoundCount) {
        ClusterModel model = new ClusterModel(128_000, decisionRoundCount);
        model.runLoad(createZipfFlows(12_000, 16), 120, 0, 30);

        Result onset = model.runLoad(createEqualFlows(12_000, 11), 450, 0, 2);
        Result steady = model.runLoad(createEqualFlows(12_000, 11), 340, 0, 60);

        assertThat(steady.refusedCounts()).containsOnly(0L);
        assertThat(onset.refusedCounts()).containsOnly(0L);
    }

    @Test
    void refusesNothingWhenEveryQuorumIsDistant() {
        assertThat(new ClusterModel(20_000, 4)
                        .runLoad(List.of(new Flow(0, 0, 100)), 1_500, 0, 120)
                        .refusedCounts())
                .containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {24_000, 60_000})
    void limitsLatencyWhenAnOverloadFollowsALoadNearTheCapacity(int offeredRate) {
        ClusterModel model = new ClusterModel(20_000, 6);
        model.runLoad(createEqualFlows(17_000, 16), 60, 0, 60);

        Result onset = model.runLoad(createEqualFlows(offeredRate, 16), 60, 0, 30);
        Result steady = model.runLoad(createEqualFlows(offeredRate, 16), 60, 0, 30);

        assertPlateau(20_000, onset, steady);
    }

    private static void assertPlateau(int capacity, Result onset, Result steady) {
        assertThat(onset.finalizedPerSecond()).isGreaterThan(0.9 * capacity);
        assertThat(onset.p99Millis()).isLessThan(8_000);
        assertThat(steady.finalizedPerSecond()).isGreaterThan(0.9 * capacity);
        assertThat(steady.p99Millis()).isLessThan(3_000);
    }

    private static List<Flow> createEqualFlows(int totalRate, int validatorCount) {
        return IntStream.range(0, validatorCount)
                .mapToObj(index -> new Flow(index, index, (double) totalRate / validatorCount))
                .toList();
    }

    /** Member m sends in proportion to 1 / (m + 1), to two validators. */
    private static List<Flow> createZipfFlows(int totalRate, int validatorCount) {
        double weightSum =
                IntStream.rangeClosed(1, 16).mapToDouble(rank -> 1.0 / rank).sum();
        return IntStream.range(0, 32)
                .mapToObj(index ->
                        new Flow(index / 2, index % validatorCount, totalRate / weightSum / (index / 2 + 1) / 2))
                .toList();
    }
}
