package org.nauset.validator.runtime;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.epoch.EpochRunner;
import org.nauset.consensus.epoch.RunnerPorts;
import org.nauset.consensus.epoch.StoredProofs;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.metrics.MetricRegistry;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.storage.LogStore;
import org.nauset.storage.StartReserve;
import org.nauset.storage.StoreExecutors;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.validator.api.ApiContext;
import org.nauset.validator.api.ApiLimits;
import org.nauset.validator.api.ApiServer;
import org.nauset.validator.api.ClientDirectory;
import org.nauset.validator.api.EntryOwners;
import org.nauset.validator.config.DirectorySecretStore;
import org.nauset.validator.config.FileSigningWitness;
import org.nauset.validator.config.StorageConfig;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.config.ValidatorCredentials;
import org.nauset.validator.monitoring.ConsensusMetrics;
import org.nauset.validator.monitoring.EpochMetrics;
import org.nauset.validator.monitoring.LatencyHistograms;
import org.nauset.validator.monitoring.MonitoringServer;
import org.nauset.validator.monitoring.ServiceMetrics;
import org.nauset.validator.monitoring.StorageMetrics;
import org.nauset.validator.monitoring.TransportMetrics;
import org.nauset.validator.peer.PeerTransport;
import org.nauset.validator.peer.SocketTransport;
import org.nauset.validator.peer.TransportSettings;
import org.nauset.validator.submission.NonceQueue;
import org.nauset.validator.submission.SubmissionQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, connects and starts the parts of a validator. Everything that needs closing goes on the resource stack. */
final class ValidatorAssembly {
    private static final Logger LOGGER = LoggerFactory.getLogger(ValidatorAssembly.class);
    private static final Duration CONSENSUS_STOP_TIMEOUT = Duration.ofSeconds(5);

    private final ValidatorConfig config;
    private final ValidatorExtensions extensions;
    private final Termination termination;
    private final ResourceStack resources;
    private final ThreadPools threadPools;
    private final SignatureSchemes schemes = new NativeSignatureSchemes();
    private final SigningContext signingContext;
    private final SecretStore secretStore;
    private final EpochSecrets secrets;
    private final OwnCertificate certificate;
    private final Clock clock = new SystemClock();
    private final WakeUpSignal signal;
    private final MetricRegistry metrics = new MetricRegistry();
    private final LatencyHistograms histograms = LatencyHistograms.register(metrics);
    /** Set before the consensus thread starts. The server needs the core's registry, so it is created after the core. */
    private @Nullable ApiServer apiServer;

    /** Set before the transport starts. */
    private @Nullable EpochRunner epochRunner;

    ValidatorAssembly(
            ValidatorConfig config, ValidatorExtensions extensions, Termination termination, ResourceStack resources) {
        this.config = config;
        this.extensions = extensions;
        this.termination = termination;
        this.resources = resources;
        signal = new WakeUpSignal(TimeUnit.MILLISECONDS.toNanos(config.inputPollIntervalMillis()));
        threadPools = new ThreadPools(termination::reportFailure);
        signingContext = config.genesis().computeSigningContext();
        ValidatorCredentials credentials = config.credentials();
        secretStore = new DirectorySecretStore(credentials.epochKeyDirectory());
        secrets = new EpochSecrets(secretStore, schemes, credentials.validatorKey(), credentials.genesisShares());
        certificate = new OwnCertificate(config, signingContext, secrets);
    }

    /** Returns once the log is replayed and all ports are open. */
    StatusPublisher startValidator() {
        UpgradeCheck.checkProtocolVersion(config, readNewestCommittee());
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
        NonceQueue nonces = new NonceQueue(submissions, signal::wakeUp);
        EpochRunner runner = createRunner(new RunnerPorts(
                clock,
                new TimedTaskRunner(
                        tasks,
                        nanos -> submissions.recordVerificationWork(
                                nanos / config.threadCounts().verificationThreadCount())),
                transport,
                store,
                secretStore,
                new FileSigningWitness(config.credentials().epochKeyDirectory(), signingContext.clusterId()),
                nonces,
                block -> Objects.requireNonNull(apiServer).handleCertifiedBlock(block),
                (cluster, committeeIndex) -> {
                    submissions.setCommittee(cluster.getCommittee());
                    extensions.handleEpochStart(cluster);
                    return new TimedCoreDecorator(extensions, committeeIndex, histograms);
                }));
        StatusPublisher publisher =
                new StatusPublisher(config, runner, new StatusSampler(transport::isConnected, store), signal::wakeUp);
        ApiServer server = createApiServer(new ApiContext(
                config.genesis(),
                signingContext,
                config.validatorIndex(),
                submissions,
                nonces,
                new EntryOwners(new LocalDisk(config.storage().dataDirectory())),
                ClientDirectory.fromRegistry(runner.getClientRegistry()),
                store.getArchive(),
                publisher::getStatus,
                publisher,
                termination::reportFailure));
        publisher.setEpochListener((previous, current) -> {
            server.handleEpochChange(previous, current);
            tasks.runTask(
                    TaskRunner.Priority.BACKGROUND,
                    () -> certificate.updateCertificate(runner.getEpochChain(), current.change()),
                    hasChanged -> {
                        if (hasChanged) {
                            transport.renewConnections();
                        }
                    });
        });
        ConsensusLoop.Inputs inputs = new ConsensusLoop.Inputs(signal, storeCallbacks, tasks, transport);
        startConsensusThread(
                new ConsensusLoop(runner, clock, inputs, extensions, publisher, histograms.consensusStep()));

        EpochStatus epoch = publisher.getStatus().epoch();
        certificate.updateCertificate(runner.getEpochChain(), epoch.change());
        warnOfUnusedAddresses(runner.getEpochChain().getNewest().committee());
        transport.start();
        listenForClients(server);
        EpochMetrics.register(
                metrics,
                publisher::getStatus,
                List.of(
                        ConsensusMetrics.register(
                                metrics, config.validatorIndex(), publisher::getStatus, transport::isConnected),
                        TransportMetrics.register(metrics, transport, config.validatorIndex()),
                        ServiceMetrics.register(metrics, server, submissions, publisher::getStatus)));
        StorageMetrics.register(metrics, store);
        health.markStarted(publisher);
        return publisher;
    }

