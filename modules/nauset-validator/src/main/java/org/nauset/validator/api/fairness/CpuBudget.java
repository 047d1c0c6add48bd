package org.nauset.validator.api.fairness;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.nauset.protocol.rate.TokenBucket;

/** A rate of CPU time that several {@link FairExecutor}s share. Thread-safe. */
public final class CpuBudget {
    /** Both are in nanoseconds. A thread's CPU time, unlike elapsed time, excludes preemption and collection pauses. */
    public record Clocks(LongSupplier monotonicTime, LongSupplier threadCpuTime) {
        public static Clocks createSystemClocks() {
            return new Clocks(System::nanoTime, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
        }
    }

    private final double coreCount;
    private final Clocks clocks;
    private final TokenBucket bucket;
    private final AtomicInteger executorCount = new AtomicInteger();
    private final Map<Integer, LongAdder> usedNanosByMember = new ConcurrentHashMap<>();

    /** @param burst the CPU time that is available at once after an idle period */
    public CpuBudget(double coreCount, Duration burst, Clocks clocks) {
        this.coreCount = coreCount;
        this.clocks = clocks;
        bucket = new TokenBucket((long) (coreCount * 1e9), burst.toNanos(), getMonotonicNanos());
    }

    public long getUsedNanos(int memberIndex) {
        return getUsage(memberIndex).sum();
    }

    long getMonotonicNanos() {
        return clocks.monotonicTime().getAsLong();
    }

    long getThreadCpuNanos() {
        return clocks.threadCpuTime().getAsLong();
    }

    void registerExecutor() {
        executorCount.incrementAndGet();
    }

    void recordUsage(Account account, long costNanos) {
        getUsage(account.memberIndex()).add(costNanos);
    }

    /**
     * Returns how long an executor must pause after using costNanos. The pause ends with the common debt, or earlier when
     * the executor is back at an equal part of the rate, so another one's long tasks cannot starve it.
     */
    long consumeTime(long costNanos) {
        long periodNanos = (long) ((double) costNanos * executorCount.get() / coreCount);
        return Math.clamp(periodNanos - costNanos, 0, bucket.consumeTokens(costNanos, getMonotonicNanos()));
    }

    private LongAdder getUsage(int memberIndex) {
        return usedNanosByMember.computeIfAbsent(memberIndex, _ -> new LongAdder());
    }
}
