package org.nauset.cli.validator;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.nauset.admin.CommandException;
import org.nauset.admin.ProgressReporter;
import org.nauset.cli.ConfigOption;
import org.nauset.cli.StandardOutput;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.LogReader;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.history.ArchiveImport;
import org.nauset.validator.config.ObjectStorages;
import org.nauset.validator.config.StorageConfig;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.monitoring.HealthProbe;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code nauset validator import-archive}. */
@Command(
        name = "import-archive",
        description = "Verifies the blocks of a copy, and adds those that the archive lacks.",
        footer =
                "%nThe process may be running, and the command then waits until it serves the blocks. The command prints `added_block_count` and"
                        + " `rejected_block_count`, and fails unless the latter is 0. A log's last blocks are imported"
                        + " only once the archive has reached the end of their file.")
public class ImportArchiveCommand implements Callable<Integer> {
    /** The parts of a configuration that an import needs. */
    public record Target(
            Genesis genesis, StorageConfig storage, StoreSettings settings, NetworkAddress metricsAddress) {}

    record ResultLine(long addedBlockCount, long rejectedBlockCount) {}

    /** Each task holds one block. */
    private static final int PARALLELISM = Math.min(8, Runtime.getRuntime().availableProcessors());

    /** Three of the intervals at which a process looks for added files. */
    private static final Duration INDEX_TIMEOUT = Duration.ofSeconds(30);

    /** Enough to upload and read back one file of the standard load on the slowest supported link. */
    private static final Duration FREE_SPACE_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    @Mixin
    ConfigOption configOption = new ConfigOption();

    @Parameters(arity = "1..*", paramLabel = "DIR", description = "A copy of an archive, or of some of its files.")
    List<Path> directories = new ArrayList<>();

    private long addedBlockCount;
    private LongRanges rejectedHeights = LongRanges.EMPTY;

    @Override
    public Integer call() throws IOException {
        Target config = readTarget(configOption.getFile());
        ValidatorCommand.checkArchive(config.storage(), configOption.getFile());
        ReceiptVerifier verifier = new ReceiptVerifier(config.genesis());
        LogReader source = ObjectStorages.openReader(config.genesis(), directories);
        ArchiveImport archiveImport = new ArchiveImport(
                config.settings(),
                source,
                checkpoint -> verifier.verifyCheckpointAsync(checkpoint, Runnable::run)
                        .join());
        ProgressReporter progress = new ProgressReporter();
        archiveImport
                .readFileNumbers()
                .streamValues()
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        PARALLELISM, number -> importFile(archiveImport, number, config.metricsAddress())))
                .forEachOrdered(result -> {
                    addedBlockCount += result.addedBlockCount();
                    rejectedHeights = rejectedHeights.unite(result.rejectedHeights());
                    progress.reportProgress(() -> "Added %s blocks.".formatted(addedBlockCount));
                });
        waitUntilIndexed(archiveImport, config.metricsAddress());
        StandardOutput.printLine(new ResultLine(addedBlockCount, rejectedHeights.countValues()));
        if (!rejectedHeights.isEmpty()) {
            throw new CommandException("the copy's blocks at heights=" + rejectedHeights + " are damaged or invalid");
        }
        LongRanges missingHeights = source.readMissingReleasedHeights();
        if (!missingHeights.isEmpty()) {
            throw new CommandException("the copy's bucket lacks the blocks at heights=" + missingHeights
                    + ", which have left its archive_directory");
        }
        LongRanges omittedHeights = archiveImport.readOmittedHeights();
        if (!omittedHeights.isEmpty()) {
            throw new CommandException("the copy's blocks at heights=" + omittedHeights
                    + " are not imported, because the archive has not reached the end of their file."
                    + " Keep the copy, and repeat the command when it has");
        }
        return 0;
    }

    protected Target readTarget(Path configFile) {
        ValidatorConfig config = ValidatorConfig.read(configFile);
        return new Target(
                config.genesis(),
                config.storage(),
                config.storage().createSettings(config.genesis(), config.validatorIndex()),
                config.network().metricsListenAddress());
    }

    /** A stopped process finds the files at its start. */
    private static void waitUntilIndexed(ArchiveImport archiveImport, NetworkAddress metricsAddress) {
        int previousCount = Integer.MAX_VALUE;
        long deadlineNanos = 0;
        for (int count;
                (count = archiveImport.countUnindexedFiles()) > 0
                        && HealthProbe.requestHealth(metricsAddress, "/livez") != null;
                previousCount = count) {
            if (count < previousCount) {
                deadlineNanos = System.nanoTime() + INDEX_TIMEOUT.toNanos();
            } else if (System.nanoTime() - deadlineNanos >= 0) {
                System.err.println("The process at metrics_listen_address=" + metricsAddress
                        + " does not serve file_count=" + count + " of the imported files yet; see its log.");
                return;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    /** Only a running process moves files to the object store. */
    private static void waitForFreeSpace(ArchiveImport archiveImport, NetworkAddress metricsAddress)
            throws IOException {
        long deadlineNanos = System.nanoTime() + FREE_SPACE_TIMEOUT.toNanos();
        while (!archiveImport.hasFreeSpace()) {
            if (System.nanoTime() - deadlineNanos >= 0 || HealthProbe.requestHealth(metricsAddress, "/livez") == null) {
                throw new CommandException(
                        "the archive's volume has less than min_free_disk_bytes free. Let the running"
                                + " process move its files to archive_url, or enlarge the volume, and repeat the command");
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    private static ArchiveImport.FileResult importFile(
            ArchiveImport archiveImport, long number, NetworkAddress metricsAddress) {
        try {
            waitForFreeSpace(archiveImport, metricsAddress);
            return archiveImport.importFile(number);
        } catch (IOException exception) {
            throw new CommandException("cannot import file number=" + number + ": " + exception, exception);
        }
    }
}
