package org.nauset.consensus.context;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.port.Clock;

class ServingBudgetTest implements Clock {
    private static final int PEER_RATE = 100;
    private static final int TOTAL_RATE = 400;
    private static final int REPLY_BYTES = 1000;
    private static final int DURATION_MILLIS = 10_000;

    private long nowMillis;
    private final ServingBudget budget = new ServingBudget(64, this, PEER_RATE, TOTAL_RATE);

    @Override
    public long getMonotonicMillis() {
        return nowMillis;
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    @Test
    void singlePeerGetsThePeerRate() {
        assertThat(serveGreedyPeers(1)).containsExactly(PEER_RATE * DURATION_MILLIS);
    }

    @Test
    void greedyPeersShareTheTotalRateEqually() {
        long[] servedBytes = serveGreedyPeers(20);

        assertThat(servedBytes).containsOnly(servedBytes[0]);
        assertThat(Arrays.stream(servedBytes).sum()).isEqualTo(TOTAL_RATE * DURATION_MILLIS);
    }

    @Test
    void greedyPeersDoNotDelayAnotherPeer() {
        serveGreedyPeers(20);

        assertThat(budget.getDebtBytes(63)).isZero();
    }

    private long[] serveGreedyPeers(int peerCount) {
        long[] servedBytes = new long[peerCount];
        for (; nowMillis < DURATION_MILLIS; nowMillis++) {
            for (int peer = 0; peer < peerCount; peer++) {
                if (budget.getDebtBytes(peer) == 0) {
                    budget.addDebt(peer, REPLY_BYTES);
                    servedBytes[peer] += REPLY_BYTES;
                }
            }
        }
        return servedBytes;
    }
}
