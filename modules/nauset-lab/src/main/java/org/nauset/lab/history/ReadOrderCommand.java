package org.nauset.lab.history;

import java.time.Duration;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.simulator.scenario.Scenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs an {@link OrderReader} by itself. */
@Command(name = "read-order", description = "Reads one validator's order after the load and writes its digest.")
@SuppressWarnings("NullAway.Init") // Set by picocli.
public final class ReadOrderCommand implements Runnable {
    @Mixin
    private RunOptions options;

    @Option(names = "--validator", required = true, paramLabel = "I", description = "The validator's index.")
    private int validatorIndex;

    @Option(names = "--timeout-seconds", description = "The longest wait for its whole history. Default: 180.")
    private int timeoutSeconds = 180;

    @Override
    public void run() {
        Scenario scenario = options.readScenario();
        RunOptions.checkIndex("--validator", validatorIndex, scenario.countAllValidators());
        DealtCluster cluster = options.readCluster(scenario);
        NetworkAddress address =
                options.readAddresses(cluster.genesis(), scenario).get(validatorIndex);
        try (OrderReader reader = new OrderReader(cluster, validatorIndex, address)) {
            reader.writeResults(options.getResultsDirectory(), Duration.ofSeconds(timeoutSeconds));
        }
    }
}
