package org.nauset.lab.load;

import com.google.common.primitives.Longs;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.lab.history.OrderReader;
import org.nauset.lab.history.RunOptions;
import org.nauset.lab.history.ShardHistory;
import org.nauset.lab.recording.GatewayRecord;
import org.nauset.lab.recording.OrderRecord;
import org.nauset.lab.recording.RecordOptions;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.nauset.simulator.scenario.Scenario;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one {@link LoadShard} as a process. */
@Command(
        name = "load",
        description = {
            "Offers one shard of a scenario's load to a running cluster and writes its results.",
            "Prints 'ready' when its gateways are connected. Without --start-at, it then reads the start of the"
                    + " warm-up from standard input, as one line of Unix milliseconds."
        })
@SuppressWarnings("NullAway.Init") // Set by picocli.
public final class LoadCommand implements Callable<Integer> {
    private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(2);

    @Mixin
    private RunOptions options;

    @Option(names = "--site", paramLabel = "INDEX", description = "Only the gateways of this site. Default: all.")
    private @Nullable Integer site;

    @Option(names = "--part", paramLabel = "K", description = "Only this part of them, from 0.")
    private int partIndex;

    @Option(names = "--part-count", paramLabel = "M", description = "The number of parts. Default: 1.")
    private int partCount = 1;

    @Option(names = "--start-at", paramLabel = "UNIX_SECONDS", description = "The start of the warm-up.")
    private @Nullable Double startEpochSeconds;

    @Option(names = "--threads", description = "The client library's event loops. Default: one per core, at most 8.")
    private int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());

    @Mixin
    private RecordOptions recordOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario scenario = options.readScenario();
        RunOptions.checkIndex("--part", partIndex, partCount);
        RunOptions.checkIndex(
                "--site", site == null ? 0 : site, scenario.network().countSites());
        LoadPlan plan = new LoadPlan(scenario, site, partIndex, partCount);
        String name = plan.getName();
        DealtCluster cluster = options.readCluster(scenario);
        List<NetworkAddress> addresses = options.readAddresses(cluster.genesis(), scenario);
        int stride = recordOptions.getStride();
        try (GatewayRecord gatewayRecord = stride == 0
                        ? null
                        : new GatewayRecord(options.getResultsDirectory(), name, cluster.genesis(), stride);
                ClientContexts contexts = new ClientContexts(cluster.genesis(), addresses, threadCount)) {
            LoadShard shard = new LoadShard(scenario, plan, cluster, contexts, gatewayRecord);
            long originUnixMillis = connectAndAwaitStart(shard);
            // Exactly one shard has gateway 0, and it also acts for the members.
            Thread members = Thread.ofPlatform().name("members").daemon().start(() -> {
                if (plan.getGatewayIndexes().contains(0)) {
                    new Reconfigurer(
                                    scenario,
                                    cluster,
                                    options.readValidatorAddresses(cluster.genesis(), scenario),
                                    originUnixMillis)
                            .applyChanges(contexts, options.getResultsDirectory());
                }
            });
            ShardHistory history = shard.runLoad(
                    originUnixMillis,
                    options.getResultsDirectory(),
                    readerIndex -> stride == 0
                            ? null
                            : OrderRecord.createForReader(
                                    options.getResultsDirectory(), readerIndex, cluster.genesis(), stride));
            members.join();
            if (history.gateways().stream()
                    .allMatch(gateway -> gateway.unfinished().isEmpty())) {
                return 0;
            }
            try (ClusterClient client =
                    new ClusterClient(contexts.getGatewayContext(), OrderReader.createCredentials(cluster))) {
                findLongestOrder(scenario, contexts.getGatewayContext(), client).ifPresent(status -> {
                    int validatorIndex = status.getValidatorIndex();
                    try (OrderReader reader = new OrderReader(cluster, validatorIndex, addresses.get(validatorIndex))) {
                        reader.followUnreceiptedEntries(options.getResultsDirectory(), name, history);
                    }
                });
            }
        }
        return 0;
    }

    /** Returns the start of the warm-up in Unix milliseconds. A fixed start holds even if gateways are unconnected. */
    private long connectAndAwaitStart(LoadShard shard) throws IOException, InterruptedException {
        if (startEpochSeconds != null) {
            long startMillis = Math.round(startEpochSeconds * 1000);
            int unconnectedCount = shard.connectGateways(Instant.ofEpochMilli(startMillis));
            if (unconnectedCount == 0) {
                System.out.println("ready");
            } else {
                getLogger().warn("The warm-up starts with unconnectedCount={} gateways", unconnectedCount);
            }
            return startMillis;
        }
        int unconnectedCount = shard.connectGateways(Instant.now().plus(CONNECT_TIMEOUT));
        if (unconnectedCount > 0) {
            throw new CommandException("unconnectedCount=%s gateways after timeoutSeconds=%s"
                    .formatted(unconnectedCount, CONNECT_TIMEOUT.toSeconds()));
        }
        System.out.println("ready");
        String line = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
        Long startMillis = line == null ? null : Longs.tryParse(line.strip());
        if (startMillis == null) {
            throw new CommandException("standard input has line=" + line + "; expected the start in Unix milliseconds");
        }
        return startMillis;
    }

    /** Returns the status of the reachable honest validator with the most entries. */
    private static Optional<ValidatorStatus> findLongestOrder(
            Scenario scenario, ClientContext context, ClusterClient client) {
        List<ValidatorStatus> statuses = Collections.synchronizedList(new ArrayList<>());
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            context.getCommittee().members().stream()
                    .map(Member::memberIndex)
                    .filter(scenario::isHonest)
                    .forEach(validatorIndex -> executor.execute(() -> {
                        try {
                            statuses.add(client.getStatus(validatorIndex));
                        } catch (ClientException exception) {
                            getLogger().debug("No status: {}", exception.getMessage());
                        }
                    }));
        }
        // A validator serves few entry streams per member, so shards must not all choose the same one.
        Collections.shuffle(statuses);
        return statuses.stream()
                .filter(status -> status.getMissingBlockHeight() == 0)
                .max(Comparator.comparingLong(ValidatorStatus::getNextPosition));
    }

    /** Picocli loads every command class, and a static logger would fix the log level before another command sets it. */
    private static Logger getLogger() {
        return LoggerFactory.getLogger(LoadCommand.class);
    }
}
