package org.nauset.lab.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.TestClusterWriter;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.cli.aot.AotCacheWriter;
import org.nauset.lab.process.Directories;
import org.nauset.lab.process.MetricsSample;
import org.nauset.lab.process.ValidatorSetup;
import org.nauset.lab.process.ValidatorSupervisor;
import org.nauset.lab.recording.RecordOptions;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.simulator.scenario.FaultClock;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One validator's part of a run on many hosts. It needs no coordinator: the wall clock orders all steps. */
@Command(
        name = "host",
        description = {
            "Runs one validator of a prepared cluster through a scenario, records its order and exits.",
            "It first waits for any earlier run of that validator in the same data directory.",
            "After a crash of the host, the same command continues the run. Network actions are not applied."
        })
@SuppressWarnings("NullAway.Init") // Set by picocli.
public final class HostCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** The time before the warm-up that a validator needs to start and to accept its gateways' connections. */
    private static final Duration VALIDATOR_START_LEAD = Duration.ofSeconds(20);

    private static final Duration MIN_TRAINING_LEAD = Duration.ofSeconds(60);

    @Option(names = "--dir", required = true, paramLabel = "D", description = "The output of prepare.")
    private Path clusterDirectory;

    @Option(names = "--scenario", paramLabel = "FILE", description = "Default: the scenario given to prepare.")
    private @Nullable Path scenarioOverride;

    @Option(names = "--index", required = true, paramLabel = "I", description = "The validator's index.")
    private int validatorIndex;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "X",
            description = "Holds the validator's files in X/validator-I-START until the run ends.")
    private Path dataDirectory;

    @Option(names = "--output-dir", required = true, paramLabel = "O", description = "Results go to O/validators/I.")
    private Path outputDirectory;

    @Option(
            names = "--start-at",
            required = true,
            paramLabel = "UNIX_SECONDS",
            description =
                    "The start of warm-up, equal on all hosts. The validator starts as soon as its AOT cache exists.")
    private long startUnixSeconds;

    @Option(names = "--listen-host", paramLabel = "HOST", description = "Default: the host in the genesis.")
    private @Nullable String listenHost;

    @Option(names = "--restart-after-crash", description = "Restarts a validator that an external signal ends.")
    private boolean restartsAfterCrash;

    @Option(names = "--empty-disk", description = "This host replaces a lost one: its validator must recover.")
    private boolean hasEmptyDisk;

    @Option(
            names = "--quiet-seconds",
            paramLabel = "S",
            defaultValue = "5",
            description = "The drain is over when no client is connected and the order has not grown for this long."
                    + " Default: ${DEFAULT-VALUE}.")
    private double quietSeconds;

    @Option(
            names = "--max-log-bytes",
            paramLabel = "N",
            defaultValue = "131072",
            description = "At the end, a longer log loses its middle. Default: ${DEFAULT-VALUE}.")
    private int maxLogBytes;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An option for the validator's JVM.")
    private List<String> jvmOptions = new ArrayList<>();

    @Mixin
    private RecordOptions recordOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path scenarioFile =
                scenarioOverride == null ? PreparedCluster.getScenarioFile(clusterDirectory) : scenarioOverride;
        Scenario scenario = ScenarioFile.read(scenarioFile);
        FaultClock clock = new FaultClock(scenario);
        clock.setOrigin(startUnixSeconds * 1000);
        checkOptions(scenario, clock);
        Path lockFile = dataDirectory.resolve("validator-" + validatorIndex + ".lock");
        try (HostLock _ = HostLock.acquireLock(lockFile, startUnixSeconds)) {
            // The wait for an earlier run may have outlasted this one.
            checkOptions(scenario, clock);
            return runValidator(scenario, scenarioFile, clock);
        }
    }

    private int runValidator(Scenario scenario, Path scenarioFile, FaultClock clock)
            throws IOException, InterruptedException {
        DealtCluster cluster = PreparedCluster.read(clusterDirectory, scenario);
        ValidatorAddresses addresses = PreparedCluster.readAddresses(clusterDirectory, cluster.genesis(), scenario)
                .get(validatorIndex);
        ValidatorSetup setup = new ValidatorSetup(
                scenario,
                scenarioFile,
                clusterDirectory,
                validatorIndex,
                new ClusterLayout(dataDirectory.resolve(getRunDirectoryPrefix() + startUnixSeconds)),
                addresses.metricsAddress(),
                ValidatorSetup.resolveOutputDirectory(outputDirectory, validatorIndex),
                jvmOptions,
                restartsAfterCrash,
                null);
        installValidator(setup, cluster, addresses);
        prepareAotCache(scenario);
        boolean hasFailed;
        try (ValidatorSupervisor supervisor = new ValidatorSupervisor(setup, clock)) {
            Runtime.getRuntime().addShutdownHook(new Thread(supervisor::close));
            ResultCollector collector = new ResultCollector(supervisor, cluster, recordOptions.getStride());
            waitUntilDrained(supervisor, collector, clock);
            collector.collectResults(setup.outputDirectory());
            hasFailed = supervisor.hasFailed() && scenario.isHonest(validatorIndex);
        }
        truncateLog(setup.getLogFile());
        Directories.deleteTree(setup.layout().directory());
        return hasFailed ? 1 : 0;
    }

    private void checkOptions(Scenario scenario, FaultClock clock) {
        if (validatorIndex < 0 || validatorIndex >= scenario.countAllValidators()) {
            throw new CommandException(
                    "--index=%s; expected 0 to %s".formatted(validatorIndex, scenario.countAllValidators() - 1));
        }
        if (clock.getFaultTimeSeconds() > scenario.load().getDrainEndSeconds()) {
            throw new CommandException(
                    "--start-at=%s is so long ago that the run has ended".formatted(startUnixSeconds));
        }
    }

    /** If the load starts too soon, a training run would compete with it, so it is made only for a planned restart. */
    private void prepareAotCache(Scenario scenario) throws InterruptedException {
        boolean expectsRestart = restartsAfterCrash
                || scenario.getValidatorFaults(validatorIndex).stream()
                        .anyMatch(fault -> fault.action().stopsProcess() && fault.hasEnd());
        Duration lead = Duration.between(Instant.now(), Instant.ofEpochSecond(startUnixSeconds));
        if (!expectsRestart && lead.compareTo(MIN_TRAINING_LEAD) < 0) {
            return;
        }
        Thread.ofPlatform()
                .name("aot-cache")
                .daemon()
                .start(AotCacheWriter::createIfPossible)
                .join(lead.minus(VALIDATOR_START_LEAD));
    }

    private String getRunDirectoryPrefix() {
        return "validator-" + validatorIndex + "-";
    }

    /** Keys and configuration are written on every start, because a power loss may have damaged them. */
    private void installValidator(ValidatorSetup setup, DealtCluster cluster, ValidatorAddresses addresses)
            throws IOException {
        ClusterLayout layout = setup.layout();
        Path installedMarker = layout.directory().resolve("installed");
        boolean isFirstStart = !Files.exists(installedMarker);
        if (isFirstStart) {
            for (Path path : MoreFiles.listFiles(dataDirectory)) {
                if (path.getFileName().toString().matches(getRunDirectoryPrefix() + "\\d+")) {
                    Directories.deleteTree(path);
                }
            }
            Directories.deleteTree(setup.outputDirectory());
            Files.createDirectories(layout.directory());
        }
        GenesisFile.write(layout.getGenesisFile(), cluster.genesis());
        ValidatorFiles.writeFiles(
                layout,
                new ScenarioKeys(cluster, setup.scenario().planMembership()),
                validatorIndex,
                new ValidatorAddresses(
                        toListenAddress(addresses.peerAddress()),
                        toListenAddress(addresses.clientAddress()),
                        addresses.metricsAddress()),
                setup.scenario().validatorSettings());
        if (isFirstStart && !hasEmptyDisk) {
            TestClusterWriter.initializeStore(layout, cluster.genesis(), validatorIndex);
        }
        Directories.createMarkerFile(installedMarker);
    }

    private NetworkAddress toListenAddress(NetworkAddress address) {
        return listenHost == null ? address : new NetworkAddress(listenHost, address.port());
    }

    private void waitUntilDrained(ValidatorSupervisor supervisor, ResultCollector collector, FaultClock clock)
            throws InterruptedException {
        DrainDetector detector = new DrainDetector(supervisor.getSetup().scenario(), quietSeconds);
        boolean hasPrefetched = false;
        while (!supervisor.isDownToEnd()) {
            double nowSeconds = clock.getFaultTimeSeconds();
            supervisor
                    .findCurrentSample()
                    .ifPresent(sample -> detector.recordSample(
                            clock.toFaultTimeSeconds(sample.unixMillis()),
                            sample.getValue(MetricsSample.Column.NEXT_POSITION),
                            sample.getValue(MetricsSample.Column.CLIENT_CONNECTION_COUNT)));
            if (supervisor.isCatchingUp() || supervisor.isBeforeLastEpoch()) {
                detector.recordCatchUp(nowSeconds);
            }
            DrainDetector.State state = detector.getState(nowSeconds);
            if (state == DrainDetector.State.DRAINED) {
                return;
            }
            if (state == DrainDetector.State.ORDER_STABLE && !hasPrefetched) {
                hasPrefetched = true;
                collector.prefetchOrder();
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void truncateLog(Path logFile) throws IOException {
        long sizeBytes = Files.exists(logFile) ? Files.size(logFile) : 0;
        if (sizeBytes > maxLogBytes) {
            int partBytes = maxLogBytes / 2;
            byte[] head = MoreFiles.asByteSource(logFile).slice(0, partBytes).read();
            byte[] tail = MoreFiles.asByteSource(logFile)
                    .slice(sizeBytes - partBytes, partBytes)
                    .read();
            String note = "\n[omittedBytes=%s]\n".formatted(sizeBytes - 2L * partBytes);
            Files.write(logFile, Bytes.concat(head, note.getBytes(StandardCharsets.UTF_8), tail));
        }
    }
}
