package org.nauset.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.UsageException;
import org.nauset.admin.cluster.HostsFile;
import org.nauset.admin.cluster.LocalCluster;
import org.nauset.admin.cluster.TestClusterOptions;
import org.nauset.admin.cluster.TestClusterWriter;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.cli.StandardOutput;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.validator.monitoring.HealthProbe;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset cluster}. */
@Command(name = "cluster", description = "Creates and runs a test cluster.")
public final class ClusterCommand {
    /** Keeps genesis.json below the size that validators read. */
    private static final int MAX_GATEWAY_COUNT = 400_000;

    static final class DirectoryOption {
        @Option(names = "--dir", required = true, paramLabel = "D", description = "The cluster's directory.")
        Path directory;
    }

    record StatusLine(int validator, String state, @Nullable Long pid) {}

    @Command(
            name = "init",
            description = "Writes the files of a test cluster. One dealer generates all keys.",
            footer = {
                "%nD gets genesis.json, validators/I/ (validator.toml, keys/, data/ and later validator.log),"
                        + " members/I/member.toml, gateways/G.toml, reader.toml for a reader of member 0, and"
                        + " observers/I/ (observer.toml and reader.toml). All paths in them are relative, so D can be"
                        + " moved.",
                "%nWith `--hosts`, copy D to each host before any validator has run. Then run `cluster start`"
                        + " on all hosts at about the same time, because a validator is ready only once it reaches a"
                        + " quorum."
            })
    void initializeCluster(
            @Mixin DirectoryOption option,
            @Option(names = "--validators", required = true, paramLabel = "N", description = "4 to 256.")
                    int validatorCount,
            @Option(
                            names = "--gateways",
                            required = true,
                            paramLabel = "G",
                            description = "Gateway g belongs to member g mod N.")
                    int gatewayCount,
            @Option(
                            names = "--observers",
                            defaultValue = "0",
                            paramLabel = "O",
                            description =
                                    "Observer i is the standby of member i mod N, with the host and ports of a validator N + i. Default: 0.")
                    int observerCount,
            @Option(
                            names = "--base-port",
                            defaultValue = "7100",
                            paramLabel = "P",
                            description =
                                    "Validator i uses three ports from P + 3i: peers, clients, metrics. Default: 7100.")
                    int basePort,
            @Option(
                            names = "--hosts",
                            paramLabel = "FILE",
                            description = "One host per line; validator i runs on host i mod the host count.")
                    @Nullable
                    Path hostsFile) {
        long gatewayLimit =
                (long) ProtocolParameters.createDefaults(validatorCount).maxGatewaysPerMember() * validatorCount;
        UsageException.checkOptionRange("gateway_count", gatewayCount, 0, Math.min(gatewayLimit, MAX_GATEWAY_COUNT));
        // The test cluster has one reader, and each observer adds two.
        int maxObserversPerMember =
                (ProtocolParameters.createDefaults(validatorCount).maxReadersPerMember() - 1) / 2;
        UsageException.checkOptionRange(
                "observer_count", observerCount, 0, (long) maxObserversPerMember * validatorCount);
        List<String> hosts = hostsFile == null ? List.of(ValidatorAddresses.LOOPBACK_HOST) : HostsFile.read(hostsFile);
        List<ValidatorAddresses> allAddresses =
                ValidatorAddresses.assignAddresses(validatorCount + observerCount, hosts, basePort);
        List<ValidatorAddresses> addresses = allAddresses.subList(0, validatorCount);
        TestClusterOptions options = TestClusterOptions.createDefaults(option.directory, addresses, gatewayCount);
        if (hostsFile != null) {
            options = options.withValidatorSettings(index -> createWildcardListenSettings(addresses.get(index)));
        }
        DealtCluster cluster =
                TestClusterWriter.writeCluster(options, allAddresses.subList(validatorCount, allAddresses.size()));
        System.err.printf(
                "Wrote a test cluster of %d validators and %d gateways to %s.%n",
                validatorCount, gatewayCount, option.directory);
        System.out.println(cluster.genesis().computeSigningContext().clusterId());
    }

    @Command(
            name = "start",
            description = "Starts the local validators and waits until they are ready.",
            footer = "%nA validator is local if its peer address belongs to this machine. If the command fails, it"
                    + " stops the validators that it has started.")
    void startCluster(
            @Mixin DirectoryOption option,
            @Option(
                            names = "--timeout-seconds",
                            defaultValue = "180",
                            paramLabel = "S",
                            description = "The limit of the wait. Default: 180.")
                    int timeoutSeconds)
            throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.open(option.directory);
        cluster.startValidators(Duration.ofSeconds(timeoutSeconds));
        System.err.printf(
                "%d validators are ready.%n", cluster.getValidatorIndexes().size());
    }

    @Command(
            name = "stop",
            description = "Stops the local validators.",
            footer = "%nSends SIGTERM, and SIGKILL after 15 s.")
    void stopCluster(@Mixin DirectoryOption option) throws IOException, InterruptedException {
        System.err.printf(
                "Stopped %d validators.%n", LocalCluster.open(option.directory).stopValidators());
    }

    @Command(
            name = "status",
            description = "Prints the state of each local validator. Fails unless all are ready.",
            footer = "%nEach line has `validator`, `pid` and a `state` of `ready`, `not_ready` or `stopped`.")
    void printStatus(@Mixin DirectoryOption option) throws IOException {
        LocalCluster cluster = LocalCluster.open(option.directory);
        Map<Integer, ProcessHandle> processes = cluster.findProcesses();
        int unreadyCount = 0;
        try (StandardOutput output = new StandardOutput()) {
            for (int validatorIndex : cluster.getValidatorIndexes()) {
                ProcessHandle process = processes.get(validatorIndex);
                boolean isReady = process != null && HealthProbe.isReady(cluster.readMetricsAddress(validatorIndex));
                output.writeJsonLine(
                        process == null
                                ? new StatusLine(validatorIndex, "stopped", null)
                                : new StatusLine(validatorIndex, isReady ? "ready" : "not_ready", process.pid()));
                unreadyCount += isReady ? 0 : 1;
            }
        }
        if (unreadyCount > 0) {
            throw new CommandException("%s of %s validators are not ready"
                    .formatted(unreadyCount, cluster.getValidatorIndexes().size()));
        }
    }

    /** A machine often resolves its own name to a loopback address, or sits behind address translation. */
    private static Map<String, NetworkAddress> createWildcardListenSettings(ValidatorAddresses addresses) {
        return Map.of(
                "peer_listen_address",
                new NetworkAddress("0.0.0.0", addresses.peerAddress().port()),
                "client_listen_address",
                new NetworkAddress("0.0.0.0", addresses.clientAddress().port()));
    }
}
