package org.nauset.consensus.context;

import java.util.Arrays;
import org.nauset.consensus.port.Clock;

/**
 * Limits what answering peers' requests may cost. Each answer is a debt of its peer, in bytes. The indebted peers share
 * one repayment rate equally, so f peers that request without pause cost no more than that rate, and a peer that requests
 * little stays free of debt.
 */
public final class ServingBudget {
    private final Clock clock;
    private final long peerBytesPerMillisecond;
    private final long totalBytesPerMillisecond;
    private final long[] debtBytes;
    private long repaidMillis;

    public ServingBudget(int validatorCount, Clock clock, long peerBytesPerMillisecond, long totalBytesPerMillisecond) {
        this.clock = clock;
        this.peerBytesPerMillisecond = peerBytesPerMillisecond;
        this.totalBytesPerMillisecond = totalBytesPerMillisecond;
        debtBytes = new long[validatorCount];
        repaidMillis = clock.getMonotonicMillis();
    }

    public long getDebtBytes(int peer) {
        repayDebts();
        return debtBytes[peer];
    }

    public void addDebt(int peer, long costBytes) {
        repayDebts();
        debtBytes[peer] += costBytes;
    }

    private void repayDebts() {
        long elapsedMillis = clock.getMonotonicMillis() - repaidMillis;
        if (elapsedMillis > 0) {
            repaidMillis += elapsedMillis;
            long debtorCount = Arrays.stream(debtBytes).filter(debt -> debt > 0).count();
            long repaidBytes = elapsedMillis
                    * Math.min(peerBytesPerMillisecond, totalBytesPerMillisecond / Math.max(1, debtorCount));
            Arrays.setAll(debtBytes, peer -> Math.max(0, debtBytes[peer] - repaidBytes));
        }
    }
}
