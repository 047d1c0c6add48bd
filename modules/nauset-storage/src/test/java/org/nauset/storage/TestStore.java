package org.nauset.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.port.ValidatorStore.LoggedUnit;
import org.nauset.storage.disk.Disk;

/** A store with manual executors, small segments and no block cache, which a test restarts on the same disk. */
public final class TestStore implements AutoCloseable {
    public static final StoreSettings SETTINGS = StoreSettings.createDefaults(TestLedger.GENESIS, 0)
            .withSegmentBytes(16 << 10)
            .withBlockCacheBytes(0);

    public final TestLedger ledger = new TestLedger(1);

    private final Disk disk;
    private final StoreSettings settings;
    private ManualExecutors executors = new ManualExecutors();
    private LogStore store;

    public TestStore(Disk disk, StoreSettings settings) {
        this.disk = disk;
        this.settings = settings;
        openStore();
    }

    /** Opens the disk without closing the previous store, as after a crash. */
    public void openStore() {
        executors = new ManualExecutors();
        store = LogStore.open(disk, settings, executors.createStoreExecutors());
    }

    public void restartStore() {
        close();
        openStore();
    }

    public LogStore getStore() {
        return store;
    }

    public BlockArchive getArchive() {
        return store.getArchive();
    }

    public ManualExecutors getExecutors() {
        return executors;
    }

    /** Logs rounds as the core does, with a sync after each and a snapshot at every 50th height. */
    public void runRounds(long firstHeight, long lastHeight) {
        for (long height = firstHeight; height <= lastHeight; height++) {
            ledger.appendRounds(store, height, height);
            store.putSafetyRecord("signing", TestLedger.encodeLong(height));
            if (height % 50 == 0) {
                store.saveSnapshot(ledger.getRound(height).snapshot());
            }
            store.setFloor(height + 1 - TestLedger.GENESIS.parameters().gcDepth(), height);
            syncStore();
        }
    }

    public void syncStore() {
        store.requestSync(() -> {});
        executors.runAllTasks();
    }

    public List<LoggedUnit> replayUnits(long lowestRound) {
        List<LoggedUnit> units = new ArrayList<>();
        store.replayUnits(lowestRound, units::add);
        return units;
    }

    public void assertStored(long firstHeight, long lastHeight) {
        LongStream.rangeClosed(firstHeight, lastHeight).forEach(height -> ledger.assertStored(getArchive(), height));
    }

    @Override
    public void close() {
        store.close();
    }
}
