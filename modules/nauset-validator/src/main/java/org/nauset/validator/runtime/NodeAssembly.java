package org.nauset.validator.runtime;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.epoch.EpochRunner;
import org.nauset.consensus.port.Clock;
import org.nauset.metrics.MetricRegistry;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.LogStore;
import org.nauset.storage.StartReserve;
import org.nauset.storage.StoreExecutors;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.validator.api.ApiContext;
import org.nauset.validator.api.ApiLimits;
import org.nauset.validator.api.ApiServer;
import org.nauset.validator.config.StorageConfig;
import org.nauset.validator.config.ThreadCounts;
import org.nauset.validator.monitoring.LatencyHistograms;
import org.nauset.validator.monitoring.MonitoringServer;
import org.nauset.validator.peer.NodeTransport;
import org.nauset.validator.peer.SocketTransport;

/** Creates the parts that a validator and an observer have in common. Everything that needs closing goes on the resource stack. */
final class NodeAssembly {
    private static final Duration CONSENSUS_STOP_TIMEOUT = Duration.ofSeconds(5);

    final ThreadPools threadPools;
    final Clock clock = new SystemClock();
    final WakeUpSignal signal;
    final MetricRegistry metrics = new MetricRegistry();
    final LatencyHistograms histograms = LatencyHistograms.register(metrics);

    private final ThreadCounts threadCounts;
    private final ValidatorExtensions extensions;
    private final Termination termination;
    private final ResourceStack resources;
    private final CallbackQueue storeCallbacks;
    private @Nullable ApiServer apiServer;

    NodeAssembly(
            ThreadCounts threadCounts,
            int inputPollIntervalMillis,
            ValidatorExtensions extensions,
            Termination termination,
            ResourceStack resources) {
        this.threadCounts = threadCounts;
        this.extensions = extensions;
        this.termination = termination;
        this.resources = resources;
        signal = new WakeUpSignal(TimeUnit.MILLISECONDS.toNanos(inputPollIntervalMillis));
        threadPools = new ThreadPools(termination::reportFailure);
        storeCallbacks = new CallbackQueue(signal::wakeUp);
    }

    PooledTaskRunner createTaskRunner() {
        PooledTaskRunner tasks = new PooledTaskRunner(threadPools, threadCounts, signal);
        resources.addCleanup(tasks::stopThreads);
        return tasks;
    }

    StatusPublisher createPublisher(EpochRunner runner, NodeTransport transport, LogStore store) {
        return new StatusPublisher(
                termination.getNodeName(), runner, new StatusSampler(transport::isConnected, store), signal::wakeUp);
    }

    /** Called on the consensus thread. */
    void publishBlock(CertifiedBlock block) {
        Objects.requireNonNull(apiServer).handleCertifiedBlock(block);
    }

    void startMonitoring(
            NetworkAddress listenAddress, BiFunction<String, String, MonitoringServer.@Nullable Health> healthCheck) {
        resources.addCleanup(metrics);
        resources.addCleanup(extensions.registerProcessMetrics(metrics));
        resources.addCleanup(new MonitoringServer(
                listenAddress, metrics::formatMetrics, healthCheck, threadPools.createThreadFactory("monitoring")));
    }

    LogStore openStore(StorageConfig storage, Genesis genesis, int memberIndex) {
        StoreSettings settings = storage.createSettings(genesis, memberIndex);
        StoreExecutors executors = new StoreExecutors(
                createStoreExecutor("store-write", 1),
                createStoreExecutor("store-sync", 1),
                createStoreExecutor("store-index", 1),
                createStoreExecutor("store-history", 1),
                createStoreExecutor("store-archive", 1),
                createStoreExecutor("store-archive-read", 4),
                storeCallbacks,
                termination::reportFailure);
        Disk disk = new TimedDisk(extensions.decorateDisk(new LocalDisk(storage.dataDirectory())), histograms.fsync());
        return resources.addResource(StartReserve.openStore(disk, settings, executors));
    }

    private Executor createStoreExecutor(String poolName, int threadCount) {
        ExecutorService executor = threadPools.createExecutor(poolName, threadCount);
        resources.addCleanup(() -> ThreadPools.stopExecutor(executor));
        return executor;
    }

    /** The server needs the core's registry, so it is created after the core, and before the consensus thread starts. */
    ApiServer createApiServer(ApiContext context, NetworkAddress listenAddress, X509ExtendedKeyManager keyManager) {
        EventLoopGroup eventLoops = SocketTransport.createEventLoops(
                threadCounts.clientThreadCount(), threadPools.createThreadFactory("client"));
        resources.addCleanup(() -> SocketTransport.stopEventLoops(eventLoops));
        apiServer = new ApiServer(
                context,
                listenAddress.resolveAddress(),
                keyManager,
                eventLoops,
                SocketTransport.getServerChannelType(),
                extensions.getInterceptors(),
                ApiLimits.createDefaults(DescriptorBudget.computeMaxClientConnectionCount(
                        context.epochs().getEpochChain().getNewest().committee().getValidatorCount(),
                        ApiLimits.DEFAULT_MAX_CONNECTION_COUNT)));
        return resources.addResource(apiServer);
    }

    void listenForClients(ApiServer server, NetworkAddress listenAddress) {
        try {
            server.start();
        } catch (IOException exception) {
            throw new ConfigException("cannot listen on client_listen_address=%s: %s"
                    .formatted(listenAddress, Objects.requireNonNullElse(exception.getCause(), exception)));
        }
    }

    /** Returns once the log is replayed. */
    void startConsensusThread(
            EpochRunner runner, PooledTaskRunner tasks, NodeTransport transport, StatusPublisher publisher) {
        ConsensusLoop.Inputs inputs = new ConsensusLoop.Inputs(signal, storeCallbacks, tasks, transport);
        ConsensusLoop loop =
                new ConsensusLoop(runner, clock, inputs, extensions, publisher, histograms.consensusStep());
        CompletableFuture<Boolean> isStarted = new CompletableFuture<>();
        termination.addListener(() -> isStarted.complete(false));
        Thread thread = threadPools
                .createThreadFactory("consensus")
                .newThread(() -> loop.runUntilStopped(termination, () -> isStarted.complete(true)));
        resources.addCleanup(() -> thread.join(CONSENSUS_STOP_TIMEOUT));
        thread.start();
        if (!isStarted.join()) {
            throw new IllegalStateException("the node stopped while it replayed its log");
        }
    }
}