    private HealthChecks startMonitoring() {
        HealthChecks health = new HealthChecks(termination);
        resources.addCleanup(metrics);
        resources.addCleanup(extensions.registerProcessMetrics(metrics));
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
        return resources.addResource(StartReserve.openStore(disk, settings, executors));
    }

    private Executor createStoreExecutor(String poolName, int threadCount) {
        ExecutorService executor = threadPools.createExecutor(poolName, threadCount);
        resources.addCleanup(() -> ThreadPools.stopExecutor(executor));
        return executor;
    }

    private PeerTransport createTransport() {
        TransportSettings settings = new TransportSettings(
                signingContext,
                config.validatorIndex(),
                certificate.getKeyManager(),
                config.network().peerListenAddress(),
                config.network().peerAddresses(),
                config.threadCounts().peerThreadCount(),
                config.roundIntervalMillis(),
                config.network().syncBytesPerSecond());
        return resources.addResource(new PeerTransport(
                settings,
                frame -> Objects.requireNonNull(epochRunner).verifyFrame(frame),
                threadPools::createThreadFactory,
                signal::wakeUpDeferrably,
                termination::reportFailure));
    }

    private Committee readNewestCommittee() {
        try {
            return new StoredProofs(config.genesis(), secretStore, schemes)
                    .getChain()
                    .appendLaterEpochs(config.importedProofs())
                    .getNewest()
                    .committee();
        } catch (MalformedException exception) {
            throw new ConfigException(
                    config.credentials().epochKeyDirectory(), String.valueOf(exception.getMessage()), exception);
        }
    }

    private EpochRunner createRunner(RunnerPorts ports) {
        try {
            epochRunner = new EpochRunner(
                    config.genesis(), schemes, this::createCoreSettings, secrets, config.importedProofs(), ports);
        } catch (MalformedException exception) {
            throw new ConfigException(
                    config.credentials().epochKeyDirectory(), String.valueOf(exception.getMessage()), exception);
        }
        return epochRunner;
    }

    private CoreSettings createCoreSettings(Committee committee) {
        int roundIntervalMillis = config.computeRoundIntervalMillis(committee);
        return extensions.decorateSettings(
                CoreSettings.createDefaults(config.validatorIndex(), new SecureRandom().nextLong())
                        .withRoundIntervals(
                                roundIntervalMillis, Math.max(roundIntervalMillis, config.idleRoundIntervalMillis()))
                        .withTuning(config.tuning())
                        .withHighLoad(config.highLoad()));
    }

    /** This is no error, because an operator may set the address of a member before the change that adds it. */
    private void warnOfUnusedAddresses(Committee committee) {
        config.network().peerAddresses().keySet().stream()
                .filter(index -> committee.findMember(index) == null)
                .forEach(index -> LOGGER.warn(
                        "peer_addresses.{} names no member of epoch={}, whose indexes are {}",
                        index,
                        committee.epoch(),
                        committee.listMemberIndexes()));
    }

    private ApiServer createApiServer(ApiContext context) {
        EventLoopGroup eventLoops = SocketTransport.createEventLoops(
                config.threadCounts().clientThreadCount(), threadPools.createThreadFactory("client"));
        resources.addCleanup(() -> SocketTransport.stopEventLoops(eventLoops));
        apiServer = new ApiServer(
                context,
                config.network().clientListenAddress().resolveAddress(),
                certificate.getKeyManager(),
                eventLoops,
                SocketTransport.getServerChannelType(),
                extensions.getInterceptors(),
                ApiLimits.createDefaults(DescriptorBudget.computeMaxClientConnectionCount(
                        context.epochs().getEpochChain().getNewest().committee().getValidatorCount(),
                        ApiLimits.DEFAULT_MAX_CONNECTION_COUNT)));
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
