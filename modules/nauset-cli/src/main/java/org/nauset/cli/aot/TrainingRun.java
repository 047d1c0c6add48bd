package org.nauset.cli.aot;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.nauset.admin.CommandException;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.TestClusterOptions;
import org.nauset.admin.cluster.TestClusterWriter;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.cli.NausetCommand;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.peer.LoopbackPorts;
import org.nauset.validator.runtime.LibraryPreloader;
import org.nauset.validator.runtime.Validator;
import org.nauset.validator.runtime.ValidatorExtensions;
import org.slf4j.LoggerFactory;

/**
 * The workload from which the JVM records its cache: a temporary cluster on the loopback interface, in one JVM, with
 * load, faults, an HTTP gateway and the client commands. The JIT compiler leaves out branches that the profiles lack, and a validator that
 * takes one must compile the method again. Its argument is an empty directory.
 */
public final class TrainingRun {
    /** The smallest cluster that tolerates two faults. */
    private static final int VALIDATOR_COUNT = 7;

    private static final int RESTARTED_INDEX = 5;
    private static final int WIPED_INDEX = 6;

    /** These two have no link to each other, so each fetches the other's units from the rest, as if they were withheld. */
    private static final List<Integer> UNLINKED_INDEXES = List.of(0, RESTARTED_INDEX);

    /** Enough for profiles of the code that parses the genesis and snapshots. Few of them submit. */
    private static final int GATEWAY_COUNT = 1024;

    /** A window takes about five blocks, so a phase exceeds the lag at which a validator downloads a snapshot. */
    private static final int INSTRUCTIONS_PER_PHASE = 16_384;

    private static final int STEADY_OPEN_COUNT = 768;
    private static final int BURST_OPEN_COUNT = 8192;
    private static final int ROUND_INTERVAL_MILLIS = 10;

    /** Seven default caches would exceed the heap. */
    private static final int CACHE_BYTES = 8 << 20;

    private final ClusterLayout layout;

    private TrainingRun(ClusterLayout layout) {
        this.layout = layout;
    }

    public static void main(String[] arguments) {
        try {
            new TrainingRun(new ClusterLayout(Path.of(arguments[0]))).runWorkload();
        } catch (Exception e) {
            haltWithError(e);
        }
        System.exit(0);
    }

    private static void haltWithError(Throwable failure) {
        LoggerFactory.getLogger(TrainingRun.class).error("The training run failed", failure);
        // Unlike exit, this writes no cache.
        Runtime.getRuntime().halt(1);
    }

    private void runWorkload() throws Exception {
        int unusedPort = LoopbackPorts.reservePorts(2 + VALIDATOR_COUNT * ValidatorAddresses.PORTS_PER_VALIDATOR);
        List<ValidatorAddresses> addresses = ValidatorAddresses.assignAddresses(
                VALIDATOR_COUNT, List.of(ValidatorAddresses.LOOPBACK_HOST), unusedPort + 2);
        TestClusterWriter.writeCluster(TestClusterOptions.createDefaults(layout.directory(), addresses, GATEWAY_COUNT)
                .withValidatorSettings(index -> createSettings(index, unusedPort)));
        runCommand("validator", "run", "--help");
        LibraryPreloader.startPreloading();
        List<Validator> validators = new ArrayList<>();
        for (int validatorIndex = 0; validatorIndex < VALIDATOR_COUNT; validatorIndex++) {
            validators.add(startValidator(validatorIndex));
        }
        try (ClientContext context = ClientContext.open(ClientConfig.read(layout.getReaderConfigFile()));
                TrainingLoad load = new TrainingLoad(context, layout)) {
            CompletableFuture<Void> liveReader = CompletableFuture.runAsync(this::readEntries);
            load.submitInstructions(INSTRUCTIONS_PER_PHASE, STEADY_OPEN_COUNT);
            load.submitInstructions(INSTRUCTIONS_PER_PHASE, BURST_OPEN_COUNT);
            CompletableFuture<Void> stop = CompletableFuture.runAsync(() -> List.of(RESTARTED_INDEX, WIPED_INDEX)
                    .forEach(index -> validators.get(index).close()));
            load.submitInstructions(INSTRUCTIONS_PER_PHASE, STEADY_OPEN_COUNT);
            stop.join();
            MoreFiles.deleteRecursively(layout.getDataDirectory(WIPED_INDEX), RecursiveDeleteOption.ALLOW_INSECURE);
            List.of(RESTARTED_INDEX, WIPED_INDEX).forEach(index -> validators.set(index, startValidator(index)));
            load.submitInstructions(INSTRUCTIONS_PER_PHASE, STEADY_OPEN_COUNT);
            liveReader.join();
        }
        loadHttpGateway(new NetworkAddress(ValidatorAddresses.LOOPBACK_HOST, unusedPort + 1));
        for (ValidatorAddresses validatorAddresses : addresses) {
            URI uri = URI.create("http://" + validatorAddresses.metricsAddress() + "/metrics");
            try (InputStream metrics =
                    uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
                metrics.readAllBytes();
            }
        }
        System.setIn(new ByteArrayInputStream("payment\n".getBytes(StandardCharsets.UTF_8)));
        runCommand(
                "submit",
                "--config",
                layout.getGatewayConfigFile(GATEWAY_COUNT - 1).toString());
        readEntries();
        validators.forEach(Validator::close);
    }

    private Validator startValidator(int validatorIndex) {
        return Validator.start(
                ValidatorConfig.read(layout.getValidatorConfigFile(validatorIndex)), ValidatorExtensions.NONE);
    }

    /** The gateway runs until the JVM exits. */
    private void loadHttpGateway(NetworkAddress address) throws Exception {
        Path stateDirectory = layout.directory().resolve("http-gateway");
        Thread.ofPlatform()
                .daemon()
                .uncaughtExceptionHandler((thread, failure) -> haltWithError(failure))
                .start(() -> runCommand(
                        "gateway",
                        "serve",
                        "--config",
                        layout.getGatewayConfigFile(GATEWAY_COUNT - 2).toString(),
                        "--state-dir",
                        stateDirectory.toString(),
                        "--listen",
                        address.toString()));
        new HttpTrainingLoad(address, stateDirectory.resolve("token")).sendPayments();
    }

    private void readEntries() {
        runCommand(
                "tail",
                "--config",
                layout.getReaderConfigFile().toString(),
                "--from",
                "0",
                "--count",
                Integer.toString(INSTRUCTIONS_PER_PHASE));
    }

    private static Map<String, Object> createSettings(int validatorIndex, int unusedPort) {
        Map<String, Object> settings = new HashMap<>(Map.of(
                "round_interval_millis",
                ROUND_INTERVAL_MILLIS,
                "min_free_disk_bytes",
                0,
                "block_cache_bytes",
                CACHE_BYTES,
                "unit_cache_bytes",
                CACHE_BYTES));
        if (UNLINKED_INDEXES.contains(validatorIndex)) {
            UNLINKED_INDEXES.forEach(index -> settings.put(
                    "peer_addresses." + index, new NetworkAddress(ValidatorAddresses.LOOPBACK_HOST, unusedPort)));
        }
        return settings;
    }

    private static void runCommand(String... arguments) {
        int exitCode = NausetCommand.runCommand(arguments);
        if (exitCode != 0) {
            throw new CommandException("command=%s ended with exitCode=%s".formatted(arguments[0], exitCode));
        }
    }
}
