package org.nauset.consensus.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** One of 43 validators on 300 Mbit/s. A full unit takes 180 ms on its uplink. */
class UplinkBudgetTest {
    private static final int PEER_COUNT = 42;
    private static final int FULL_BYTES = 160_000;

    private final UplinkBudget budget = new UplinkBudget(new PeerReports(64, 21, 37_500_000), FULL_BYTES, 0);
    private long nowMillis;

    @Test
    void slowRoundsDoNotPermitAFullUnit() {
        assertThat(runRounds(10, 500, 40_000, FULL_BYTES)).isGreaterThan(FULL_BYTES / 2.0);
    }

    @Test
    void dividesOneLargeUnitAmongSmallOnes() {
        assertThat(runRounds(40, 60, 12_000, 12_000)).isLessThanOrEqualTo(0);
        assertThat(runRounds(1, 60, 12_000, 80_000)).isGreaterThan(40_000);
    }

    @Test
    void nearlyFullUnitsEndForwardingAndAllowances() {
        assertThat(runRounds(10, 500, 100_000, FULL_BYTES)).isLessThanOrEqualTo(0);
        assertThat(budget.computeSpareRate()).isNegative();
    }

    /** Returns the last unit's excess. */
    private double runRounds(int roundCount, long intervalMillis, int meanBytes, int ownBytes) {
        double excessBytes = 0;
        for (int round = 0; round < roundCount; round++) {
            nowMillis += intervalMillis;
            budget.startUnit(PEER_COUNT, (PEER_COUNT + 1L) * meanBytes, nowMillis);
            excessBytes = budget.recordOfferedBytes(ownBytes, intervalMillis, nowMillis);
        }
        return excessBytes;
    }
}
