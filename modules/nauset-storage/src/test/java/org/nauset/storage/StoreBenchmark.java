package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.FileListing;

/** Measures the store on the local disk. The arguments are an empty directory, the round count and segmentBytes. */
final class StoreBenchmark {
    /** About 2,000 entries of 300 bytes per round from 9,000 gateways: one round of the standard load. */
    private final TestLedger ledger = new TestLedger(1, 9000, 1100, 300);

    private final StoreSettings settings;
    private final Path directory;
    private final int roundCount;
    private final long entryCount;

    private StoreBenchmark(Path directory, int roundCount, long segmentBytes) {
        settings = StoreSettings.createDefaults(TestLedger.GENESIS, 0)
                .withSegmentBytes(segmentBytes)
                .withScrub(StoreSettings.DEFAULT_SCRUB_BYTES_PER_SECOND, Integer.MAX_VALUE);
        this.directory = directory;
        this.roundCount = roundCount;
        entryCount = ledger.getBlock(roundCount).getHeader().getEndPosition();
    }

    public static void main(String[] arguments) throws Exception {
        StoreBenchmark benchmark =
                new StoreBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]));
        benchmark.measureAppends();
        benchmark.measureReads();
    }

    private void measureAppends() throws InterruptedException, IOException {
        try (ThreadedStore threaded = new ThreadedStore(directory, settings)) {
            long appendNanos = 0;
            long[] syncNanos = new long[roundCount];
            long startNanos = System.nanoTime();
            for (int height = 1; height <= roundCount; height++) {
                long roundStartNanos = System.nanoTime();
                ledger.appendRounds(threaded.getStore(), height, height);
                long appendEndNanos = System.nanoTime();
                threaded.syncStore();
                appendNanos += appendEndNanos - roundStartNanos;
                syncNanos[height - 1] = System.nanoTime() - appendEndNanos;
            }
            printResult("durable_entries_per_second", entryCount * 1e9 / (System.nanoTime() - startNanos));
            printResult("append_ns_per_entry", (double) appendNanos / entryCount);
            Arrays.sort(syncNanos);
            printResult("sync_p50_ms", syncNanos[roundCount / 2] / 1e6);
            printResult("sync_p99_ms", syncNanos[roundCount * 99 / 100] / 1e6);
            printResult("log_bytes", (double) threaded.getStore().getUsedBytes());
        }
    }

    private void measureReads() throws IOException {
        long startNanos = System.nanoTime();
        try (ThreadedStore threaded = new ThreadedStore(directory, settings)) {
            printResult("open_ms", (System.nanoTime() - startNanos) / 1e6);
            BlockArchive archive = threaded.getStore().getArchive();
            startNanos = System.nanoTime();
            for (long height = 1; height <= roundCount; height++) {
                assertThat(archive.readBlock(height).tree().getRoot())
                        .isEqualTo(ledger.getBlock(height).getHeader().entryRoot());
            }
            printResult("read_entries_per_second", entryCount * 1e9 / (System.nanoTime() - startNanos));
            measureLookups(archive);
        }
        long indexBytes = 0;
        for (long number : FileListing.listRoot(new LocalDisk(directory)).getNumbers(FileKind.INDEX)) {
            indexBytes += Files.size(directory.resolve(FileKind.INDEX.formatName(number)));
        }
        printResult("index_bytes_per_entry", (double) indexBytes / entryCount);
        measureIndexing();
    }

    private void measureLookups(BlockArchive archive) {
        Random random = new Random(1);
        int lookupCount = 0;
        long startNanos = System.nanoTime();
        while (lookupCount < 5000) {
            List<Entry> entries =
                    ledger.getBlock(1L + random.nextInt(roundCount)).entries();
            if (!entries.isEmpty()) {
                Entry entry = entries.get(random.nextInt(entries.size()));
                assertThat(archive.findPositionBySequence(entry.clientId(), entry.sequence()))
                        .isEqualTo(entry.position());
                lookupCount++;
            }
        }
        printResult("lookup_us", (System.nanoTime() - startNanos) / 1e3 / lookupCount);
    }

    /** Times the index executor (postings, cache, index files and segment creation), the archiver and the scrub. */
    private void measureIndexing() {
        StoreSettings archiving = settings.withRetention(
                        StoreSettings.UNLIMITED_RETENTION, new LocalDisk(directory.resolve("archive")))
                .withScrub(settings.scrubBytesPerSecond(), 100L * roundCount);
        LogStore.initializeArchive(archiving);
        try (TestStore fixture = new TestStore(new LocalDisk(directory.resolve("indexing")), archiving)) {
            ManualExecutors executors = fixture.getExecutors();
            long indexNanos = 0;
            long archiveNanos = 0;
            for (long height = 1; height <= roundCount; height++) {
                ledger.appendRounds(fixture.getStore(), height, height);
                List.of(executors.writeTasks, executors.syncTasks, executors.callbacks)
                        .forEach(ManualExecutors::runQueue);
                // A validator hashes a block shortly before it stores it, which leaves the entries in the CPU cache.
                CertifiedBlock.verifyEntries(
                        ledger.getBlock(height).getHeader(),
                        ledger.getBlock(height).entries());
                indexNanos += measureCpuNanos(() -> ManualExecutors.runQueue(executors.indexTasks));
                fixture.startMaintenance();
                archiveNanos += measureCpuNanos(() -> ManualExecutors.runQueue(executors.archiveTasks));
                ManualExecutors.runQueue(executors.historyTasks);
            }
            printResult("index_cpu_ns_per_entry", (double) indexNanos / entryCount);
            printResult("archive_cpu_ns_per_entry", (double) archiveNanos / entryCount);
            printResult("scrub_cpu_ms_per_second", measureCpuNanos(() -> fixture.advanceTime(10_000)) / 1e7);
        }
    }

    private static long measureCpuNanos(Runnable work) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }

    static void printResult(String name, double value) {
        System.out.printf(Locale.ROOT, "%s=%.2f%n", name, value);
    }
}
