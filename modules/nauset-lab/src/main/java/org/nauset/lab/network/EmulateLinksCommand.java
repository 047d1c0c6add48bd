package org.nauset.lab.network;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.lab.cluster.PreparedCluster;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.simulator.scenario.FaultClock;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the link emulator as a process. */
@Command(
        name = "emulate-links",
        description = {
            "Forwards 127.1.SOURCE.TARGET:PORT to TARGET's peer address and 127.2.SITE.TARGET:PORT to its client"
                    + " address, with the scenario's network and network faults.",
            "Prints \"ready\", reads the start of warm-up in Unix milliseconds as one line of standard input, and"
                    + " exits at the end of the input."
        })
public final class EmulateLinksCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO")
    private Path scenarioFile = Path.of("");

    @Option(
            names = "--genesis",
            required = true,
            paramLabel = "FILE",
            description = "Holds the target addresses. With added validators, it must be that of a prepared cluster.")
    private Path genesisFile = Path.of("");

    @Option(names = "--port", required = true, paramLabel = "PORT", description = "The port of every link.")
    private int port;

    @Option(names = "--shard", paramLabel = "K", description = "Serves one share of the links. Default: all links.")
    private @Nullable Integer shardIndex;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario scenario = ScenarioFile.read(scenarioFile);
        LinkPlan plan = new LinkPlan(scenario, port);
        Genesis genesis = GenesisFile.read(genesisFile);
        if (genesis.getValidatorCount() != scenario.validatorCount()) {
            throw new CommandException("the genesis has validatorCount=%s; expected validator_count=%s"
                    .formatted(genesis.getValidatorCount(), scenario.validatorCount()));
        }
        if (shardIndex != null && (shardIndex < 0 || shardIndex >= plan.getShardCount())) {
            throw new CommandException("--shard=%s; expected 0 to %s".formatted(shardIndex, plan.getShardCount() - 1));
        }
        List<ValidatorAddresses> members =
                PreparedCluster.readAddresses(genesisFile.resolveSibling(""), genesis, scenario);
        IntStream shardIndexes =
                shardIndex == null ? IntStream.range(0, plan.getShardCount()) : IntStream.of(shardIndex);
        List<Route> routes = shardIndexes
                .mapToObj(index -> plan.createRoutes(index, members))
                .flatMap(List::stream)
                .toList();
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            System.err.println("the link emulator failed: " + failure);
            Runtime.getRuntime().halt(1);
        });
        FaultClock clock = new FaultClock(scenario);
        LinkEmulator emulator =
                new LinkEmulator(routes, clock, scenario.seed() + (shardIndex == null ? 0 : shardIndex));
        System.out.println("ready");
        clock.readOriginUntilEnd(System.in);
        printStatistics(emulator.stopWorkers());
        return 0;
    }

    private static void printStatistics(Histogram latenessMicros) {
        System.err.printf(
                "deliveryCount=%d cpuMillis=%d latenessMicros: p50=%d p99=%d max=%d%n",
                latenessMicros.getTotalCount(),
                ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toMillis(),
                latenessMicros.getValueAtPercentile(50),
                latenessMicros.getValueAtPercentile(99),
                latenessMicros.getMaxValue());
    }
}
