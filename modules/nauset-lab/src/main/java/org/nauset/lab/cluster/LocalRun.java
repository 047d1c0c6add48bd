package org.nauset.lab.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.TestClusterWriter;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.admin.cluster.ValidatorProcesses;
import org.nauset.lab.network.LinkPlan;
import org.nauset.lab.process.Directories;
import org.nauset.lab.process.MetricsSample;
import org.nauset.lab.process.SharedJvm;
import org.nauset.lab.process.ValidatorSetup;
import org.nauset.lab.process.ValidatorSupervisor;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.scenario.FaultClock;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.validator.monitoring.HealthProbe;
import org.nauset.validator.peer.LoopbackPorts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The link emulators, validators and load shards of a run on one machine. Closing it removes processes and data. */
final class LocalRun implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalRun.class);
    /** For 150 JVMs that start at once on a busy machine. */
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    /** Lets every process read the origin before it passes. */
    private static final long ORIGIN_LEAD_MILLIS = 500;
    /** After its drain, a load shard looks up unfinished instructions and writes its results. */
    private static final double LOAD_EXIT_TIMEOUT_SECONDS = 180;
    /** Even after a drain that took all of its time, the validators get this long to agree on the last blocks. */
    private static final double MIN_CATCH_UP_SECONDS = 10;

    private static final Duration EMULATOR_EXIT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
    /** Below a common limit of 20,000 descriptors. */
    private static final int MAX_CONNECTIONS_PER_SHARD = 17_000;
    /** Two idle rounds after the drain, a new checkpoint shows that the cluster still has a quorum. */
    private static final long QUORUM_CHECK_MILLIS = 1000;

    private final Scenario scenario;
    private final Path scenarioFile;
    private final Path outputDirectory;
    private final Path workDirectory;
    private final int recordStride;
    private final FaultClock clock;
    private final ChildProcesses emulators;
    private final ChildProcesses loadShards;
    private final List<ValidatorSupervisor> supervisors = new CopyOnWriteArrayList<>();
    private final List<ResultCollector> collectors = new ArrayList<>();

    private @Nullable LinkPlan linkPlan;
    private List<ValidatorAddresses> addresses = List.of();
    private boolean isClosed;

    LocalRun(Scenario scenario, Path scenarioFile, Path outputDirectory, Path workDirectory, int recordStride)
            throws IOException {
        this.scenario = scenario;
        this.scenarioFile = scenarioFile;
        this.outputDirectory = outputDirectory;
        this.workDirectory = workDirectory;
        this.recordStride = recordStride;
        this.clock = new FaultClock(scenario);
        this.emulators = new ChildProcesses(outputDirectory.resolve("links"), JvmSizing.createEmulatorOptions());
        int shardConnectionCount = Math.min(
                MAX_CONNECTIONS_PER_SHARD,
                scenario.gatewayCount()
                        * scenario.estimateGatewayConnectionCount()
                        / scenario.network().countSites());
        this.loadShards =
                new ChildProcesses(outputDirectory.resolve("load"), JvmSizing.createLoadOptions(shardConnectionCount));
    }

    /**
     * Returns when every validator of the genesis is ready.
     *
     * @param sharedJvmCount 0 for one JVM per validator
     */
    void startCluster(@Nullable Integer requestedBasePort, List<String> extraJvmOptions, int sharedJvmCount)
            throws IOException, InterruptedException {
        int validatorPortCount = ValidatorAddresses.PORTS_PER_VALIDATOR * scenario.countAllValidators();
        List<String> jvmOptions = new ArrayList<>(
                sharedJvmCount > 0
                        ? JvmSizing.createSharedJvmOptions(scenario.countAllValidators(), sharedJvmCount)
                        : JvmSizing.createValidatorOptions(scenario.countAllValidators()));
        List<SharedJvm> sharedJvms =
                Stream.generate(SharedJvm::new).limit(sharedJvmCount).toList();
        jvmOptions.addAll(extraJvmOptions);
        int basePort =
                requestedBasePort != null ? requestedBasePort : LoopbackPorts.reservePorts(validatorPortCount + 1);
        DealtCluster cluster = writeCluster(basePort, basePort + validatorPortCount);
        startEmulators();
        LOGGER.info("starting validatorCount={} from basePort={}", scenario.countAllValidators(), basePort);
        for (int validatorIndex = 0; validatorIndex < scenario.countAllValidators(); validatorIndex++) {
            startValidator(
                    validatorIndex,
                    jvmOptions,
                    sharedJvmCount > 0 ? sharedJvms.get(validatorIndex % sharedJvmCount) : null);
        }
        Optional<ValidatorSupervisor> unreadySupervisor = waitUntilReady(
                supervisors,
                scenario.validatorCount(),
                LocalRun::isReady,
                ValidatorSupervisor::hasFailed,
                START_TIMEOUT);
        if (unreadySupervisor.isPresent()) {
            var setup = unreadySupervisor.get().getSetup();
            throw new CommandException(
                    "validator=%s did not become ready; see %s".formatted(setup.validatorIndex(), setup.getLogFile()));
        }
        supervisors.forEach(supervisor -> collectors.add(new ResultCollector(supervisor, cluster, recordStride)));
    }

    /** Returns a validator that has failed, or one of the first initialCount that is not ready after the timeout. */
    static <T> Optional<T> waitUntilReady(
            List<T> validators, int initialCount, Predicate<T> isReady, Predicate<T> hasFailed, Duration timeout)
            throws InterruptedException {
        List<T> initialValidators = validators.subList(0, initialCount);
        boolean hasTimedOut = !ValidatorProcesses.waitUntil(
                () -> validators.stream().anyMatch(hasFailed)
                        || initialValidators.stream().allMatch(isReady),
                timeout);
        return validators.stream()
                .filter(hasFailed)
                .findFirst()
                .or(() -> hasTimedOut
                        ? initialValidators.stream().filter(isReady.negate()).findFirst()
                        : Optional.empty());
    }

    /** Returns when every load shard has drained. */
    void runLoad() throws IOException, InterruptedException {
        LOGGER.info("connecting gatewayCount={}", scenario.gatewayCount());
        List<Integer> gatewaySites = scenario.computeGatewayMembers().stream()
                .map(scenario::getValidatorSite)
                .toList();
        for (int site = 0; site < scenario.network().countSites(); site++) {
            startLoadShards(
                    site, Collections.frequency(gatewaySites, site) * scenario.estimateGatewayConnectionCount());
        }
        loadShards.waitUntilReady(START_TIMEOUT);
        OptionalInt sharedCoreCount = scenario.faults().stream()
                .filter(fault -> fault.action() == FaultAction.SHARED_CORES)
                .mapToInt(fault -> (int) Math.ceil(fault.coreCount()))
                .max();
        if (sharedCoreCount.isPresent()) {
            emulators.avoidCores(sharedCoreCount.getAsInt());
            loadShards.avoidCores(sharedCoreCount.getAsInt());
        }
        clock.setOrigin(System.currentTimeMillis() + ORIGIN_LEAD_MILLIS);
        emulators.sendOrigin(clock);
        loadShards.sendOrigin(clock);
        while (!ValidatorProcesses.waitUntil(loadShards::haveAllExited, PROGRESS_INTERVAL)) {
            emulators.checkExitCodes();
            loadShards.checkExitCodes();
            LOGGER.info(
                    "faultTimeSeconds={} nextPosition={}", Math.round(clock.getFaultTimeSeconds()), findEndPosition());
            if (clock.getFaultTimeSeconds() > scenario.load().getDrainEndSeconds() + LOAD_EXIT_TIMEOUT_SECONDS) {
                throw new CommandException("the load did not end; see " + outputDirectory.resolve("load"));
            }
        }
        emulators.checkExitCodes();
        loadShards.checkExitCodes();
    }

    /** Waits for the remaining faults and for lagging validators, then records every order and report. */
    void collectResults() throws IOException, InterruptedException {
        double timeoutSeconds =
                Math.max(MIN_CATCH_UP_SECONDS, scenario.load().getDrainEndSeconds() - clock.getFaultTimeSeconds());
        long minSampleUnixMillis = System.currentTimeMillis() + QUORUM_CHECK_MILLIS;
        ValidatorProcesses.waitUntil(
                () -> clock.getFaultTimeSeconds() > scenario.computeLastChangeSeconds()
                        && supervisors.stream().allMatch(supervisor -> isUpToDate(supervisor, minSampleUnixMillis)),
                Duration.ofMillis(Math.round(timeoutSeconds * 1000)));
        LOGGER.info("reading the orders up to position={}", findEndPosition());
        collectors.parallelStream().forEach(collector -> collector.collectResults(getResultsDirectory()));
        supervisors.forEach(ValidatorSupervisor::stopSupervising);
        supervisors.parallelStream().forEach(ValidatorSupervisor::close);
        emulators.closeInputs();
        ValidatorProcesses.waitUntil(emulators::haveAllExited, EMULATOR_EXIT_TIMEOUT);
    }

    /** Idempotent, and safe to call from a shutdown hook while another thread starts the cluster. */
    @Override
    public synchronized void close() {
        isClosed = true;
        loadShards.close();
        supervisors.forEach(ValidatorSupervisor::stopSupervising);
        supervisors.forEach(ValidatorSupervisor::close);
        emulators.close();
        try {

            Directories.deleteTree(workDirectory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized DealtCluster writeCluster(int basePort, int linkPort) throws IOException {
        checkNotClosed();
        if (LinkPlan.isEmulationNeeded(scenario)) {
            linkPlan = new LinkPlan(scenario, linkPort);
        }
        addresses = ValidatorAddresses.assignAddresses(
                scenario.countAllValidators(), List.of(ValidatorAddresses.LOOPBACK_HOST), basePort);
        // The prepared genesis file is also the genesis file of the layout.
        PreparedCluster.write(workDirectory, scenario, addresses);
        DealtCluster cluster = PreparedCluster.read(workDirectory, scenario);
        ClusterLayout layout = new ClusterLayout(workDirectory);
        ScenarioKeys keys = new ScenarioKeys(cluster, scenario.planMembership());
        IntStream.range(0, addresses.size()).parallel().forEach(validatorIndex -> {
            try {
                ValidatorFiles.writeFiles(
                        layout,
                        keys,
                        validatorIndex,
                        addresses.get(validatorIndex),
                        createValidatorSettings(validatorIndex));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            TestClusterWriter.initializeStore(layout, cluster.genesis(), validatorIndex);
        });
        return cluster;
    }

    private Map<String, Object> createValidatorSettings(int validatorIndex) {
        Map<String, Object> settings = new LinkedHashMap<>(scenario.validatorSettings());
        for (int peerIndex = 0; linkPlan != null && peerIndex < scenario.countAllValidators(); peerIndex++) {
            if (peerIndex != validatorIndex) {
                settings.put("peer_addresses." + peerIndex, linkPlan.getPeerAddress(validatorIndex, peerIndex));
            }
        }
        return settings;
    }

    private void startEmulators() throws IOException, InterruptedException {
        Path genesisFile = PreparedCluster.getGenesisFile(workDirectory);
        for (int shardIndex = 0; linkPlan != null && shardIndex < linkPlan.getShardCount(); shardIndex++) {
            emulators.startChild(
                    "shard-" + shardIndex,
                    "emulate-links",
                    scenarioFile,
                    "--genesis=" + genesisFile,
                    "--port=" + linkPlan.port(),
                    "--shard=" + shardIndex);
        }
        emulators.waitUntilReady(START_TIMEOUT);
    }

    private synchronized void startValidator(int validatorIndex, List<String> jvmOptions, @Nullable SharedJvm sharedJvm)
            throws IOException {
        checkNotClosed();
        ValidatorSetup setup = new ValidatorSetup(
                scenario,
                scenarioFile,
                workDirectory,
                validatorIndex,
                new ClusterLayout(workDirectory),
                addresses.get(validatorIndex).metricsAddress(),
                ValidatorSetup.resolveOutputDirectory(outputDirectory, validatorIndex),
                jvmOptions,
                false,
                sharedJvm);
        supervisors.add(new ValidatorSupervisor(setup, clock));
    }

    private void startLoadShards(int site, int connectionCount) throws IOException {
        boolean hasReader = scenario.load().sealsInstructions()
                || scenario.listReaders().stream().anyMatch(reader -> reader.site() == site);
        int partCount = Math.max(hasReader ? 1 : 0, Math.ceilDiv(connectionCount, MAX_CONNECTIONS_PER_SHARD));
        List<Object> arguments = new ArrayList<>(List.of(
                "load",
                scenarioFile,
                "--cluster-dir=" + workDirectory,
                "--results-dir=" + getResultsDirectory(),
                "--record-stride=" + recordStride,
                "--site=" + site,
                "--part-count=" + partCount));
        LinkPlan plan = linkPlan;
        if (plan != null) {
            List<String> lines = IntStream.range(0, scenario.countAllValidators())
                    .mapToObj(validatorIndex ->
                            plan.getClientAddress(site, validatorIndex).toString())
                    .toList();
            arguments.add("--addresses=" + Files.write(workDirectory.resolve("addresses-" + site + ".txt"), lines));
        }
        for (int partIndex = 0; partIndex < partCount; partIndex++) {
            List<Object> partArguments = new ArrayList<>(arguments);
            partArguments.add("--part=" + partIndex);
            loadShards.startChild("site-%s-part-%s".formatted(site, partIndex), partArguments.toArray());
        }
    }

    private Path getResultsDirectory() {
        return outputDirectory.resolve("results");
    }

    private void checkNotClosed() {
        if (isClosed) {
            throw new CommandException("the run was interrupted");
        }
    }

    private long findEndPosition() {
        return supervisors.stream()
                .filter(supervisor -> scenario.isHonest(supervisor.getSetup().validatorIndex()))
                .flatMap(supervisor -> supervisor.findCurrentSample().stream())
                .mapToLong(sample -> sample.getValue(MetricsSample.Column.NEXT_POSITION))
                .max()
                .orElse(0);
    }

    private boolean isUpToDate(ValidatorSupervisor supervisor, long minUnixMillis) {
        return !supervisor.isUnimpaired()
                || supervisor
                        .findCurrentSample()
                        .filter(sample -> sample.unixMillis() >= minUnixMillis
                                && sample.hasWholeHistory()
                                && sample.getValue(MetricsSample.Column.NEXT_POSITION) >= findEndPosition())
                        .isPresent();
    }

    private static boolean isReady(ValidatorSupervisor supervisor) {
        return supervisor.findCurrentSample().filter(MetricsSample::isActive).isPresent()
                && HealthProbe.isReady(supervisor.getSetup().metricsAddress());
    }
}
