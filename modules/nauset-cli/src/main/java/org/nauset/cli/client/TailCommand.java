package org.nauset.cli.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.nauset.cli.ConfigOption;
import org.nauset.cli.StandardOutput;
import org.nauset.cli.ValidatorSelection;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.EntryKind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset tail}. */
@Command(name = "tail", description = "Prints verified entries as JSON lines, and waits for future positions.")
public final class TailCommand implements Runnable {
    /** How often a wait that is caused by a failure is reported. */
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

    private static final Duration PRINT_CHECK_DELAY = Duration.ofMillis(200);

    @Mixin
    ConfigOption configOption;

    @Option(names = "--from", required = true, paramLabel = "P", description = "The first position.")
    long fromPosition;

    @Option(names = "--count", paramLabel = "K", description = "Exit after this many entries.")
    long entryCount = Long.MAX_VALUE;

    @Option(names = "--validator", paramLabel = "I", description = "Read from this validator only.")
    @Nullable
    Integer validatorIndex;

    @SuppressWarnings("ArrayRecordComponent") // A line is only written.
    record EntryLine(
            long position,
            EntryKind kind,
            int member,
            Bytes gateway,
            long sequence,
            long ordinal,
            long height,
            long timestamp,
            byte[] payloadBase64) {

        static EntryLine fromEntry(Entry entry, BlockHeader header) {
            return new EntryLine(
                    entry.position(),
                    entry.kind(),
                    entry.memberIndex(),
                    entry.clientId().toBytes(),
                    entry.sequence(),
                    entry.ordinal(),
                    header.height(),
                    header.timestampMillis(),
                    entry.payload().toByteArray());
        }
    }

    @Override
    public void run() {
        MalformedException.checkRange("count", entryCount, 0, Long.MAX_VALUE);
        ClientConfig config = ClientConfig.read(configOption.getFile());
        try (ClientContext context = ClientContext.open(config);
                EntryReader reader =
                        openReader(context, config.readCredentials(context.getGenesis(), CallerRole.READER));
                StandardOutput output = new StandardOutput();
                ExecutorService printer = Executors.newSingleThreadExecutor()) {
            // One block is printed while the next is verified; both take about equally long.
            CompletableFuture<Void> printResult = CompletableFuture.completedFuture(null);
            long remainingCount = entryCount;
            while (remainingCount > 0) {
                EntryBlock block = waitForBlock(reader, printResult);
                int printedCount =
                        (int) Math.min(remainingCount, block.entries().size());
                printResult.join();
                printResult = CompletableFuture.runAsync(() -> printEntries(output, block, printedCount), printer);
                remainingCount -= printedCount;
            }
            printResult.join();
        }
    }

    private static void printEntries(StandardOutput output, EntryBlock block, int printedCount) {
        for (Entry entry : block.entries().subList(0, printedCount)) {
            output.writeJsonLine(EntryLine.fromEntry(entry, block.checkpoint().header()));
        }
        output.flush();
    }

    private EntryReader openReader(ClientContext context, Credentials credentials) {
        if (validatorIndex == null) {
            return EntryReader.open(context, credentials, fromPosition);
        }
        ValidatorSelection.selectValidators(context, credentials, List.of(validatorIndex));
        return EntryReader.openPinned(context, credentials, fromPosition, validatorIndex);
    }

    private static EntryBlock waitForBlock(EntryReader reader, CompletableFuture<Void> printResult) {
        // A failure to print ends the command even if no further block arrives.
        EntryBlock nextBlock = reader.readBlock(PRINT_CHECK_DELAY);
        if (nextBlock != null) {
            return nextBlock;
        }
        printResult.join();
        ClientException reportedError = null;
        while (true) {
            EntryBlock block = reader.readBlock(REPORT_INTERVAL);
            if (block != null) {
                return block;
            }
            ClientException error = reader.getLastError();
            if (error != null && !error.equals(reportedError)) {
                System.err.printf("Waiting for position=%d: %s%n", reader.getNextPosition(), error.getMessage());
                reportedError = error;
            }
        }
    }
}
