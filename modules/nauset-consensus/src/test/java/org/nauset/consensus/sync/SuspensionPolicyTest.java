package org.nauset.consensus.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rates are in blocks per second. */
class SuspensionPolicyTest {
    private static final int POLL_MILLIS = 50;
    private static final int CLUSTER_RATE = 20;

    private final SuspensionPolicy policy = new SuspensionPolicy();
    private long nowMillis;
    private double ownHeight;
    private double clusterHeight;
    private boolean hasMissedUnits;

    @Test
    void lagThatShrinksOrClosesWithinASecondCausesNoSuspension() {
        clusterHeight = 100;
        assertThat(runUntilChange(10_000, 25, CLUSTER_RATE)).isEqualTo(10_000);

        ownHeight = clusterHeight - 15;
        assertThat(runUntilChange(10_000, CLUSTER_RATE, CLUSTER_RATE)).isEqualTo(10_000);
    }

    @Test
    void validatorThatHasMissedUnitsGetsTenSecondsForItsCatchUp() {
        clusterHeight = 100;
        hasMissedUnits = true;

        assertThat(runUntilChange(20_000, 0, CLUSTER_RATE)).isBetween(10_000, 10_100);
    }

    @Test
    void suspensionEndsSoonAfterTheClusterSlows() {
        runUntilChange(5000, 5, CLUSTER_RATE);

        assertThat(runUntilChange(5000, 6, 4)).isLessThanOrEqualTo(600);
    }

    @Test
    void suspensionEndsIfDownloadsAreSlowerThanTheUnitsWere() {
        runUntilChange(5000, 10, CLUSTER_RATE);

        assertThat(runUntilChange(5000, 5, CLUSTER_RATE)).isBetween(3000, 3100);
        assertThat(runUntilChange(5000, 10, CLUSTER_RATE)).isGreaterThanOrEqualTo(1000);
    }

    @Test
    void retriesBecomeRarerAndAddLittleLag() {
        runUntilChange(5000, 2, CLUSTER_RATE);
        List<Integer> suspensionSeconds = new ArrayList<>();

        for (int count = 0; count < 5; count++) {
            suspensionSeconds.add(runUntilChange(100_000, 1000, CLUSTER_RATE) / 1000);
            runUntilChange(5000, 2, CLUSTER_RATE);
            assertThat(clusterHeight - ownHeight).isLessThan(18);
        }

        assertThat(suspensionSeconds).containsExactly(0, 2, 8, 32, 32);
    }

    @Test
    void fasterWorkersEndTheBackoffOnce() {
        policy.recordTask(200);
        runUntilChange(5000, 2, CLUSTER_RATE);
        runUntilChange(5000, 1000, CLUSTER_RATE);
        runUntilChange(5000, 2, CLUSTER_RATE);

        List.of(5, 5, 5).forEach(policy::recordTask);

        assertThat(runUntilChange(10_000, 1000, CLUSTER_RATE)).isLessThan(200);
        runUntilChange(5000, 2, CLUSTER_RATE);
        assertThat(runUntilChange(10_000, 1000, CLUSTER_RATE)).isEqualTo(8000);
    }

    /** Returns the time until the suspension has begun or ended, or maxMillis. */
    private int runUntilChange(int maxMillis, int ownRate, int clusterRate) {
        boolean wasSuspended = policy.isSuspended();
        int elapsedMillis = 0;
        for (; elapsedMillis < maxMillis && policy.isSuspended() == wasSuspended; elapsedMillis += POLL_MILLIS) {
            nowMillis += POLL_MILLIS;
            clusterHeight += clusterRate * POLL_MILLIS / 1000.0;
            ownHeight = Math.min(clusterHeight, ownHeight + ownRate * POLL_MILLIS / 1000.0);
            policy.recordHeights(
                    nowMillis, (long) ownHeight, (long) clusterHeight, hasMissedUnits, /* maySuspend= */ true);
        }
        return elapsedMillis;
    }
}
