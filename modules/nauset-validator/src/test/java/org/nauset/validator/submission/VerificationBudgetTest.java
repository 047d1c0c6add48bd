package org.nauset.validator.submission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.genesis.DealtCluster;

/** All durations are simulated. At 100 microseconds per signature, an iteration has room for 2,000. */
final class VerificationBudgetTest {
    private static final int MEMBER_COUNT = 4;
    private static final long SIGNATURE_NANOS = 100_000;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final VerificationBudget budget = new VerificationBudget(
            new SubmissionQueue(
                    DealtCluster.dealLocalCluster(MEMBER_COUNT, 1, new Random(1))
                            .genesis(),
                    0,
                    new ManualClock(),
                    () -> {},
                    _ -> {}),
            tasks::add);

    @Test
    void admitsLightMemberAfterHeavyOnesHaveUsedTheIteration() {
        for (int iteration = 0; iteration < 10; iteration++) {
            verifySignatures(1, 10_000);
            verifySignatures(2, 10_000);
            assertThat(verifySignatures(3, 200)).isEqualTo(200);
            tasks.remove().run();
        }
        assertThat(verifySignatures(1, 10_000)).isBetween(850, 950);
        assertThat(verifySignatures(2, 10_000)).isBetween(850, 950);
    }

    @Test
    void refusesNothingAfterACollectionPause() {
        budget.recordVerification(1, 1_000_000_000);
        assertThat(verifySignatures(1, 1_500)).isEqualTo(1_500);
    }

    @Test
    void refusesEnvelopesWithinCreditOnlyInAFarLongerIteration() {
        verifySignatures(1, 10_000);
        assertThat(budget.hasRoom(1, false)).isFalse();
        assertThat(budget.hasRoom(1, true)).isTrue();

        for (int count = 0; count < 15_000; count++) {
            budget.recordVerification(1, SIGNATURE_NANOS);
        }

        assertThat(budget.hasRoom(1, true)).isFalse();
    }

    /** Stops at the first refusal, and returns how many were checked. */
    private int verifySignatures(int memberIndex, int maxCount) {
        int count = 0;
        for (; count < maxCount && budget.hasRoom(memberIndex, false); count++) {
            budget.recordVerification(memberIndex, SIGNATURE_NANOS);
        }
        return count;
    }
}
