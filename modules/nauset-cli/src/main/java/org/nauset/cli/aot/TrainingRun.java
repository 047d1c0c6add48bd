package org.nauset.cli.aot;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.nauset.cli.CommandException;
import org.nauset.cli.NausetCommand;
import org.nauset.cli.cluster.ClusterLayout;
import org.nauset.cli.cluster.TestClusterOptions;
import org.nauset.cli.cluster.TestClusterWriter;
import org.nauset.cli.cluster.ValidatorAddresses;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Submission;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.peer.LoopbackPorts;
import org.nauset.validator.runtime.LibraryPreloader;
import org.nauset.validator.runtime.Validator;
import org.nauset.validator.runtime.ValidatorExtensions;
import org.slf4j.LoggerFactory;

/**
 * The workload from which the JVM records its cache: a temporary cluster on the loopback interface, in one JVM, with
 * load, a restart, a catch-up and the client commands. Its argument is an empty directory.
 */
public final class TrainingRun {
    private static final int VALIDATOR_COUNT = 4;
    private static final int RESTARTED_INDEX = VALIDATOR_COUNT - 1;

    /** Enough for profiles of the code that parses the genesis and snapshots. Few of them submit. */
    private static final int GATEWAY_COUNT = 1024;

    private static final int ACTIVE_GATEWAY_COUNT = 48;
    private static final int PAYLOAD_BYTES = 300;

    /** A burst takes about five blocks, so a phase exceeds the lag at which a validator downloads a snapshot. */
    private static final int BURSTS_PER_PHASE = 14;

    private static final int INSTRUCTIONS_PER_BURST = 1024;
    private static final int ROUND_INTERVAL_MILLIS = 10;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final ClusterLayout layout;
    private final List<Gateway> gateways = new ArrayList<>();

    private TrainingRun(ClusterLayout layout) {
        this.layout = layout;
    }

    public static void main(String[] arguments) {
        try {
            new TrainingRun(new ClusterLayout(Path.of(arguments[0]))).runWorkload();
        } catch (Exception e) {
            LoggerFactory.getLogger(TrainingRun.class).error("The training run failed", e);
            // Unlike exit, this writes no cache.
            Runtime.getRuntime().halt(1);
        }
        System.exit(0);
    }

    private void runWorkload() throws Exception {
        List<ValidatorAddresses> addresses = ValidatorAddresses.assignAddresses(
                VALIDATOR_COUNT,
                List.of(ValidatorAddresses.LOOPBACK_HOST),
                LoopbackPorts.reservePorts(VALIDATOR_COUNT * ValidatorAddresses.PORTS_PER_VALIDATOR));
        TestClusterWriter.writeCluster(TestClusterOptions.createDefaults(layout.directory(), addresses, GATEWAY_COUNT)
                .withValidatorSettings(
                        index -> Map.of("round_interval_millis", ROUND_INTERVAL_MILLIS, "min_free_disk_bytes", 0)));
        runCommand("validator", "run", "--help");
        LibraryPreloader.startPreloading();
        List<Validator> validators = new ArrayList<>();
        for (int validatorIndex = 0; validatorIndex < VALIDATOR_COUNT; validatorIndex++) {
            validators.add(startValidator(validatorIndex));
        }
        try (ClientContext context = ClientContext.open(ClientConfig.read(layout.getReaderConfigFile()))) {
            openGateways(context);
            submitBursts();
            validators.get(RESTARTED_INDEX).close();
            submitBursts();
            validators.set(RESTARTED_INDEX, startValidator(RESTARTED_INDEX));
            submitBursts();
            gateways.forEach(Gateway::close);
        }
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
        runCommand("tail", "--config", layout.getReaderConfigFile().toString(), "--from", "0", "--count", "20000");
        validators.forEach(Validator::close);
    }

    private Validator startValidator(int validatorIndex) {
        return Validator.start(
                ValidatorConfig.read(layout.getValidatorConfigFile(validatorIndex)), ValidatorExtensions.NONE);
    }

    /** Skips the gateways of the restarted validator, whose failover would only add waiting time. */
    private void openGateways(ClientContext context) {
        for (int gatewayIndex = 0; gateways.size() < ACTIVE_GATEWAY_COUNT; gatewayIndex++) {
            if (gatewayIndex % VALIDATOR_COUNT != RESTARTED_INDEX) {
                Credentials credentials = ClientConfig.read(layout.getGatewayConfigFile(gatewayIndex))
                        .readCredentials(CallerRole.GATEWAY);
                gateways.add(Gateway.open(
                        context, credentials, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipt -> {}));
            }
        }
    }

    private void submitBursts() throws InterruptedException, ExecutionException, TimeoutException {
        Bytes payload = Bytes.wrap(new byte[PAYLOAD_BYTES]);
        for (int burstIndex = 0; burstIndex < BURSTS_PER_PHASE; burstIndex++) {
            List<Submission> submissions = new ArrayList<>();
            for (int i = 0; i < INSTRUCTIONS_PER_BURST; i++) {
                Gateway gateway = gateways.get(i % gateways.size());
                gateway.waitForCapacity().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
                try {
                    submissions.add(gateway.submit(payload));
                } catch (ClientException e) {
                    if (e.getCode() != ErrorCode.OVERLOADED) {
                        throw e;
                    }
                }
            }
            for (Submission submission : submissions) {
                submission.outcome().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            }
        }
    }

    private static void runCommand(String... arguments) {
        int exitCode = NausetCommand.runCommand(arguments);
        if (exitCode != 0) {
            throw new CommandException("command=%s ended with exitCode=%s".formatted(arguments[0], exitCode));
        }
    }
}
