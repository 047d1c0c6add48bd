package org.nauset.cli.validator;

import java.io.IOException;
import java.nio.file.Path;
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
import org.nauset.storage.StoreSettings;
import org.nauset.storage.history.ArchiveImport;
import org.nauset.validator.config.ObjectStorages;
import org.nauset.validator.config.ValidatorConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code nauset validator import-archive}. */
@Command(
        name = "import-archive",
        description = "Verifies the blocks of a copy, and adds those that the archive lacks.",
        footer = "%nThe validator may be running. The command prints `added_block_count` and"
                + " `rejected_block_count`, and fails unless the latter is 0. A log's last blocks are imported"
                + " only once the archive has reached the end of their file.")
final class ImportArchiveCommand implements Callable<Integer> {
    record ResultLine(long addedBlockCount, long rejectedBlockCount) {}

    /** Each task holds one block. */
    private static final int PARALLELISM = Math.min(8, Runtime.getRuntime().availableProcessors());

    @Mixin
    ConfigOption configOption = new ConfigOption();

    @Parameters(arity = "1..*", paramLabel = "DIR", description = "A copy of an archive, or of some of its files.")
    List<Path> directories = new ArrayList<>();

    private long addedBlockCount;
    private LongRanges rejectedHeights = LongRanges.EMPTY;

    @Override
    public Integer call() throws IOException {
        ValidatorConfig config = ValidatorConfig.read(configOption.getFile());
        StoreSettings settings = ValidatorCommand.createArchiveSettings(config, configOption.getFile());
        ReceiptVerifier verifier = new ReceiptVerifier(config.genesis());
        ArchiveImport archiveImport = new ArchiveImport(
                settings,
                ObjectStorages.openReader(config.genesis(), directories),
                checkpoint -> verifier.verifyCheckpointAsync(checkpoint, Runnable::run)
                        .join());
        ProgressReporter progress = new ProgressReporter();
        archiveImport
                .readFileNumbers()
                .streamValues()
                .boxed()
                .gather(Gatherers.mapConcurrent(PARALLELISM, number -> importFile(archiveImport, number)))
                .forEachOrdered(result -> {
                    addedBlockCount += result.addedBlockCount();
                    rejectedHeights = rejectedHeights.unite(result.rejectedHeights());
                    progress.reportProgress(() -> "Added %s blocks.".formatted(addedBlockCount));
                });
        StandardOutput.printLine(new ResultLine(addedBlockCount, rejectedHeights.countValues()));
        if (!rejectedHeights.isEmpty()) {
            throw new CommandException("the copy's blocks at heights=" + rejectedHeights + " are damaged or invalid");
        }
        LongRanges omittedHeights = archiveImport.readOmittedHeights();
        if (!omittedHeights.isEmpty()) {
            throw new CommandException("the copy's blocks at heights=" + omittedHeights
                    + " are not imported, because the archive has not reached the end of their file."
                    + " Keep the copy, and repeat the command when it has");
        }
        return 0;
    }

    private static ArchiveImport.FileResult importFile(ArchiveImport archiveImport, long number) {
        try {
            return archiveImport.importFile(number);
        } catch (IOException exception) {
            throw new CommandException("cannot import file number=" + number + ": " + exception, exception);
        }
    }
}
