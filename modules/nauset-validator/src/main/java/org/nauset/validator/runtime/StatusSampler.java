package org.nauset.validator.runtime;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.protocol.genesis.Member;
import org.nauset.storage.LogStore;
import org.nauset.validator.api.ServiceStatus;

/** Adds connectivity and disk usage to the core's status. They change slowly, and cost more to read than a step should pay. */
final class StatusSampler {
    static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final IntPredicate isConnected;
    private final LogStore store;
    private @Nullable ServiceStatus sample;
    private long sampledNanos;

    StatusSampler(IntPredicate isConnected, LogStore store) {
        this.isConnected = isConnected;
        this.store = store;
    }

    ServiceStatus createStatus(CoreStatus core, EpochStatus epoch, long nowNanos) {
        if (sample == null || nowNanos - sampledNanos >= SAMPLE_INTERVAL_NANOS) {
            sampledNanos = nowNanos;
            List<Integer> connectedPeers = epoch.epoch().committee().members().stream()
                    .mapToInt(Member::memberIndex)
                    .filter(isConnected)
                    .boxed()
                    .toList();
            sample = new ServiceStatus(
                    core,
                    epoch,
                    connectedPeers,
                    store.getUsedBytes(),
                    store.getFreeDiskBytes(),
                    store.isNearlyFull(),
                    store.isFull());
        }
        return new ServiceStatus(
                core,
                epoch,
                sample.connectedPeers(),
                sample.storedBytes(),
                sample.freeDiskBytes(),
                sample.isDiskNearlyFull(),
                sample.isDiskFull());
    }
}
