package org.nauset.validator.runtime;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.ConsensusCore;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.message.MessageVerifier;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.protocol.file.ConfigException;
import org.nauset.storage.LogStore;
import org.nauset.storage.StoreExecutors;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.validator.api.ApiContext;
import org.nauset.validator.api.ApiLimits;
import org.nauset.validator.api.ApiServer;
import org.nauset.validator.api.ClientDirectory;
import org.nauset.validator.config.StorageConfig;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.config.ValidatorCredentials;
import org.nauset.validator.monitoring.ConsensusMetrics;
import org.nauset.validator.monitoring.LatencyHistograms;
import org.nauset.validator.monitoring.MetricRegistry;
import org.nauset.validator.monitoring.MonitoringServer;
import org.nauset.validator.monitoring.ProcessMetrics;
import org.nauset.validator.monitoring.ServiceMetrics;
import org.nauset.validator.monitoring.StorageMetrics;
import org.nauset.validator.monitoring.TransportMetrics;
import org.nauset.validator.peer.PeerTransport;
import org.nauset.validator.peer.SocketTransport;
import org.nauset.validator.peer.TransportSettings;
import org.nauset.validator.submission.SubmissionQueue;

/** Creates, connects and starts the parts of a validator. Everything that needs closing goes on the resource stack. */
final class ValidatorAssembly {
    private static final Duration CONSENSUS_STOP_TIMEOUT = Duration.ofSeconds(5);

    private final ValidatorConfig config;
    private final ValidatorExtensions extensions;
    private final Termination termination;
    private final ResourceStack resources;
    private final ThreadPools threadPools;
    private final ClusterContext cluster;
    private final Clock clock = new SystemClock();
    private final WakeUpSignal signal;
    private final MetricRegistry metrics = new MetricRegistry();
    private final LatencyHistograms histograms = LatencyHistograms.register(metrics);
    /** Set before the consensus thread starts. The server needs the core's registry, so it is created after the core. */
    private @Nullable ApiServer apiServer;

    ValidatorAssembly(
            ValidatorConfig config, ValidatorExtensions extensions, Termination termination, ResourceStack resources) {
        this.config = config;
        this.extensions = extensions;
        this.termination = termination;
        this.resources = resources;
        signal = new WakeUpSignal(TimeUnit.MILLISECONDS.toNanos(config.inputPollIntervalMillis()));
        threadPools = new ThreadPools(termination::reportFailure);
        cluster = new ClusterContext(config.genesis(), new NativeSignatureSchemes());
    }

    /** Returns once the log is replayed and all ports are open. */
    StatusPublisher startValidator() {
        HealthChecks health = startMonitoring();
        CallbackQueue storeCallbacks = new CallbackQueue(signal::wakeUp);
        LogStore store = openStore(storeCallbacks);
        PooledTaskRunner tasks = new PooledTaskRunner(threadPools, config.threadCounts(), signal);
        resources.addCleanup(tasks::stopThreads);
        PeerTransport transport = createTransport();
        SubmissionQueue submissions = new SubmissionQueue(
                config.genesis(),
                config.validatorIndex(),
                clock,
                signal::wakeUp,
                millis -> histograms.finality().record(millis, TimeUnit.MILLISECONDS));
        StageTimer stageTimer = new StageTimer(transport, clock, config.validatorIndex(), histograms);
        CorePorts ports = extensions.decoratePorts(new CorePorts(
                clock,
                new TimedTaskRunner(
                        tasks,
                        nanos -> submissions.recordVerificationWork(
                                nanos / config.threadCounts().verificationThreadCount())),
                stageTimer,
                store,
                submissions,
                block -> {
                    Objects.requireNonNull(apiServer).handleCertifiedBlock(block);
                    stageTimer.handleCertifiedBlock(block);
                },
                ParentOverride.NONE));
        ConsensusCore core = createCore(ports);
        StatusPublisher publisher = new StatusPublisher(config, transport, store);
        ApiServer server = createApiServer(new ApiContext(
                config.genesis(),
                cluster.getSigningContext(),
                config.validatorIndex(),
                submissions,
                ClientDirectory.fromRegistry(core.getClientRegistry()),
                ports.store().getArchive(),
                publisher::getStatus,
                publisher::getForkProofs,
                termination::reportFailure));
        ConsensusLoop.Inputs inputs = new ConsensusLoop.Inputs(signal, storeCallbacks, tasks, transport);
        startConsensusThread(
                new ConsensusLoop(core, ports.clock(), inputs, extensions, publisher, histograms.consensusStep()));

        transport.start();
        listenForClients(server);
        ConsensusMetrics.register(
                metrics,
                config.genesis(),
                config.validatorIndex(),
                () -> publisher.getStatus().core(),
                transport::isConnected);
        TransportMetrics.register(metrics, transport, config.genesis().getValidatorCount(), config.validatorIndex());
        ServiceMetrics.register(metrics, server, submissions, publisher::getStatus);
        StorageMetrics.register(metrics, store);
        health.markStarted(publisher);
        return publisher;
    }

