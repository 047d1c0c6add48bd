package org.nauset.client.internal.routing;

/** Counts the events of the last few periods, the current one included. It needs no timer. */
public final class SlidingCounter {
    private final int[] counts;
    private final long periodMillis;
    private long periodIndex = ClusterTiming.DISTANT_PAST;
    private long sum;

    public SlidingCounter(int periodCount, long periodMillis) {
        counts = new int[periodCount];
        this.periodMillis = periodMillis;
    }

    public void addCount(int count, long nowMillis) {
        sum = getSum(nowMillis) + count;
        counts[Math.floorMod(periodIndex, counts.length)] += count;
    }

    public long getSum(long nowMillis) {
        long currentIndex = Math.floorDiv(nowMillis, periodMillis);
        periodIndex = Math.max(periodIndex, currentIndex - counts.length);
        while (periodIndex < currentIndex) {
            int index = Math.floorMod(++periodIndex, counts.length);
            sum -= counts[index];
            counts[index] = 0;
        }
        return sum;
    }
}
