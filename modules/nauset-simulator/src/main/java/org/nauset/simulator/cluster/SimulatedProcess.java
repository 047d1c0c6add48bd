package org.nauset.simulator.cluster;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.epoch.EpochRunner;
import org.nauset.consensus.epoch.RunnerPorts;
import org.nauset.consensus.ledger.ClientRecord;
import org.nauset.consensus.ledger.ClientRegistry;
import org.nauset.consensus.ledger.Verdict;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.CoreDecorator;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.port.TaskRunner.Priority;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.FreshnessProof;
import org.nauset.simulator.adversary.ClientTreatment;
import org.nauset.simulator.check.CheckedEnvelopeQueue;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SimulationContext;
import org.nauset.simulator.host.Host;
import org.nauset.simulator.network.NetworkEndpoint;
import org.nauset.validator.api.ClientDirectory;
import org.nauset.validator.api.EnvelopeChecks;
import org.nauset.validator.submission.AdmissionResult;
import org.nauset.validator.submission.CreditAllocator;
import org.nauset.validator.submission.NonceQueue;
import org.nauset.validator.submission.SubmissionQueue;
import org.nauset.validator.submission.SubmissionStatistics;

/** One process of a validator: the production epoch runner, store and submission queue on simulated ports. */
public final class SimulatedProcess implements NetworkEndpoint, Clock, TaskRunner {
    private record Components(EpochRunner runner, ValidatorStore store) {}

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SimulatedValidator validator;
    private final ValidatorOptions options;
    private final ProcessLoop loop;
    private final Host host;
    private final ProcessMonitor monitor;
    private final SubmissionQueue queue;
    private final NonceQueue nonces;
    private final ResharingFilter resharingFilter;

    /** The origin of a monotonic clock is arbitrary, so each process draws one. */
    private long monotonicOffsetMillis;

    private @Nullable Components components;
    private @Nullable CertifiedBlock newestBlock;
    private final ProcessDecorator decorator;
    private @Nullable EpochStatus epochStatus;
    private boolean isStepScheduled;
    private long timerMicros = Long.MAX_VALUE;

    SimulatedProcess(SimulatedCluster cluster, SimulatedValidator validator, ValidatorOptions options) {
        this.cluster = cluster;
        this.context = cluster.context;
        this.validator = validator;
        this.options = options;
        monotonicOffsetMillis = context.random().nextLong(-1_000_000_000, 1_000_000_000);
        loop = new ProcessLoop(context.scheduler(), validator::handleFailure);
        host = options.timing().hostFactory().apply(loop::scheduleAction, context.random());
        monitor = new ProcessMonitor(cluster, validator);
        resharingFilter = validator.isHonest()
                ? new AcknowledgementChecker(validator.getIndex(), validator.getSecretStore())
                : new DealerLies(cluster, validator, this);
        decorator = new ProcessDecorator(
                cluster,
                validator.getIndex(),
                options.parentOverride(),
                network -> monitor.observeNetwork(host.decorateNetwork(network)),
                monitor::createTracer);

        queue = new SubmissionQueue(
                cluster.getGenesis(), validator.getIndex(), this, this::scheduleStep, unusedLatencyMillis -> {});
        nonces = new NonceQueue(queue, this::scheduleStep);
    }

    /** The status after the last step, or null before the first. */
    public @Nullable CoreStatus findStatus() {
        return monitor.findStatus();
    }

    /** Only after the first step. */
    public EpochStatus getEpochStatus() {
        return Objects.requireNonNull(epochStatus);
    }

    /** Only after the first step. */
    public ChangeStatus getChangeStatus() {
        return getComponents().runner().getChangeStatus();
    }

    public SubmissionStatistics getQueueStatistics() {
        return queue.getStatistics();
    }

    CreditAllocator getCredit() {
        return queue.getCredit();
    }

    /** Only after the first step. Read blocks within {@link #runAction}. */
    public BlockArchive getArchive() {
        return getComponents().store().getArchive();
    }

    /** Call at the end of a pause of pauseMillis. The monotonic clock then omits it, like that of a suspended host. */
    public void omitMonotonicTime(long pauseMillis) {
        monotonicOffsetMillis -= pauseMillis;
    }

    /** Runs action as part of the process, so that a storage failure stops it. */
    public void runAction(Runnable action) {
        loop.runAction(action);
    }

