package org.nauset.storage;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.BlockInboxes;

/**
 * Times a late reader's lookups. The arguments are an empty directory, the round count, the envelopes per unit at most, and the
 * member count.
 */
final class InboxBenchmark {
    private InboxBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
        Path directory = Path.of(arguments[0]);
        int roundCount = Integer.parseInt(arguments[1]);
        TestLedger ledger = new TestLedger(1, 9000, Integer.parseInt(arguments[2]), 488)
                .withInboxes(Integer.parseInt(arguments[3]));
        StoreSettings settings = StoreSettings.createDefaults(TestLedger.GENESIS, 0)
                .withBlockCacheBytes(0)
                .withScrub(StoreSettings.DEFAULT_SCRUB_BYTES_PER_SECOND, Integer.MAX_VALUE);
        try (ThreadedStore threaded = new ThreadedStore(directory, settings)) {
            for (long height = 1; height <= roundCount; height++) {
                ledger.appendRounds(threaded.getStore(), height, height);
                threaded.syncStore();
            }
        }
        try (ThreadedStore threaded = new ThreadedStore(directory, settings)) {
            BlockArchive archive = threaded.getStore().getArchive();
            BlockInboxes inboxes = ledger.getBlock(roundCount).inboxes();
            long entryCount = ledger.getBlock(roundCount).getHeader().getEndPosition();
            for (int memberIndex = 0; memberIndex < 12; memberIndex++) {
                long startNanos = System.nanoTime();
                long ordinal = 0;
                while (ordinal < inboxes.getEndOrdinal(memberIndex)) {
                    ordinal = archive.readInboxSlice(memberIndex, ordinal).getEndOrdinal();
                }
                if (memberIndex >= 9) {
                    StoreBenchmark.printResult(
                            "inbox_us_per_own_entry", (System.nanoTime() - startNanos) / 1e3 / ordinal);
                }
            }
            for (int run = 0; run < 3; run++) {
                long startNanos = System.nanoTime();
                LongStream.rangeClosed(1, roundCount).forEach(archive::readBlock);
                StoreBenchmark.printResult(
                        "whole_blocks_us_per_own_entry",
                        (System.nanoTime() - startNanos) / 1e3 / inboxes.getEndOrdinal(0));
            }
            StoreBenchmark.printResult("entries_per_own_entry", (double) entryCount / inboxes.getEndOrdinal(0));
        }
    }
}
