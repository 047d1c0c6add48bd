package org.nauset.validator.runtime;

import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.epoch.EpochRunner;
import org.nauset.consensus.epoch.RunnerPorts;
import org.nauset.consensus.port.CoreDecorator;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.storage.LogStore;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.validator.api.ApiContext;
import org.nauset.validator.api.ApiServer;
import org.nauset.validator.api.ClientDirectory;
import org.nauset.validator.api.EntryOwners;
import org.nauset.validator.config.DirectorySecretStore;
import org.nauset.validator.config.FileSigningWitness;
import org.nauset.validator.config.ObserverSettings;
import org.nauset.validator.monitoring.EpochMetrics;
import org.nauset.validator.monitoring.MonitoringServer;
import org.nauset.validator.monitoring.ObserverMetrics;
import org.nauset.validator.monitoring.ServiceMetrics;
import org.nauset.validator.monitoring.StorageMetrics;
import org.nauset.validator.peer.ObserverTransport;
import org.nauset.validator.submission.NonceQueue;
import org.nauset.validator.submission.SubmissionQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, connects and starts the parts of an observer. Everything that needs closing goes on the resource stack. */
final class ObserverAssembly {
    private static final Logger LOGGER = LoggerFactory.getLogger(ObserverAssembly.class);

    private record StartedParts(ObserverTransport transport, StatusPublisher publisher, ApiServer server) {}

    private final ObserverSettings settings;
    private final Termination termination;
    private final ResourceStack resources;
    private final NodeAssembly node;

    /** Set before the transport starts. */
    private @Nullable EpochRunner epochRunner;

    /** Set once the observer has started. */
    private volatile @Nullable StartedParts startedParts;

    ObserverAssembly(ObserverSettings settings, Termination termination, ResourceStack resources) {
        this.settings = settings;
        this.termination = termination;
        this.resources = resources;
        node = new NodeAssembly(settings.threadCounts(), 0, ValidatorExtensions.NONE, termination, resources);
    }

    /** Returns once the log is replayed and all ports are open. */
    StatusPublisher startObserver(ObserverTransport.Factory transportFactory) {
        Genesis genesis = settings.genesis();
        HealthChecks health = new HealthChecks(termination);
        node.startMonitoring(settings.metricsListenAddress(), (path, query) -> checkHealth(health, path, query));
        LogStore store = node.openStore(settings.storage(), genesis, settings.memberIndex());
        if (!settings.isDemoted()
                && SigningState.isOriginalRecord(store.getSafetyRecords().get(SigningState.RECORD_KEY))) {
            throw new ConfigException(
                    settings.storage().dataDirectory(),
                    "holds a validator's signing record, which an observer would erase. If it is a copy, or that validator now runs elsewhere, first run `nauset validator mark-recovering` on it. A promoted standby that has lost its state_directory can also use `nauset validator run`");
        }
        // The validator's keys can sign elsewhere from now on, so a promotion must not trust the record.
        SigningState.eraseRecord(store);
        CompletableFuture<Boolean> isErasureDurable = new CompletableFuture<>();
        termination.addListener(() -> isErasureDurable.complete(false));
        store.requestSync(() -> isErasureDurable.complete(true));

        PooledTaskRunner tasks = node.createTaskRunner();
        ObserverTransport transport = resources.addResource(transportFactory.createTransport(
                frame -> Objects.requireNonNull(epochRunner).verifyFrame(frame), node.signal::wakeUp));
        SubmissionQueue submissions =
                new SubmissionQueue(genesis, settings.memberIndex(), node.clock, () -> {}, _ -> {});
        NonceQueue nonces = new NonceQueue(submissions, () -> {});
        EpochRunner runner = createRunner(tasks, transport, store, nonces);
        StatusPublisher publisher = node.createPublisher(runner, transport, store);
        SigningContext signingContext = genesis.computeSigningContext();
        ApiServer server = node.createApiServer(
                new ApiContext(
                        genesis,
                        signingContext,
                        Member.OBSERVER_INDEX,
                        Bytes.wrap(settings.readerKey().getPublicKey()),
                        submissions,
                        nonces,
                        new EntryOwners(new LocalDisk(settings.storage().dataDirectory())),
                        ClientDirectory.fromRegistry(runner.getClientRegistry()),
                        store.getArchive(),
                        publisher::getStatus,
                        publisher,
                        termination::reportFailure),
                settings.clientListenAddress(),
                TlsIdentity.generate(signingContext, Member.OBSERVER_INDEX, settings.readerKey())
                        .createKeyManager());
        publisher.setEpochListener(server::handleEpochChange);
        node.startConsensusThread(runner, tasks, transport, publisher);
        if (!isErasureDurable.join()) {
            throw new IllegalStateException("the observer stopped before its first sync");
        }

        transport.start();
        node.listenForClients(server, settings.clientListenAddress());
        EpochMetrics.register(
                node.metrics,
                publisher::getStatus,
                List.of(
                        ObserverMetrics.register(node.metrics, publisher::getStatus, transport),
                        ServiceMetrics.register(node.metrics, server, submissions, publisher::getStatus)));
        StorageMetrics.register(node.metrics, store);
        health.markStarted(publisher);
        startedParts = new StartedParts(transport, publisher, server);
        return publisher;
    }

