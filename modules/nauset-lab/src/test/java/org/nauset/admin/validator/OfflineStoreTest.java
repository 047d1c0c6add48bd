package org.nauset.admin.validator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.simulator.disk.SimulatedDisk;
import org.nauset.storage.LogStore;
import org.nauset.storage.ManualExecutors;
import org.nauset.storage.StartReserve;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.TestLedger;

/** It is in this module because it needs the simulator's disk. */
class OfflineStoreTest {
    @Test
    void marksADataDirectoryOnAFullDisk() {
        SimulatedDisk disk = new SimulatedDisk();
        try (LogStore store = StartReserve.openStore(
                disk,
                StoreSettings.createDefaults(TestLedger.GENESIS, 0),
                new ManualExecutors().createStoreExecutors())) {
            SigningState.initializeStore(store);
        }
        disk.setCapacityBytes(disk.getUsedBytes());

        OfflineStore.updateStore(disk, TestLedger.GENESIS, 0, SigningState::markRecovering);

        disk.crash(new Random(1));
        disk.setCapacityBytes(Long.MAX_VALUE);
        OfflineStore.updateStore(
                disk,
                TestLedger.GENESIS,
                0,
                store -> assertThat(store.getSafetyRecords().get(SigningState.RECORD_KEY))
                        .isNotNull()
                        .matches(record -> !SigningState.isOriginalRecord(record), "is marked"));
    }
}
