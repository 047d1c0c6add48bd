package org.nauset.validator.runtime;

import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.epoch.EpochRunner;
import org.nauset.consensus.epoch.RunnerPorts;
import org.nauset.consensus.epoch.StoredProofs;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.storage.LogStore;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.validator.api.ApiContext;
import org.nauset.validator.api.ApiServer;
import org.nauset.validator.api.ClientDirectory;
import org.nauset.validator.api.EntryOwners;
import org.nauset.validator.api.ServiceStatus;
import org.nauset.validator.config.FileSigningWitness;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.config.ValidatorCredentials;
import org.nauset.validator.monitoring.ConsensusMetrics;
import org.nauset.validator.monitoring.EpochMetrics;
import org.nauset.validator.monitoring.ServiceMetrics;
import org.nauset.validator.monitoring.StorageMetrics;
import org.nauset.validator.monitoring.TransportMetrics;
import org.nauset.validator.peer.PeerTransport;
import org.nauset.validator.peer.TransportSettings;
import org.nauset.validator.peer.YieldPolicy;
import org.nauset.validator.submission.NonceQueue;
import org.nauset.validator.submission.SubmissionQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, connects and starts the parts of a validator. Everything that needs closing goes on the resource stack. */
final class ValidatorAssembly {
    private static final Logger LOGGER = LoggerFactory.getLogger(ValidatorAssembly.class);

    private final ValidatorConfig config;
    private final ValidatorExtensions extensions;
    private final Termination termination;
    private final ResourceStack resources;
    private final NodeAssembly node;
    private final SignatureSchemes schemes = new NativeSignatureSchemes();
    private final SigningContext signingContext;
    private final SecretStore secretStore;
    private final EpochSecrets secrets;
    private final OwnCertificate certificate;

    /** Set before the transport starts. */
    private @Nullable EpochRunner epochRunner;

    ValidatorAssembly(
            ValidatorConfig config, ValidatorExtensions extensions, Termination termination, ResourceStack resources) {
        this.config = config;
        this.extensions = extensions;
        this.termination = termination;
        this.resources = resources;
        node = new NodeAssembly(
                config.threadCounts(), config.inputPollIntervalMillis(), extensions, termination, resources);
        signingContext = config.genesis().computeSigningContext();
        ValidatorCredentials credentials = config.credentials();
        secretStore = credentials.secretStore();
        secrets = new EpochSecrets(secretStore, schemes, credentials.validatorKey(), credentials.genesisShares());
        certificate = new OwnCertificate(config, signingContext);
    }

    /** Returns once the log is replayed and all ports are open. */
    StatusPublisher startValidator(@Nullable SigningKey observerKey) {
        UpgradeCheck.checkProtocolVersion(config, readNewestCommittee());
        HealthChecks health = new HealthChecks(termination, config.credentials().secretStore()::findLostSecret);
        node.startMonitoring(config.network().metricsListenAddress(), health::checkHealth);
        LogStore store = node.openStore(config.storage(), config.genesis(), config.validatorIndex());
        // The store's lock excludes another process.
        config.credentials().wrapPlaintextSecrets();
        PooledTaskRunner tasks = node.createTaskRunner();
        PeerTransport transport = createTransport();
        SubmissionQueue submissions = new SubmissionQueue(
                config.genesis(),
                config.validatorIndex(),
                node.clock,
                node.signal::wakeUp,
                millis -> node.histograms.finality().record(millis, TimeUnit.MILLISECONDS));
        NonceQueue nonces = new NonceQueue(submissions, node.signal::wakeUp);
        EpochRunner runner = createRunner(new RunnerPorts(
                node.clock,
                new TimedTaskRunner(
                        tasks,
                        nanos -> submissions.recordVerificationWork(
                                nanos / config.threadCounts().verificationThreadCount())),
                transport,
                store,
                secretStore,
                new FileSigningWitness(config.credentials().epochKeyDirectory(), signingContext.clusterId()),
                nonces,
                node::publishBlock,
                (cluster, committeeIndex) -> {
                    submissions.setCommittee(cluster.getCommittee());
                    extensions.handleEpochStart(cluster);
                    return new TimedCoreDecorator(extensions, committeeIndex, node.histograms);
                }));
        StatusPublisher publisher = node.createPublisher(runner, transport, store);
        ApiServer server = node.createApiServer(
                new ApiContext(
                        config.genesis(),
                        signingContext,
                        config.validatorIndex(),
                        observerKey == null ? null : Bytes.wrap(observerKey.getPublicKey()),
                        submissions,
                        nonces,
                        new EntryOwners(new LocalDisk(config.storage().dataDirectory())),
                        ClientDirectory.fromRegistry(runner.getClientRegistry()),
                        store.getArchive(),
                        publisher::getStatus,
                        publisher,
                        termination::reportFailure),
                config.network().clientListenAddress(),
                createClientKeyManager(observerKey));
        publisher.setEpochListener((previous, current) -> {
            server.handleEpochChange(previous, current);
            certificate.scheduleUpdate(tasks, runner::getEpochChain, current.change(), transport::renewConnections);
        });
        node.startConsensusThread(runner, tasks, transport, publisher);

        EpochStatus epoch = publisher.getStatus().epoch();
        certificate.updateCertificate(runner.getEpochChain(), epoch.change());
        warnOfUnusedAddresses(runner.getEpochChain().getNewest().committee());
        transport.setYieldPolicy(() -> selectYieldPolicy(publisher.getStatus()));
        transport.start();
        node.listenForClients(server, config.network().clientListenAddress());
        EpochMetrics.register(
                node.metrics,
                publisher::getStatus,
                List.of(
                        ConsensusMetrics.register(
                                node.metrics, config.validatorIndex(), publisher::getStatus, transport::isConnected),
                        TransportMetrics.register(node.metrics, transport, config.validatorIndex()),
                        ServiceMetrics.register(node.metrics, server, submissions, publisher::getStatus)));
        StorageMetrics.register(node.metrics, store);
        health.markStarted(publisher);
        return publisher;
    }

    private X509ExtendedKeyManager createClientKeyManager(@Nullable SigningKey observerKey) {
        return observerKey == null
                ? certificate.getKeyManager()
                : new ServerNameKeyManager(
                        certificate.getKeyManager(),
                        TlsIdentity.generate(signingContext, Member.OBSERVER_INDEX, observerKey)
                                .createKeyManager(),
                        TlsIdentity.getServerName(Member.OBSERVER_INDEX));
    }

    /** A process whose keys another one has taken over recovers, or lacks the shares that the other has received since. */
    private static YieldPolicy selectYieldPolicy(ServiceStatus status) {
        CoreStatus core = status.core();
        if (core.phase() == CoreStatus.Phase.RECOVERING || status.epoch().role() == EpochStatus.Role.OBSERVING) {
            return YieldPolicy.GRADUALLY;
        }
        // A pause or a lag stops the signing too, but only connections can end that.
        boolean hasLocalFault = status.isDiskFull() || core.isOwnUnitPending();
        return core.maintenance().hasStoppedSigning() && hasLocalFault ? YieldPolicy.AT_ONCE : YieldPolicy.NEVER;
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
                frame -> extensions.observeDecodedMessage(
                        Objects.requireNonNull(epochRunner).verifyFrame(frame)),
                node.threadPools::createThreadFactory,
                node.signal::wakeUpDeferrably,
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
}
