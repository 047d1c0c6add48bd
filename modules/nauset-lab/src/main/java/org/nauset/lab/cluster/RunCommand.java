package org.nauset.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.cli.aot.AotCacheWriter;
import org.nauset.lab.check.MergeCommand;
import org.nauset.lab.process.Directories;
import org.nauset.lab.process.SharedJvm;
import org.nauset.lab.recording.RecordOptions;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A whole run on one machine. */
@Command(
        name = "run",
        description = "Runs a scenario on real validator processes, checks the history and prints the summary.")
@SuppressWarnings("NullAway.Init") // Set by picocli.
public final class RunCommand implements Callable<Integer> {
    /** Everything that a run leaves in the output directory besides its scenario. */
    private static final List<String> OUTPUT_NAMES =
            List.of("validators", "load", "links", "results", "summary.json", "time-series.csv");

    @Parameters(paramLabel = "SCENARIO")
    private Path scenarioFile;

    @Option(
            names = "--output-dir",
            required = true,
            paramLabel = "D",
            description = "Receives results and logs, and replaces those of an earlier run.")
    private Path outputDirectory;

    @Option(
            names = "--data-dir",
            paramLabel = "X",
            description = "Holds the validators' files until the run ends. Default: the output directory.")
    private @Nullable Path dataDirectory;

    @Option(names = "--base-port", paramLabel = "P", description = "The first of 3n + 1 ports. Default: free ports.")
    private @Nullable Integer basePort;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An option for each validator's JVM.")
    private List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--jvm-count",
            paramLabel = "N",
            description = "Runs the validators in N shared JVMs, for profiling. Default: one JVM for each.")
    private int sharedJvmCount;

    @Mixin
    private RecordOptions recordOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario scenario = ScenarioFile.read(scenarioFile);
        if (sharedJvmCount < 0) {
            throw new CommandException("--jvm-count=%s must not be negative".formatted(sharedJvmCount));
        }
        if (sharedJvmCount > 0) {
            SharedJvm.checkScenario(scenario);
        }
        Path runScenarioFile = outputDirectory.toAbsolutePath().resolve("effective-scenario.json");
        removeEarlierRun(Files.exists(runScenarioFile));
        Files.createDirectories(outputDirectory);
        ScenarioFile.write(runScenarioFile, scenario);
        AotCacheWriter.createIfPossible();
        Path workDirectory = Files.createTempDirectory(
                Files.createDirectories(dataDirectory == null ? outputDirectory : dataDirectory), "cluster-");
        try (LocalRun run =
                new LocalRun(scenario, runScenarioFile, outputDirectory, workDirectory, recordOptions.getStride())) {
            Runtime.getRuntime().addShutdownHook(new Thread(run::close));
            run.startCluster(basePort, jvmOptions, sharedJvmCount);
            run.runLoad();
            run.collectResults();
        }
        return MergeCommand.mergeResults(scenario, outputDirectory);
    }

    private void removeEarlierRun(boolean hasEarlierRun) throws IOException {
        for (String name : OUTPUT_NAMES) {
            Path path = outputDirectory.resolve(name);
            if (hasEarlierRun) {
                Directories.deleteTree(path);
            } else if (Files.isDirectory(path)) {
                throw new CommandException(path + " exists and is not from an earlier run; use another --output-dir");
            }
        }
    }
}