    @Override
    public void handleMessage(int peerIndex, VerifiedMessage message) {
        context.traceEvent(() -> "v%s <- v%s %s"
                .formatted(validator.getIndex(), peerIndex, ProcessMonitor.describeMessage(message.getMessage())));
        if (message.getMessage() instanceof ResharingMessage resharing) {
            resharingFilter.observeReceivedMessage(peerIndex, resharing);
        }
        host.receiveMessage(
                peerIndex,
                message.getMessage(),
                () -> runInput(() -> getComponents().runner().handleMessage(peerIndex, message)));
    }

    @Override
    public void handlePeerConnected(int peerIndex) {
        runInput(() -> getComponents().runner().handlePeerConnected(peerIndex));
    }

    @Override
    public long getMonotonicMillis() {
        return monotonicOffsetMillis + context.getNowMicros() / EventScheduler.MICROS_PER_MILLI;
    }

    @Override
    public long getUptimeMillis() {
        return context.getNowMicros() / EventScheduler.MICROS_PER_MILLI;
    }

    @Override
    public long getWallMillis() {
        return validator.getWallMillis();
    }

    @Override
    public <T> void runTask(Priority priority, Supplier<T> task, Consumer<T> onResult) {
        host.runTask(priority, task, result -> runInput(() -> onResult.accept(result)));
    }

    ProcessLoop getLoop() {
        return loop;
    }

    void startCore() {
        int index = validator.getIndex();
        Executor consensusThread = loop.createExecutor(() -> 0);
        ValidatorStore store = validator
                .getDisk()
                .openStore(
                        loop, callback -> consensusThread.execute(() -> runInput(callback)), validator::handleFailure);
        SecretStore secretStore = new ObservedSecretStore(
                validator.getSecretStore(), validator::isKeyDirectoryWritable, cluster::reportChangeStep);
        RunnerPorts ports = new RunnerPorts(
                this,
                this,
                new FilteredMemberNetwork(cluster.network.createMemberPort(index), resharingFilter),
                store,
                secretStore,
                validator.getWitness(),
                validator.isHonest() ? new CheckedEnvelopeQueue(nonces, index) : nonces,
                block -> {
                    newestBlock = block;
                    monitor.handleCertifiedBlock(block);
                    nonces.handleCertifiedBlock(block);
                },
                this::handleEpochStart);
        CoreSettings settings = CoreSettings.createDefaults(
                        index, context.random().nextLong())
                .withRoundIntervals(
                        options.settings().roundIntervalMillis(),
                        options.settings().idleRoundIntervalMillis())
                .withTuning(options.settings().tuning())
                .withHighLoad(options.settings().highLoad());
        EpochRunner runner = new EpochRunner(
                cluster.getGenesis(),
                cluster.keys.clusterContext().getSchemes(),
                _ -> settings,
                validator.createSecrets(secretStore),
                List.of(),
                ports);
        components = new Components(runner, store);
        runner.start();
        monitor.recordStart(runner.getStatus());
        if (!loop.hasEnded()) {
            cluster.network.attachEndpoint(index, this);
            scheduleStep();
        }
    }

    void endProcess() {
        loop.endProcess();
        monitor.recordEnd(queue.getStatistics());
    }

    @Nullable
    ClientTreatment findTreatment() {
        return decorator.findTreatment();
    }

    /** What the client API serves heads from: as in a validator, the archive supplies it until the first block after the start. */
    public @Nullable CertifiedBlock readNewestBlock() {
        return newestBlock != null
                ? newestBlock
                : getArchive().readBlock(Objects.requireNonNull(findStatus()).certifiedHeight());
    }

    public EpochChain getEpochChain() {
        return getComponents().runner().getEpochChain();
    }

    public ClientRegistry getRegistry() {
        return getComponents().runner().getClientRegistry();
    }

    void submitApprovals(ControlRecord record) {
        if (findStatus() == null) {
            return;
        }
        try {
            getComponents().runner().addApprovals(record);
        } catch (MalformedException refusal) {
            // The validator is behind.
            context.coverage().incrementCount("refused_approvals");
        }
    }

