package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.consensus.port.BlockArchive;

class ConcurrentAccessTest {
    private static final int ROUND_COUNT = 1500;

    @TempDir
    Path directory;

    @Test
    void readersSeeEveryRetainedBlockWhileSegmentsRollAndDisappear() throws Exception {
        TestLedger ledger = new TestLedger(1);
        ledger.getRound(ROUND_COUNT);
        AtomicLong appendedHeight = new AtomicLong();
        try (ThreadedStore threaded = new ThreadedStore(
                        directory,
                        TestStore.SETTINGS.withBlockCacheBytes(20_000).withRetention(1, null));
                ExecutorService readers = Executors.newFixedThreadPool(2)) {
            LogStore store = threaded.getStore();
            List<Future<?>> results = new ArrayList<>();
            for (int seed = 0; seed < 2; seed++) {
                Random random = new Random(seed);
                results.add(readers.submit(() -> readUntilDone(ledger, store.getArchive(), appendedHeight, random)));
            }
            try {
                for (long height = 1; height <= ROUND_COUNT; height++) {
                    ledger.appendRounds(store, height, height);
                    appendedHeight.set(height);
                    if (height % 10 == 0) {
                        store.saveSnapshot(ledger.getRound(height).snapshot());
                        store.setFloor(height - 20, height);
                        threaded.syncStore();
                    }
                }
            } finally {
                appendedHeight.set(-1);
            }
            for (Future<?> result : results) {
                result.get(60, TimeUnit.SECONDS);
            }
            assertThat(store.getArchive().getFirstRetainedHeight()).isGreaterThan(1);
        }
    }

    private static void readUntilDone(
            TestLedger ledger, BlockArchive archive, AtomicLong appendedHeight, Random random) {
        for (long lastHeight = 0; lastHeight >= 0; lastHeight = appendedHeight.get()) {
            long height = random.nextBoolean()
                    ? lastHeight
                    : Math.min(lastHeight, archive.getFirstRetainedHeight() + random.nextInt(8));
            try {
                if (height > 0) {
                    ledger.assertStored(archive, height);
                }
            } catch (AssertionError error) {
                if (height >= archive.getFirstRetainedHeight()) {
                    throw error;
                }
            }
        }
    }
}
