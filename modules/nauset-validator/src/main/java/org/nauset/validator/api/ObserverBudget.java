package org.nauset.validator.api;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.validator.api.fairness.CpuBudget;

/**
 * What all observers together may cost a validator. Sent bytes are charged as CPU time, so one budget bounds both the processor
 * and the uplink, and the fair executors divide both among the members. Thread-safe.
 */
final class ObserverBudget {
    /** If sending cost no CPU time. This is under half of a 1 Gbit/s link, and three times the standard load. */
    static final long MAX_BYTES_PER_SECOND = 48L << 20;

    private static final double CORE_COUNT = 0.5;
    private static final double NANOS_PER_BYTE = CORE_COUNT * 1e9 / MAX_BYTES_PER_SECOND;

    /** One reply. A longer burst would queue in front of the validator's units. */
    private static final Duration BURST = Duration.ofNanos((long) (PeerMessage.SYNC_REPLY_BYTES * NANOS_PER_BYTE));

    @SuppressWarnings("ThreadLocalUsage") // Each budget has threads of its own.
    private final ThreadLocal<LongAdder> threadSentBytes = ThreadLocal.withInitial(LongAdder::new);

    private final LongAdder sentBytes = new LongAdder();
    private final CpuBudget cpuBudget;

    ObserverBudget(CpuBudget.Clocks clocks) {
        cpuBudget = new CpuBudget(
                CORE_COUNT,
                BURST,
                new CpuBudget.Clocks(
                        clocks.monotonicTime(),
                        () -> clocks.threadCpuTime().getAsLong()
                                + (long) (NANOS_PER_BYTE
                                        * (double) threadSentBytes.get().sum())));
    }

    CpuBudget getCpuBudget() {
        return cpuBudget;
    }

    /** Charges the task that is running on this thread. */
    void chargeBytes(int sizeBytes) {
        threadSentBytes.get().add(sizeBytes);
        sentBytes.add(sizeBytes);
    }

    long getSentBytes() {
        return sentBytes.sum();
    }
}