    private HealthChecks startMonitoring() {
        HealthChecks health = new HealthChecks(termination);
        resources.addCleanup(metrics);
        resources.addCleanup(new ProcessMetrics(metrics));
        resources.addCleanup(new MonitoringServer(
                config.network().metricsListenAddress(),
                metrics::formatMetrics,
                health::checkHealth,
                threadPools.createThreadFactory("monitoring")));
        return health;
    }

    private LogStore openStore(CallbackQueue callbacks) {
        StorageConfig storage = config.storage();
        StoreSettings settings = storage.createSettings(config.genesis(), config.validatorIndex());
        StoreExecutors executors = new StoreExecutors(
                createStoreExecutor("store-write", 1),
                createStoreExecutor("store-sync", 1),
                createStoreExecutor("store-index", 1),
                createStoreExecutor("store-history", 1),
                createStoreExecutor("store-archive", 1),
                createStoreExecutor("store-archive-read", 4),
                callbacks,
                termination::reportFailure);
        Disk disk = new TimedDisk(extensions.decorateDisk(new LocalDisk(storage.dataDirectory())), histograms.fsync());
        return resources.addResource(LogStore.open(disk, settings, executors));
    }

    private Executor createStoreExecutor(String poolName, int threadCount) {
        ExecutorService executor = threadPools.createExecutor(poolName, threadCount);
        resources.addCleanup(() -> ThreadPools.stopExecutor(executor));
        return executor;
    }

    private PeerTransport createTransport() {
        TransportSettings settings = new TransportSettings(
                config.genesis(),
                cluster.getSigningContext(),
                config.validatorIndex(),
                config.credentials().tlsIdentity(),
                config.network().peerListenAddress(),
                config.network().peerAddresses(),
                config.threadCounts().peerThreadCount(),
                config.roundIntervalMillis(),
                config.network().syncBytesPerSecond());
        return resources.addResource(new PeerTransport(
                settings,
                new MessageVerifier(cluster)::verifyFrame,
                threadPools::createThreadFactory,
                signal::wakeUpDeferrably,
                termination::reportFailure));
    }

    private ConsensusCore createCore(CorePorts ports) {
        CoreSettings settings = CoreSettings.createDefaults(config.validatorIndex(), new SecureRandom().nextLong())
                .withRoundIntervals(config.roundIntervalMillis(), config.idleRoundIntervalMillis())
                .withTuning(config.tuning())
                .withHighLoad(config.highLoad());
        ValidatorCredentials credentials = config.credentials();
        ValidatorKeys keys = new ValidatorKeys(
                credentials.validatorKey(), credentials.beaconShareKey(), credentials.checkpointShareKey());
        return new ConsensusCore(
                cluster,
                extensions.decorateSettings(settings),
                extensions.decorateKeys(keys),
                ports,
                new Ledger(cluster),
                _ -> null);
    }

    private ApiServer createApiServer(ApiContext context) {
        EventLoopGroup eventLoops = SocketTransport.createEventLoops(
                config.threadCounts().clientThreadCount(), threadPools.createThreadFactory("client"));
        resources.addCleanup(() -> SocketTransport.stopEventLoops(eventLoops));
        apiServer = new ApiServer(
                context,
                config.network().clientListenAddress().resolveAddress(),
                config.credentials().tlsIdentity(),
                eventLoops,
                SocketTransport.getServerChannelType(),
                extensions.getInterceptors(),
                ApiLimits.createDefaults(DescriptorBudget.computeMaxClientConnectionCount(
                        config.genesis().getValidatorCount(), ApiLimits.DEFAULT_MAX_CONNECTION_COUNT)));
        return resources.addResource(apiServer);
    }

    private void listenForClients(ApiServer server) {
        try {
            server.start();
        } catch (IOException exception) {
            throw new ConfigException("cannot listen on client_listen_address=%s: %s"
                    .formatted(
                            config.network().clientListenAddress(),
                            Objects.requireNonNullElse(exception.getCause(), exception)));
        }
    }

    private void startConsensusThread(ConsensusLoop loop) {
        CompletableFuture<Boolean> isStarted = new CompletableFuture<>();
        termination.addListener(() -> isStarted.complete(false));
        Thread thread = threadPools
                .createThreadFactory("consensus")
                .newThread(() -> loop.runUntilStopped(termination, () -> isStarted.complete(true)));
        resources.addCleanup(() -> thread.join(CONSENSUS_STOP_TIMEOUT));
        thread.start();
        if (!isStarted.join()) {
            throw new IllegalStateException("the validator stopped while it replayed its log");
        }
    }
}
