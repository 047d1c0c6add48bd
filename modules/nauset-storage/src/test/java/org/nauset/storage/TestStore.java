package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.port.HistoryGaps;
import org.nauset.consensus.port.ValidatorStore.LoggedUnit;
import org.nauset.storage.disk.Disk;

/** A store with manual executors, small files and no block cache, which a test restarts on the same disk. */
public final class TestStore implements AutoCloseable {
    public static final StoreSettings SETTINGS = StoreSettings.createDefaults(TestLedger.GENESIS, 0)
            .withSegmentBytes(16 << 10)
            .withFileBlockCount(10)
            .withBlockCacheBytes(0);

    public final TestLedger ledger;

    private final Disk disk;
    private final StoreSettings settings;
    private ManualExecutors executors = new ManualExecutors();
    private LogStore store;
    private long nowMillis;

    public TestStore(Disk disk, StoreSettings settings) {
        this(disk, settings, new TestLedger(1));
    }

    TestStore(Disk disk, StoreSettings settings, TestLedger ledger) {
        this.ledger = ledger;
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

    /** Logs rounds as the core does, 100 ms apart, with a sync after each and a snapshot at every 50th height. */
    public void runRounds(long firstHeight, long lastHeight) {
        for (long height = firstHeight; height <= lastHeight; height++) {
            ledger.appendRounds(store, height, height);
            store.putSafetyRecord("signing", TestLedger.encodeLong(height));
            if (height % 50 == 0) {
                store.saveSnapshot(ledger.getRound(height).snapshot());
            }
            store.setFloor(height + 1 - TestLedger.GENESIS.parameters().gcDepth(), height);
            syncStore();
            advanceTime(100);
        }
    }

    /** Skips to height, as a catch-up does. */
    public void installSnapshot(long height) {
        store.saveSnapshot(ledger.getRound(height).snapshot());
        advanceTime(100);
    }

    /** Starts the maintenance that is due 100 ms later, without running its tasks. */
    public void startMaintenance() {
        nowMillis += 100;
        store.runMaintenance(nowMillis);
    }

    public void advanceTime(long millis) {
        for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
            startMaintenance();
            executors.runAllTasks();
        }
    }

    /** Supplies one block per 100 ms in the order that the store asks for, until it asks for none. Returns their heights. */
    public LongRanges backfillGaps() {
        LongRanges suppliedHeights = LongRanges.EMPTY;
        for (HistoryGaps gaps = store.getHistoryGaps();
                !gaps.missingHeights().isEmpty();
                gaps = store.getHistoryGaps()) {
            long height =
                    Math.max(gaps.archiveHeights().getFirst(), gaps.logHeights().getLast());
            assertThat(height > 0 && !suppliedHeights.contains(height))
                    .as("%s after suppliedHeights=%s", gaps, suppliedHeights)
                    .isTrue();
            suppliedHeights = suppliedHeights.unite(LongRanges.of(height));
            store.storeBackfilledBlock(ledger.getBlock(height));
            advanceTime(100);
        }
        return suppliedHeights;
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
