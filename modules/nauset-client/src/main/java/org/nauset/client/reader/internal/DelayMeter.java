package org.nauset.client.reader.internal;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Measures how late a reader's sources are. The lag of a position is the time since the reader learned that it is
 * certified. The delay is the lower of the next position's lag, and the time lost against a catch-up at {@link #MIN_SPEED}. Both come from checkpoints, so no validator can alter them.
 */
final class DelayMeter {
    /** The block time that a reader with a backlog must receive per unit of time. */
    static final double MIN_SPEED = 1.25;

    /** A longer interval between two updates is a stall of this process, not of a source. */
    private static final long MAX_STEP_MILLIS = 200;
    /** Three minutes of blocks. Further proofs are merged into the newest, which overstates their lag. */
    private static final int MAX_PROOF_COUNT = 4096;

    private final NavigableMap<Long, Long> proofMillisByEndPosition = new TreeMap<>();
    private long certifiedPosition;
    private long delayMillis;
    private long updateMillis;

    void recordProof(long endPosition, long nowMillis) {
        if (endPosition > certifiedPosition) {
            certifiedPosition = endPosition;
            long proofMillis = proofMillisByEndPosition.size() < MAX_PROOF_COUNT
                    ? nowMillis
                    : proofMillisByEndPosition.pollLastEntry().getValue();
            proofMillisByEndPosition.put(endPosition, proofMillis);
        }
    }

    void recordProgress(long blockTimeMillis) {
        delayMillis = Math.max(0, delayMillis - (long) ((double) blockTimeMillis / MIN_SPEED));
    }

    /** @param isPaused true while the application, not a source, limits the reader */
    void updateDelay(BlockBuffer buffer, boolean isPaused, long nowMillis) {
        proofMillisByEndPosition.headMap(buffer.getConsumedPosition(), true).clear();
        long addedMillis = isPaused ? 0 : Math.min(MAX_STEP_MILLIS, nowMillis - updateMillis);
        delayMillis = Math.min(delayMillis + addedMillis, computeLagMillis(buffer.getReceivedPosition(), nowMillis));
        updateMillis = nowMillis;
    }

    void resetDelay() {
        delayMillis = 0;
    }

    long computeLagMillis(long position, long nowMillis) {
        Map.Entry<Long, Long> proof = proofMillisByEndPosition.higherEntry(position);
        return proof == null ? 0 : nowMillis - proof.getValue();
    }

    long getDelayMillis() {
        return delayMillis;
    }

    long getCertifiedPosition() {
        return certifiedPosition;
    }
}
