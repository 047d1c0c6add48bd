package org.nauset.cli.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.ProgressReporter;
import org.nauset.admin.UsageException;
import org.nauset.admin.audit.ChainAudit;
import org.nauset.admin.audit.DirectorySource;
import org.nauset.admin.audit.OrderComparison;
import org.nauset.admin.audit.ValidatorSource;
import org.nauset.cli.StandardOutput;
import org.nauset.cli.client.EntryOptions;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.file.GenesisFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nauset audit}. */
@Command(name = "audit", description = "Verifies stored blocks, proves old entries and compares validators' orders.")
public final class AuditCommand {
    record ComparisonLine(long comparedCount) {}

    /** The directories of one validator, as a picocli mixin. */
    static final class DirectoryOptions {
        @Option(names = "--genesis", required = true, paramLabel = "FILE", description = "The genesis file.")
        Path genesisFile = Path.of("");

        @Parameters(
                arity = "1..*",
                paramLabel = "DIR",
                description =
                        "A data directory, an archive directory, a .toml file with `archive_url`, or several of them.")
        List<Path> directories = new ArrayList<>();

        ClusterContext readCluster() {
            return SourceOptions.createCluster(GenesisFile.read(genesisFile));
        }
    }

    @Command(
            name = "verify",
            description = "Verifies one validator's blocks offline: checkpoints, content, header chain and gaps.",
            footer = {
                "%nThe validator may be running. Each problem is one line and fails the command: `gap` for"
                        + " heights that are not stored, `invalid_block` for a damaged or uncertified block, and"
                        + " `broken_chain` for a block that does not follow its predecessor. A block needs an intact"
                        + " copy in only one directory.",
                "%nThe last line has `first_height`, `block_count`, `entry_count`, `last_height`,"
                        + " `next_position`, `last_digest`, `problem_count` and `epoch_end_heights`. An old backup is a"
                        + " valid prefix, so compare `last_height` with another validator's. Snapshots, indexes and"
                        + " unordered units are not checked."
            })
    void verifyLog(
            @Mixin DirectoryOptions options,
            @Option(
                            names = "--from-height",
                            paramLabel = "H",
                            description =
                                    "The first height to expect. Default: 1 with an archive, otherwise the first retained one.")
                    @Nullable
                    Long fromHeight) {
        ClusterContext cluster = options.readCluster();
        DirectorySource source = new DirectorySource(cluster, options.directories);
        long lastHeight = source.getLastHeight();
        long firstHeight = fromHeight == null
                ? source.getFirstExpectedHeight()
                : UsageException.checkOptionRange("from-height", fromHeight, 1, ByteReader.MAX_COUNTER);
        ProgressReporter progress = new ProgressReporter();
        try (StandardOutput output = new StandardOutput()) {
            ChainAudit audit = new ChainAudit(
                    cluster.getSigningContext().clusterId(),
                    firstHeight,
                    fromHeight == null ? source::isRemoved : _ -> false,
                    output::writeJsonLine);
            source.verifyBlocks(firstHeight).forEachOrdered(result -> {
                audit.addBlock(result);
                progress.reportProgress(() -> "Checked up to height %s of %s.".formatted(result.height(), lastHeight));
            });
            audit.expectHeightsUpTo(lastHeight);
            ChainAudit.Summary summary = audit.createSummary();
            output.writeJsonLine(summary);
            if (summary.problemCount() > 0) {
                throw new CommandException("%s: problem_count=%s".formatted(source.getName(), summary.problemCount()));
            }
            if (summary.blockCount() == 0) {
                throw new CommandException(
                        "%s: no block is stored from height=%s".formatted(source.getName(), firstHeight));
            }
        }
    }

    @Command(name = "receipt", description = "Prints the verified receipt of a stored entry, offline.")
    void printReceipt(
            @Mixin DirectoryOptions options,
            @Mixin EntryOptions entry,
            @Option(
                            names = "--payload-output",
                            paramLabel = "FILE",
                            description = "Writes the payload to this new file.")
                    @Nullable
                    Path payloadFile)
            throws IOException {
        DirectorySource source = new DirectorySource(options.readCluster(), options.directories);
        long entryPosition = entry.findEntry(position -> position, source::findPosition);
        CertifiedBlock block = source.findVerifiedBlock(entryPosition);
        int entryIndex = (int) (entryPosition - block.getHeader().firstPosition());
        if (payloadFile != null) {
            Files.write(
                    payloadFile,
                    block.entries().get(entryIndex).payload().toByteArray(),
                    StandardOpenOption.CREATE_NEW);
        }
        try (StandardOutput output = new StandardOutput()) {
            output.writeLine(ReceiptJson.formatReceipt(block.createReceipt(entryIndex)));
        }
    }

    @Command(
            name = "compare",
            description = "Compares the verified orders of running validators, directories or both.",
            footer = "%nNeeds a reader's configuration, and skips what a validator has pruned. It prints each"
                    + " source's `entry_count`, `next_position` and `error`, and then `compared_count`. It fails on"
                    + " a conflict, on an unreadable source, and if no entry was compared. A conflict proves that"
                    + " more than f validators were faulty.")
    void compareOrders(
            @Mixin SourceOptions sourceOptions,
            @Option(
                            names = "--from",
                            paramLabel = "P",
                            defaultValue = "0",
                            description = "Read running validators from this position.")
                    long fromPosition) {
        UsageException.checkOptionRange("from", fromPosition, 0, Long.MAX_VALUE);
        sourceOptions.useSources(fromPosition, (_, sources) -> compareSources(sources));
    }

    private static void compareSources(List<ValidatorSource> sources) {
        if (sources.size() < 2) {
            throw new CommandException("sourceCount=%s; expected at least 2".formatted(sources.size()));
        }
        try (OrderComparison comparison = new OrderComparison(sources);
                StandardOutput output = new StandardOutput()) {
            long comparedCount = comparison.compareOrders();
            List<OrderComparison.SourceLine> lines = comparison.listSourceLines();
            lines.forEach(output::writeJsonLine);
            output.writeJsonLine(new ComparisonLine(comparedCount));
            long failureCount =
                    lines.stream().filter(line -> line.error() != null).count();
            if (failureCount > 0) {
                throw new CommandException(
                        "%s of %s sources could not be read to their end".formatted(failureCount, lines.size()));
            }
            if (comparedCount == 0) {
                throw new CommandException("no two sources hold the same position, so nothing was compared");
            }
        }
    }
}