    private EpochRunner createRunner(TaskRunner tasks, ObserverTransport transport, LogStore store, NonceQueue nonces) {
        SignatureSchemes schemes = new NativeSignatureSchemes();
        SecretStore proofStore = new DirectorySecretStore(settings.proofDirectory());
        RunnerPorts ports = new RunnerPorts(
                node.clock,
                tasks,
                transport,
                store,
                proofStore,
                new FileSigningWitness(
                        settings.proofDirectory(),
                        settings.genesis().computeSigningContext().clusterId()),
                nonces,
                node::publishBlock,
                (_, _) -> CoreDecorator.NONE);
        Function<List<EpochProof>, EpochRunner> runnerFactory = importedProofs -> new EpochRunner(
                settings.genesis(),
                schemes,
                _ -> CoreSettings.createDefaults(Member.OBSERVER_INDEX, new SecureRandom().nextLong()),
                new EpochSecrets(proofStore, schemes, settings.readerKey(), null),
                importedProofs,
                ports);
        try {
            try {
                epochRunner = runnerFactory.apply(settings.importedProofs());
            } catch (SecretStoreException exception) {
                // Only a running observer frees a full disk. Its core requests the proofs again.
                LOGGER.warn("The newer epochs of epoch_file are not stored yet: {}", exception.getMessage());
                epochRunner = runnerFactory.apply(List.of());
            }
        } catch (MalformedException exception) {
            throw new ConfigException(settings.proofDirectory(), String.valueOf(exception.getMessage()), exception);
        }
        return epochRunner;
    }

    private MonitoringServer.@Nullable Health checkHealth(HealthChecks health, String path, String query) {
        StartedParts started = startedParts;
        MonitoringServer.Health result = health.checkHealth(path, query);
        return switch (path) {
            case "/maintenancez" -> new MonitoringServer.Health(true, "ordering does not depend on an observer");
            case "/promotionz" -> checkPromotion(started);
            case "/readyz" ->
                result == null || result.isHealthy() || started == null
                        ? result
                        : new MonitoringServer.Health(
                                false,
                                result.detail() + describeLag(started.server()) + "; "
                                        + started.transport().describeLinks());
            default -> result;
        };
    }

    /** The lag is 0 until the first block after a start. */
    private static String describeLag(ApiServer server) {
        long lagSeconds = Math.round(server.computeBlockTimeLagSeconds());
        return lagSeconds == 0 ? "" : "; the newest block is lagSeconds=" + lagSeconds + " behind this host's clock";
    }

    /** No safety depends on this answer. It only keeps two working instances from taking each other's connections. */
    private MonitoringServer.Health checkPromotion(@Nullable StartedParts started) {
        if (started == null) {
            return new MonitoringServer.Health(false, "the observer is replaying its log");
        }
        ObserverTransport transport = started.transport();
        String firstSite = "validatorIndex=" + settings.memberIndex();
        if (transport.isAdvancing(settings.memberIndex())) {
            return new MonitoringServer.Health(
                    false,
                    firstSite
                            + (transport.isConnected(settings.memberIndex())
                                    ? " is running and keeps up with the others"
                                    : " is still being dialled"));
        }
        // An observer that is cut off or refused sees no first site either.
        Committee committee = started.publisher().getStatus().getCommittee();
        long advancingCount = committee.listMemberIndexes().stream()
                .filter(index -> transport.isConnected(index) && transport.isAdvancing(index))
                .count();
        return advancingCount > committee.getFaultBound()
                ? new MonitoringServer.Health(true, firstSite + " reports no new block")
                : new MonitoringServer.Health(
                        false,
                        "the state of " + firstSite + " is unknown, because only validatorCount=" + advancingCount
                                + " report the cluster's height; expected more than " + committee.getFaultBound() + "; "
                                + transport.describeLinks());
    }
}
