package org.nauset.validator.runtime;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.storage.LogStore;
import org.nauset.validator.api.ServiceStatus;

/** Adds connectivity and disk usage to the core's status. They change slowly, and cost more to read than a step should pay. */
final class StatusSampler {
    static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final int validatorCount;
    private final IntPredicate isConnected;
    private final LogStore store;
    private @Nullable ServiceStatus sample;
    private long sampledNanos;

    StatusSampler(int validatorCount, IntPredicate isConnected, LogStore store) {
        this.validatorCount = validatorCount;
        this.isConnected = isConnected;
        this.store = store;
    }

    ServiceStatus createStatus(CoreStatus core, long nowNanos) {
        if (sample == null || nowNanos - sampledNanos >= SAMPLE_INTERVAL_NANOS) {
            sampledNanos = nowNanos;
            List<Integer> connectedPeers = IntStream.range(0, validatorCount)
                    .filter(isConnected)
                    .boxed()
                    .toList();
            sample = new ServiceStatus(
                    core,
                    connectedPeers,
                    store.getUsedBytes(),
                    store.getFreeDiskBytes(),
                    store.isNearlyFull(),
                    store.isFull());
        }
        return new ServiceStatus(
                core,
                sample.connectedPeers(),
                sample.storedBytes(),
                sample.freeDiskBytes(),
                sample.isDiskNearlyFull(),
                sample.isDiskFull());
    }
}