    void submitEnvelopes(
            List<Envelope> envelopes, LongConsumer latencyRecorder, BiConsumer<Envelope, ApiError> rejectionHandler) {
        if (!isAcceptingSubmissions()) {
            envelopes.forEach(
                    envelope -> rejectionHandler.accept(envelope, ApiErrors.createError(ErrorCode.UNAVAILABLE, "")));
            return;
        }
        ClientRegistry registry = getRegistry();
        EnvelopeChecks checks = new EnvelopeChecks(
                ClientDirectory.fromRegistry(registry), getEpochStatus().epoch().committee());
        ClientTreatment treatment = findTreatment();
        long submittedMicros = context.getNowMicros();
        for (Envelope envelope : envelopes) {
            int memberIndex = findCallerMember(envelope, checks.committee());
            if (memberIndex < 0 || (treatment != null && treatment.dropsEnvelope(envelope))) {
                continue;
            }
            ApiError error = checks.findEncodingError(envelope);
            error = error != null ? error : checks.findGatewayError(envelope);
            if (error != null) {
                rejectionHandler.accept(envelope, error);
            }
            // A liar also includes what an honest validator keeps out of its queue.
            if (validator.isHonest() && (error != null || checks.isAlreadyFinal(envelope))) {
                continue;
            }
            AdmissionResult result = queue.submitEnvelope(
                    envelope,
                    memberIndex,
                    candidate -> registry.verifyEnvelope(candidate) == Verdict.VALID,
                    (completed, outcome) -> {
                        monitor.checkOutcome(completed, outcome);
                        latencyRecorder.accept(context.getNowMicros() - submittedMicros);
                        if (outcome != EnvelopeOutcome.FINAL && outcome != EnvelopeOutcome.UNKNOWN) {
                            rejectionHandler.accept(completed, checks.createSkipError(completed, outcome));
                        }
                    });
            if (result == AdmissionResult.OVERLOADED) {
                rejectionHandler.accept(envelope, ApiErrors.createError(ErrorCode.OVERLOADED, ""));
            }
        }
    }

    /** Returns the action that cancels the request, or null if it is refused. */
    public @Nullable Runnable requestFreshnessProof(Digest nonce, Consumer<FreshnessProof> proofHandler) {
        return isAcceptingSubmissions() ? nonces.addNonce(nonce, proofHandler) : null;
    }

    private boolean isAcceptingSubmissions() {
        CoreStatus status = findStatus();
        return status != null
                && status.phase() == CoreStatus.Phase.ACTIVE
                && getEpochStatus().role() == EpochStatus.Role.VOTING;
    }

    /** The member of the envelope's signer, or -1 if a real API would not authenticate that signer. */
    private int findCallerMember(Envelope envelope, Committee committee) {
        if (envelope.getKind().isSignedByMember()) {
            int memberIndex = envelope.decodeSigningMember();
            return committee.findMember(memberIndex) == null ? -1 : memberIndex;
        }
        ClientRecord client = getRegistry().findClient(envelope.getClientId());
        return client == null ? -1 : client.getIdentity().memberIndex();
    }

    private CoreDecorator handleEpochStart(ClusterContext epochContext, int committeeIndex) {
        cluster.network.setEpochContext(validator.getIndex(), epochContext);
        monitor.enterEpoch(epochContext.getEpoch());
        queue.setCommittee(epochContext.getCommittee());

        decorator.enterEpoch(epochContext, committeeIndex);
        return decorator;
    }

    private Components getComponents() {
        return Objects.requireNonNull(components);
    }

    private void runInput(Runnable input) {
        host.runInput(() -> loop.runAction(input));
        scheduleStep();
    }

    private void scheduleStep() {
        if (!isStepScheduled) {
            isStepScheduled = true;
            host.scheduleStep(this::runStep);
        }
    }

    private void runStep() {
        isStepScheduled = false;
        EpochRunner runner = getComponents().runner();
        long deadlineMillis = Math.min(runner.runStep(), decorator.runStep());
        monitor.checkStep(runner.getStatus());
        epochStatus = runner.getEpochStatus();
        if (!epochStatus.isUnconfirmed()) {
            validator.recordConfirmation();
        }

        // A deadline that has passed still advances the time, so a core that spins cannot stop the simulation.
        long dueMicros = Math.max(
                (deadlineMillis - monotonicOffsetMillis) * EventScheduler.MICROS_PER_MILLI,
                context.getNowMicros() + 100);
        if (dueMicros < timerMicros) {
            timerMicros = dueMicros;
            loop.scheduleAction(dueMicros - context.getNowMicros(), () -> {
                if (timerMicros == dueMicros) {
                    timerMicros = Long.MAX_VALUE;
                    scheduleStep();
                }
            });
        }
    }
}
