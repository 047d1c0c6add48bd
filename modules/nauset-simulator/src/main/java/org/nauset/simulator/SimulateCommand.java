package org.nauset.simulator;

import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Genesis;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs seeded simulations, a timed simulation or a long run. */
@Command(
        name = "simulate",
        description = "Simulates whole clusters of the production consensus and storage code.",
        sortOptions = false)
public final class SimulateCommand implements Callable<Integer> {
    private static final int DEFAULT_TIMED_VALIDATOR_COUNT = 64;
    private static final int DEFAULT_LONG_RUN_VALIDATOR_COUNT = 4;

    @Spec
    private @Nullable CommandSpec spec;

    @Option(names = "--first-seed", description = "Default: ${DEFAULT-VALUE}.")
    private long firstSeed = 1;

    @Option(names = "--count", description = "How many consecutive seeds to run (default: ${DEFAULT-VALUE}).")
    private long seedCount = 1;

    @Option(
            names = "--validators",
            description = "The cluster size. Default: each seed draws 4 to 16; 64 if timed; 4 in a long run.")
    private int validatorCount;

    @Option(names = "--threads", description = "Default: one per core.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", description = "Stop after this many failed seeds (default: ${DEFAULT-VALUE}).")
    private int maxFailureCount = 20;

    @Option(names = "--no-faults", description = "Inject no faults and no lying validators.")
    private boolean isFaultFree;

    @Option(names = "--trace", description = "Print every event; seeds then run on one thread.")
    private boolean isTraced;

    @ArgGroup(exclusive = false, heading = "Timed mode:%n")
    private @Nullable TimedRun timedRun;

    @ArgGroup(exclusive = false, heading = "Long run:%n")
    private @Nullable LongRun longRun;

    @Override
    public Integer call() {
        // Faults make validators log warnings, which would bury the results. This is read when the first logger starts.
        System.setProperty("nauset.log.default", "OFF");
        CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
        try {
            MalformedException.checkRange("--count", seedCount, 1, Integer.MAX_VALUE);
            MalformedException.checkRange("--threads", threadCount, 1, 4096);
            MalformedException.checkRange("--max-failures", maxFailureCount, 1, Integer.MAX_VALUE);
            if (validatorCount != 0) {
                MalformedException.checkRange("--validators", validatorCount, 4, Genesis.MAX_VALIDATOR_COUNT);
            }
            return runMode(commandLine.getOut(), commandLine.getErr()) ? 0 : 1;
        } catch (MalformedException | IllegalArgumentException exception) {
            throw new ParameterException(commandLine, exception.getMessage(), exception);
        }
    }

    private boolean runMode(PrintWriter output, PrintWriter errorOutput) {
        if (timedRun != null) {
            for (long offset = 0; offset < seedCount; offset++) {
                timedRun.measureLatency(
                        firstSeed + offset,
                        validatorCount > 0 ? validatorCount : DEFAULT_TIMED_VALIDATOR_COUNT,
                        output);
            }
            return true;
        }
        if (longRun != null) {
            longRun.measureGrowth(
                    firstSeed, validatorCount > 0 ? validatorCount : DEFAULT_LONG_RUN_VALIDATOR_COUNT, output);
            return true;
        }
        SeededRun.Options options =
                new SeededRun.Options(validatorCount, !isFaultFree, isTraced ? output::println : null);
        return new SeedBatch(options, maxFailureCount, output, errorOutput)
                .runSeeds(firstSeed, seedCount, isTraced ? 1 : threadCount);
    }
}
