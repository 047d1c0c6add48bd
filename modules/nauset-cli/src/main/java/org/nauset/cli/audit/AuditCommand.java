package org.nauset.cli.audit;

import java.nio.file.Path;
import java.util.List;
import org.nauset.cli.CommandException;
import org.nauset.cli.StandardOutput;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.file.GenesisFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nauset audit}. */
@Command(name = "audit", description = "Verifies stored blocks and compares validators' orders.")
public final class AuditCommand {
    record ComparisonLine(long comparedCount) {}

    @Command(
            name = "verify",
            description = "Verifies one validator's blocks offline: checkpoints, content, header chain and gaps.")
    void verifyLog(
            @Option(names = "--genesis", required = true, paramLabel = "FILE", description = "The genesis file.")
                    Path genesisFile,
            @Parameters(
                            arity = "1..*",
                            paramLabel = "DIR",
                            description = "Its data directory, archive directory or both.")
                    List<Path> directories) {
        ClusterContext cluster = SourceOptions.createCluster(GenesisFile.read(genesisFile));
        DirectorySource source = new DirectorySource(cluster, directories);
        long lastHeight = source.listHeights().max().orElse(0);
        ProgressReporter progress = new ProgressReporter();
        try (StandardOutput output = new StandardOutput()) {
            ChainAudit audit = new ChainAudit(
                    cluster.getSigningContext().clusterId(), source.getFirstExpectedHeight(), output::writeJsonLine);
            source.verifyBlocks().forEachOrdered(result -> {
                audit.addBlock(result);
                progress.reportProgress(() -> "Checked up to height %s of %s.".formatted(result.height(), lastHeight));
            });
            ChainAudit.Summary summary = audit.createSummary();
            output.writeJsonLine(summary);
            if (summary.problemCount() > 0) {
                throw new CommandException("%s: problem_count=%s".formatted(source.getName(), summary.problemCount()));
            }
        }
    }

    @Command(name = "compare", description = "Compares the verified orders of running validators, directories or both.")
    void compareOrders(
            @Mixin SourceOptions sourceOptions,
            @Option(
                            names = "--from",
                            paramLabel = "P",
                            defaultValue = "0",
                            description = "Read running validators from this position.")
                    long fromPosition) {
        MalformedException.checkRange("from", fromPosition, 0, Long.MAX_VALUE);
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
