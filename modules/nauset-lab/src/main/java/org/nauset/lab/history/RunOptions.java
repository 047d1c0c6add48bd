package org.nauset.lab.history;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.lab.cluster.PreparedCluster;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The inputs and the output directory of the commands that act as clients of a running cluster. */
@SuppressWarnings("NullAway.Init") // Set by picocli.
public final class RunOptions {
    /** 256 validators with 255-character host names. */
    private static final int MAX_ADDRESS_FILE_BYTES = 1 << 17;

    @Parameters(index = "0", paramLabel = "SCENARIO", description = "The scenario file.")
    private Path scenarioFile;

    @Option(names = "--cluster-dir", required = true, paramLabel = "D", description = "The prepared cluster.")
    private Path clusterDirectory;

    @Option(names = "--results-dir", required = true, paramLabel = "R", description = "Receives the result files.")
    private Path resultsDirectory;

    @Option(
            names = "--addresses",
            paramLabel = "FILE",
            description = "One host:port line per validator. Default: the client addresses in the genesis file.")
    private @Nullable Path addressFile;

    public Scenario readScenario() {
        return ScenarioFile.read(scenarioFile);
    }

    public DealtCluster readCluster(Scenario scenario) {
        return PreparedCluster.read(clusterDirectory, scenario);
    }

    public Path getResultsDirectory() {
        return resultsDirectory;
    }

    /** Returns the addresses on which the validators listen. */
    public List<ValidatorAddresses> readValidatorAddresses(Genesis genesis, Scenario scenario) {
        return PreparedCluster.readAddresses(clusterDirectory, genesis, scenario);
    }

    /** Returns each validator's client address. */
    public List<NetworkAddress> readAddresses(Genesis genesis, Scenario scenario) {
        if (addressFile == null) {
            return readValidatorAddresses(genesis, scenario).stream()
                    .map(ValidatorAddresses::clientAddress)
                    .toList();
        }
        List<String> lines = TextFiles.readText(addressFile, MAX_ADDRESS_FILE_BYTES)
                .lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .toList();
        if (lines.size() != scenario.countAllValidators()) {
            throw new ConfigException(
                    addressFile, "addressCount=%s; expected %s".formatted(lines.size(), scenario.countAllValidators()));
        }
        try {
            return lines.stream().map(NetworkAddress::parse).toList();
        } catch (IllegalArgumentException exception) {
            throw new ConfigException(addressFile, String.valueOf(exception.getMessage()), exception);
        }
    }

    /** @throws ConfigException unless index is from 0 to below count */
    public static void checkIndex(String optionName, int index, int count) {
        if (index < 0 || index >= count) {
            throw new ConfigException("%s=%s; expected 0 to %s".formatted(optionName, index, count - 1));
        }
    }
}
