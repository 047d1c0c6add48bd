package org.nauset.consensus.acknowledgement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.DealtCluster;

/** Each of seven creators has a unit of 10 kB. A slow round then makes the payloads twenty times larger. */
class SizeBudgetTest {
    private static final long ROUND = 10;
    private static final int LARGE_BYTES = 200_000;

    private final Committee committee =
            DealtCluster.dealLocalCluster(7, 1, new Random(1)).genesis().createCommittee();
    private final SizeBudget budget = new SizeBudget(committee, SizeScale.createForBytes(committee));

    @BeforeEach
    void recordSmallUnits() {
        IntStream.range(0, 7).forEach(creator -> budget.recordUnit(creator, 10_000, /* isSuspected= */ false, ROUND));
    }

    @Test
    void recentPipelinedPayloadsRaiseTheMedian() {
        IntStream.range(0, 5).forEach(creator -> budget.recordPipelinedPayload(creator, LARGE_BYTES, ROUND));

        assertThat(budget.isOrdinary(LARGE_BYTES, ROUND + 1)).isTrue();
        assertThat(budget.isOrdinary(LARGE_BYTES, ROUND + 2)).isFalse();
    }

    @Test
    void faultyCreatorsPayloadsDoNotRaiseTheMedian() {
        IntStream.range(0, 2).forEach(creator -> budget.recordPipelinedPayload(creator, LARGE_BYTES, ROUND));

        assertThat(budget.isOrdinary(LARGE_BYTES, ROUND)).isFalse();
    }
}
