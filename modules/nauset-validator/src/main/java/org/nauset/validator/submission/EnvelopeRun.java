package org.nauset.validator.submission;

/** One gateway's envelopes that leave the queue together, so that a unit merges them under one signature. */
final class EnvelopeRun {
    /** An eighth of a default unit at 64 validators, or about 45 envelopes of 300 bytes. */
    static final int MAX_COST = 20 << 10;

    /** That of the first envelope. The member pays for the others with its later runs. */
    final double virtualFinishTime;

    final long startMillis;
    /** False while it waits for the merge delay. */
    boolean isReleased;

    private int cost;

    EnvelopeRun(double virtualFinishTime, long startMillis, boolean isReleased) {
        this.isReleased = isReleased;
        this.virtualFinishTime = virtualFinishTime;
        this.startMillis = startMillis;
    }

    void addCost(int envelopeCost) {
        cost += envelopeCost;
    }

    boolean isFull() {
        return cost >= MAX_COST;
    }
}
