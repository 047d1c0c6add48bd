package org.nauset.validator.api.fairness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.nauset.validator.api.fairness.SharedResourceTest.createAccount;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** One simulated thread, on which only tasks use CPU time. */
final class FairExecutorTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private record Slice(long dueNanos, Runnable action) {}

    private final PriorityQueue<Slice> slices = new PriorityQueue<>(Comparator.comparingLong(Slice::dueNanos));
    private long nowNanos;
    private long otherWorkNanos;
    private long maxSliceNanos;
    private final CpuBudget budget =
            new CpuBudget(0.5, Duration.ofSeconds(1), new CpuBudget.Clocks(() -> nowNanos, () -> nowNanos));
    private final FairExecutor executor = createExecutor();

    @Test
    void usesTheBurstAtOnceAndThenTheRateInShortSlices() {
        AtomicLong usedMillis = startEndlessTask(executor, createAccount(0, 0), 1);

        runUntil(2_000);
        assertThat(usedMillis.get()).isCloseTo(2_000L, withinPercentage(1));
        runUntil(12_000);
        assertThat(usedMillis.get()).isCloseTo(7_000L, withinPercentage(1));
        assertThat(maxSliceNanos).isEqualTo(MILLISECOND_NANOS);
    }

    @Test
    void dividesTimeEquallyAmongMembersAndThenAmongKeys() {
        for (int keyIndex = 0; keyIndex < 100; keyIndex++) {
            startEndlessTask(executor, createAccount(0, keyIndex), 10);
        }
        AtomicLong shortTaskMillis = startEndlessTask(executor, createAccount(1, 0), 1);
        AtomicLong longTaskMillis = startEndlessTask(executor, createAccount(1, 1), 20);

        runUntil(14_000);

        assertThat(budget.getUsedNanos(0) / MILLISECOND_NANOS).isCloseTo(4_000L, withinPercentage(2));
        assertThat(shortTaskMillis.get()).isCloseTo(2_000L, withinPercentage(2));
        assertThat(longTaskMillis.get()).isCloseTo(2_000L, withinPercentage(2));
    }

    @Test
    void leavesEachExecutorItsPartBesideOneWithLongTasks() {
        AtomicLong shortTaskMillis = startEndlessTask(executor, createAccount(0, 0), 1);
        AtomicLong longTaskMillis = startEndlessTask(createExecutor(), createAccount(1, 0), 50);

        runUntil(100_000);

        assertThat(shortTaskMillis.get()).isGreaterThan(15_000);
        assertThat(shortTaskMillis.get() + longTaskMillis.get()).isLessThan(51_100);
    }

    @Test
    void keepsAFifthOfASaturatedEventLoop() {
        otherWorkNanos = 200 * MILLISECOND_NANOS;
        AtomicLong usedMillis = startEndlessTask(executor, createAccount(0, 0), 1);

        runUntil(10_000);

        assertThat(usedMillis.get()).isCloseTo(2_000L, withinPercentage(5));
    }

    @Test
    void runsATaskOnceForSeveralRequestsAndNotAfterItsCancellation() {
        AtomicLong runCount = new AtomicLong();
        Runnable task = runCount::incrementAndGet;
        executor.submitTask(createAccount(0, 0), task);
        executor.submitTask(createAccount(0, 0), task);
        executor.submitTask(createAccount(0, 1), task);
        executor.cancelTask(createAccount(0, 1), task);

        runUntil(1_000);

        assertThat(runCount).hasValue(1);
    }

    private FairExecutor createExecutor() {
        return new FairExecutor((slice, delayNanos) -> slices.add(new Slice(nowNanos + delayNanos, slice)), budget, 0);
    }

    /** Returns the milliseconds that the task has used. */
    private AtomicLong startEndlessTask(FairExecutor target, Account account, long costMillis) {
        AtomicLong usedMillis = new AtomicLong();
        target.submitTask(account, new Runnable() {
            @Override
            public void run() {
                nowNanos += costMillis * MILLISECOND_NANOS;
                usedMillis.addAndGet(costMillis);
                target.submitTask(account, this);
            }
        });
        return usedMillis;
    }

    private void runUntil(long endMillis) {
        while (!slices.isEmpty() && nowNanos < endMillis * MILLISECOND_NANOS) {
            Slice slice = slices.remove();
            nowNanos = Math.max(nowNanos + otherWorkNanos, slice.dueNanos());
            long startNanos = nowNanos;
            slice.action().run();
            maxSliceNanos = Math.max(maxSliceNanos, nowNanos - startNanos);
        }
    }
}
