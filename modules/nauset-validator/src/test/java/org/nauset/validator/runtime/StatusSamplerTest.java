package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.validator.runtime.StatusSampler.SAMPLE_INTERVAL_NANOS;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.consensus.port.BackfillStatus;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.consensus.port.ForwardingStatus;
import org.nauset.consensus.port.MaintenanceStatus;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.LogStore;
import org.nauset.storage.StoreExecutors;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.validator.api.ServiceStatus;

/** All times are simulated. */
class StatusSamplerTest {
    private static final long MIN_FREE_DISK_BYTES = 1000;
    private static final CoreStatus CORE_STATUS = new CoreStatus(
            CoreStatus.Phase.ACTIVE,
            0,
            0,
            0,
            0,
            0,
            0,
            BackfillStatus.EMPTY,
            MaintenanceStatus.STARTING,
            ForwardingStatus.EMPTY,
            0,
            List.of(),
            List.of(),
            0,
            0,
            0,
            0,
            0,
            0,
            List.of(),
            Map.of(),
            /* isOwnUnitPending= */ false);

    private static final EpochStatus EPOCH_STATUS =
            new EpochStatus(SampleChange.EPOCH, EpochStatus.Role.VOTING, ChangeState.INITIAL, false, false);

    private final Queue<Runnable> storeTasks = new ArrayDeque<>();
    private long freeDiskBytes = 5000;

    @Test
    void measuresTheFreeDiskSpaceOncePerIntervalWithoutAnyWrite(@TempDir Path directory) {
        try (LogStore store = openStore(directory)) {
            StatusSampler sampler = new StatusSampler(_ -> true, store);
            long nowNanos = 0;
            sampler.createStatus(CORE_STATUS, EPOCH_STATUS, nowNanos);

            for (long expectedBytes : new long[] {4000, MIN_FREE_DISK_BYTES - 1, MIN_FREE_DISK_BYTES}) {
                freeDiskBytes = expectedBytes;
                store.runMaintenance(nowNanos / 1_000_000);
                while (!storeTasks.isEmpty()) {
                    storeTasks.remove().run();
                }
                nowNanos += SAMPLE_INTERVAL_NANOS;
                assertThat(sampler.createStatus(CORE_STATUS, EPOCH_STATUS, nowNanos - 1)
                                .freeDiskBytes())
                        .isNotEqualTo(expectedBytes);

                ServiceStatus status = sampler.createStatus(CORE_STATUS, EPOCH_STATUS, nowNanos);
                assertThat(status.freeDiskBytes()).isEqualTo(expectedBytes);
                assertThat(status.isDiskNearlyFull()).isEqualTo(expectedBytes < MIN_FREE_DISK_BYTES);
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"VOTING", "OBSERVING"})
    void readinessErrorNamesAnUnwritableKeyDirectory(EpochStatus.Role role, @TempDir Path directory) {
        EpochStatus epoch = new EpochStatus(SampleChange.EPOCH, role, ChangeState.INITIAL, false, true);
        try (LogStore store = openStore(directory)) {
            ServiceStatus status = new StatusSampler(_ -> true, store).createStatus(CORE_STATUS, epoch, 0);

            assertThat(status.findReadinessError()).asString().contains("epoch_key_directory is writable");
        }
    }

    private LogStore openStore(Path directory) {
        Disk disk = new ForwardingDisk(new LocalDisk(directory)) {
            @Override
            public long getFreeBytes() {
                return freeDiskBytes;
            }
        };
        Genesis genesis = DealtCluster.dealLocalCluster(4, 1, new Random(1)).genesis();
        return LogStore.open(
                disk,
                StoreSettings.createDefaults(genesis, 0).withMinFreeDiskBytes(MIN_FREE_DISK_BYTES),
                StoreExecutors.shareExecutor(storeTasks::add, Assertions::fail));
    }
}
