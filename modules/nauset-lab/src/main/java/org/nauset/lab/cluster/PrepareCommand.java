package org.nauset.lab.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.nauset.admin.cluster.HostsFile;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The first step of a run on many hosts. */
@Command(name = "prepare", description = "Writes the genesis and keys of a test cluster, to be copied to every host.")
@SuppressWarnings("NullAway.Init") // Set by picocli.
public final class PrepareCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO")
    private Path scenarioFile;

    @Option(
            names = "--hosts",
            required = true,
            paramLabel = "FILE",
            description = "One host per line; validator i runs on line i modulo the line count.")
    private Path hostsFile;

    @Option(names = "--output-dir", required = true, paramLabel = "D")
    private Path outputDirectory;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            defaultValue = "13000",
            description = "Validator i uses three ports from P + 3i. Default: ${DEFAULT-VALUE}.")
    private int basePort;

    @Override
    public Integer call() throws IOException {
        Scenario scenario = ScenarioFile.read(scenarioFile);
        PreparedCluster.write(
                outputDirectory,
                scenario,
                ValidatorAddresses.assignAddresses(scenario.countAllValidators(), HostsFile.read(hostsFile), basePort));
        return 0;
    }
}
