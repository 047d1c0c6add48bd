package org.nauset.consensus.epoch;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.ConsensusCore;
import org.nauset.consensus.block.CertifiedChain;
import org.nauset.consensus.block.EpochEnd;
import org.nauset.consensus.block.ReplicatedState;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.ledger.ClientRegistry;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.EpochProofReply;
import org.nauset.consensus.message.EpochProofRequest;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.resharing.ChangeDriver;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.protocol.version.ProtocolRules;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One validator's protocol logic across epochs; docs/epochs.md has the rules. Peers are named by member index. Methods belong
 * to the consensus thread unless they say otherwise. An exception must stop the validator.
 *
 * <p>When a core reaches a state of a later epoch, the runner stops it. It then makes the epoch's proof, the log and the
 * entered epoch durable, in this order, and starts the next core from the snapshot. A start after a crash repeats the
 * remaining steps.
 */
public final class EpochRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(EpochRunner.class);

    /** Between two cores, retention must still be able to free a full disk. */
    private static final long MAINTENANCE_INTERVAL_MILLIS = 50;

    private static final long KEY_DIRECTORY_RETRY_MILLIS = 1000;
    private static final long WARNING_INTERVAL_MILLIS = 30_000;

    private final Genesis genesis;
    private final SignatureSchemes schemes;
    private final RunnerPorts ports;
    private final RunnerContext context;
    private final StoredProofs proofs;
    private final PeerDirectory directory;
    private final ProofExchange proofExchange;
    private final FollowerService followers;
    private final EarlyMessages earlyMessages = new EarlyMessages();
    private final BitSet reportedOutdatedMembers = new BitSet();
    private final ClusterContext storedCluster;
    private volatile @Nullable EpochSession session;

    // The inputs of the directory's latest update.
    private int publishedEpoch;
    private long publishedCounter;

    /** Repeats the write that the key directory has refused. No core runs meanwhile. */
    private @Nullable Runnable pendingRetry;

    private long retryMillis;
    private boolean isKeyDirectoryUnwritable;
    private long nextWarningMillis = Long.MIN_VALUE;

    /**
     * Reads the stored proofs.
     *
     * @param settings by committee; their validator index is the member index, or {@link Member#OBSERVER_INDEX}
     * @param importedProofs in ascending order of epoch
     * @throws MalformedException if a proof is invalid, or if the store is in an epoch without one
     */
    public EpochRunner(
            Genesis genesis,
            SignatureSchemes schemes,
            Function<Committee, CoreSettings> settings,
            EpochSecrets secrets,
            List<EpochProof> importedProofs,
            RunnerPorts ports) {
        this.genesis = genesis;
        this.schemes = schemes;
        this.ports = ports;
        proofs = new StoredProofs(genesis, ports.secretStore(), schemes);
        importedProofs.forEach(proofs::addProof);
        storedCluster = createCluster(readStoredEpoch());
        int ownIndex = settings.apply(storedCluster.getCommittee()).validatorIndex();
        Ledger ledger = new Ledger(storedCluster);
        directory = new PeerDirectory(ports.network());
        context = new RunnerContext(ownIndex, settings, secrets, proofs, ledger, directory, ports);
        proofExchange = new ProofExchange(proofs, ports);
        followers = new FollowerService(ownIndex, directory, ports);
    }

    /** Rebuilds the state from the store, which must have been synced since it was opened. */
    public void start() {
        startStoredEpoch(storedCluster);
        for (EpochEnd end;
                !getSession().isStopped() && (end = getSession().core.getChain().findEnd()) != null; ) {
            try {
                proofs.addProof(Objects.requireNonNull(end.proof()));
            } catch (SecretStoreException exception) {
                // The first step repeats the write.
                reportKeyDirectoryFailure(exception);
                return;
            }
            getSession().stop();
            ports.store().saveSnapshot(end.snapshot());
            startStoredEpoch(createCluster(end.nextEpoch()));
        }
    }

    /**
     * Thread-safe, once the runner has started.
     *
     * @throws MalformedException with the reason, if no honest validator would send frame
     */
    public VerifiedMessage verifyFrame(Bytes frame) {
        return getSession().verifier.verifyFrame(frame);
    }

    public void handlePeerConnected(int memberIndex) {
        getSession().handlePeerConnected(memberIndex);
        followers.sendStatus(memberIndex, getSession());
    }

    public void handleMessage(int memberIndex, VerifiedMessage verified) {
        EpochSession current = getSession();
        if (current.isOutdated(memberIndex)) {
            warnOfOutdatedMember(memberIndex);
            return;
        }
        proofExchange.observeEpoch(memberIndex, verified.getEpoch());
        switch (verified.getMessage()) {
            case EpochProofRequest request -> proofExchange.handleRequest(memberIndex, request);
            case EpochProofReply reply -> proofExchange.handleReply(memberIndex, reply);
            case ResharingMessage message -> current.driver.handleMessage(memberIndex, message);
            case BlockRequest request
            when !current.servesMember(memberIndex) ->
                followers.handleBlockRequest(
                        memberIndex, request, current.core.getChain().getCertifiedHeight());
            case SnapshotRequest request
            when !current.servesMember(memberIndex) -> followers.handleSnapshotRequest(memberIndex, request);
            case PeerMessage message
            when message.getType().isValidInAnyEpoch() -> current.handleMessage(memberIndex, verified);
            default -> routeByEpoch(memberIndex, verified);
        }
    }

    /** Does the work that the input so far allows. Returns the monotonic time by which to call it again. */
    public long runStep() {
        EpochSession current = getSession();
        long nowMillis = ports.clock().getMonotonicMillis();
        long deadlineMillis = nowMillis + MAINTENANCE_INTERVAL_MILLIS;
        if (current.isStopped()) {
            ports.store().runMaintenance(nowMillis);
            Runnable retry = pendingRetry;
            if (retry != null && nowMillis >= retryMillis) {
                pendingRetry = null;
                retry.run();
            }
        } else {
            deadlineMillis = current.runStep();
            stopSessionIfEnded(current);
        }
        if (getNewestEpoch() != publishedEpoch || current.getCertifiedChange().counter() != publishedCounter) {
            publishPeers();
        }
        return Math.min(deadlineMillis, Math.min(followers.runStep(current), proofExchange.sendRequestIfDue()));
    }

    /** Thread-safe. The registry is the same object in all epochs. */
    public ClientRegistry getClientRegistry() {
        return context.ledger().getRegistry();
    }

    /** Thread-safe. Its newest epoch is above the current one while the validator catches up. */
    public EpochChain getEpochChain() {
        return proofs.getChain();
    }

    /** Thread-safe, once the runner has started. See {@link ChangeDriver#addApprovals}. */
    public void addApprovals(ControlRecord record) {
        getSession().driver.addApprovals(record);
    }

    public ChangeStatus getChangeStatus() {
        ChangeStatus status = getSession().driver.getStatus();
        return status.obstacle().isEmpty()
                        && status.state().start() != null
                        && ports.store().isFull()
                ? status.withObstacle("its data disk is full, so it signs no unit")
                : status;
    }

    /** Those of the current epoch. */
    public List<ForkProof> listForkProofs() {
        return getSession().core.listForkProofs();
    }

    public CoreStatus getStatus() {
        return getSession().getCoreStatus();
    }

    public EpochStatus getEpochStatus() {
        return getSession().getStatus(isKeyDirectoryUnwritable);
    }

    private EpochSession getSession() {
        return Objects.requireNonNull(session);
    }

    private int getNewestEpoch() {
        return proofs.getChain().getNewest().getNumber();
    }

    private int readStoredEpoch() {
        Snapshot snapshot = ports.store().getArchive().readNewestSnapshot();
        int storedEpoch = snapshot == null
                ? 0
                : ReplicatedState.SnapshotPrefix.decode(snapshot).epoch();
        if (storedEpoch > getNewestEpoch()) {
            throw new MalformedException(
                    "the data directory is in epoch=%s, but the epoch key directory has proofs only up to epoch=%s; restore that directory, which also holds the shares. If it is lost, import the missing proofs as epochs.json, and ask for a refresh"
                            .formatted(storedEpoch, getNewestEpoch()));
        }
        return storedEpoch;
    }

    /** The epoch may have changed since the frame was verified. */
    private void routeByEpoch(int memberIndex, VerifiedMessage verified) {
        Bytes uncheckedFrame = verified.findUncheckedFrame();
        int epochDistance = verified.getEpoch() - getSession().getNumber();
        if (epochDistance == 0 && uncheckedFrame == null) {
            getSession().handleMessage(memberIndex, verified);
        } else if (epochDistance == 0 && uncheckedFrame != null) {
            handleEarlyFrame(memberIndex, uncheckedFrame);
        } else if (epochDistance == 1 && uncheckedFrame != null) {
            earlyMessages.addFrame(
                    memberIndex, uncheckedFrame, directory.getMemberIndexes().size());
        }
    }

    private void handleEarlyFrame(int memberIndex, Bytes frame) {
        VerifiedMessage verified;
        try {
            verified = verifyFrame(frame);
        } catch (MalformedException exception) {
            LOGGER.debug("rejected an early frame from member={}: {}", memberIndex, exception.getMessage());
            return;
        }
        routeByEpoch(memberIndex, verified);
    }

    /** After a downloaded snapshot, the core keeps running until the proofs have been downloaded too. */
    private void stopSessionIfEnded(EpochSession current) {
        // A worker may add a proof at any time.
        int newestEpoch = getNewestEpoch();
        if (newestEpoch > current.getNumber()) {
            EpochProof next = proofs.getChain().getProofs().get(current.getNumber());
            current.core.getChain().checkEpochEnd(next.checkpoint().header());
        }
        EpochEnd end = current.core.getChain().findEnd();
        if (end == null) {
            if (current.isEndUnobtainable()) {
                current.stop();
                retireWithoutLastBlock(current.core.getChain());
            }
            return;
        }
        EpochProof proof = end.proof();
        if (end.nextEpoch() <= newestEpoch) {
            current.stop();
            enterEpoch(end);
        } else if (proof != null) {
            current.stop();
            writeKeyDirectory(() -> proofs.addProof(proof), _ -> enterEpoch(end));
        }
    }

    /** If the entered epoch became durable before the log, a power loss of all would leave nobody to certify its start again. */
    private void enterEpoch(EpochEnd end) {
        ports.store().saveSnapshot(end.snapshot());
        ports.store()
                .requestSync(() -> writeKeyDirectory(
                        () -> prepareEpoch(createCluster(end.nextEpoch())),
                        prepared -> replaceSession(prepared, null)));
    }

    private void retireWithoutLastBlock(CertifiedChain chain) {
        int epoch = getNewestEpoch();
        LOGGER.info(
                "this validator has been removed, and no peer supplies the block after certifiedHeight={}; it retires without the remaining blocks",
                chain.getCertifiedHeight());
        writeKeyDirectory(() -> prepareEpoch(createCluster(epoch)), prepared -> replaceSession(prepared, chain));
    }

    /** If the entered epoch cannot be recorded, the validator starts without its keys, and gets them once it can. */
    private void startStoredEpoch(ClusterContext cluster) {
        try {
            startSession(prepareEpoch(cluster), null);
        } catch (SecretStoreException exception) {
            // A downloaded snapshot may be above the epoch's start.
            Snapshot snapshot = ports.store().getArchive().readNewestSnapshot();
            startSession(new EpochSession.PreparedEpoch(cluster, null), null);
            // A second core could not replay blocks that the shared ledger has applied. None is stored before the
            // record.
            if (getSession().core.getChain().getCertifiedHeight() > (snapshot == null ? 0 : snapshot.getHeight())) {
                throw exception;
            }
            reportKeyDirectoryFailure(exception);
            getSession().stop();
            writeKeyDirectory(() -> prepareEpoch(cluster), prepared -> replaceSession(prepared, null));
        }
    }

    /** Runs write on a worker until the key directory accepts it. It may share a full disk, or be read-only. */
    private <T> void writeKeyDirectory(Supplier<T> write, Consumer<T> onResult) {
        Supplier<Runnable> attempt = () -> {
            try {
                T result = write.get();
                return () -> {
                    isKeyDirectoryUnwritable = false;
                    onResult.accept(result);
                };
            } catch (SecretStoreException exception) {
                return () -> {
                    reportKeyDirectoryFailure(exception);
                    retryMillis = ports.clock().getMonotonicMillis() + KEY_DIRECTORY_RETRY_MILLIS;
                    pendingRetry = () -> writeKeyDirectory(write, onResult);
                };
            }
        };
        ports.tasks().runTask(TaskRunner.Priority.CRITICAL, attempt, Runnable::run);
    }

    private void warnOfOutdatedMember(int memberIndex) {
        if (!reportedOutdatedMembers.get(memberIndex)) {
            reportedOutdatedMembers.set(memberIndex);
            LOGGER.warn(
                    "the release of validator={} lacks protocol_version={}; its messages are ignored until it is upgraded",
                    memberIndex,
                    getSession().getCommittee().protocolVersion());
        }
    }

    private void reportKeyDirectoryFailure(SecretStoreException exception) {
        isKeyDirectoryUnwritable = true;
        long nowMillis = ports.clock().getMonotonicMillis();
        if (nowMillis >= nextWarningMillis) {
            nextWarningMillis = nowMillis + WARNING_INTERVAL_MILLIS;
            LOGGER.warn(
                    "this validator enters the next epoch once its epoch key directory is writable: {}",
                    exception.getMessage());
        }
    }

    private ClusterContext createCluster(int epoch) {
        return new ClusterContext(genesis, proofs.getChain().getEpoch(epoch), schemes);
    }

    /** Blocks on the disk. */
    private EpochSession.PreparedEpoch prepareEpoch(ClusterContext cluster) {
        Epoch epoch = cluster.getEpoch();
        // An activation needs only a quorum, so it may have passed without this validator.
        if (!epoch.committee().getRules().isImplemented() && !epoch.committee().isRemoved(context.ownMemberIndex())) {
            throw new MalformedException(
                    "epoch=%s has protocol_version=%s, but this release supports at most %s; upgrade this validator"
                            .formatted(
                                    epoch.getNumber(),
                                    epoch.committee().protocolVersion(),
                                    ProtocolRules.NEWEST_VERSION));
        }
        EpochSecrets secrets = context.secrets();
        if (secrets.recordEnteredEpoch(epoch.getNumber(), getNewestEpoch()) > epoch.getNumber()) {
            return new EpochSession.PreparedEpoch(cluster, null);
        }
        if (!epoch.committee().getRules().supportsVoting()) {
            LOGGER.info(
                    "epoch={} has protocol_version={}, so this validator only follows its blocks; if the cluster is still in that version, {}",
                    epoch.getNumber(),
                    epoch.committee().protocolVersion(),
                    ProtocolRules.UPGRADE_STEP);
            return new EpochSession.PreparedEpoch(cluster, null);
        }
        ValidatorKeys keys = secrets.findKeys(epoch, context.ownMemberIndex());
        if (keys == null && epoch.committee().findRecipient(context.ownMemberIndex()) != null) {
            LOGGER.warn(
                    "this validator lacks its key or its shares of epoch={}; it only follows blocks until they are restored or a change renews them",
                    epoch.getNumber());
        }
        return new EpochSession.PreparedEpoch(cluster, keys);
    }

    private void replaceSession(EpochSession.PreparedEpoch prepared, @Nullable CertifiedChain earlierChain) {
        EpochSession previous = getSession();
        startSession(prepared, earlierChain);
        if (previous.core instanceof ConsensusCore previousCore && getSession().core instanceof ConsensusCore core) {
            core.inheritTime(previousCore);
            if (hasBuiltEnd(previous)) {
                core.inheritPermission(previousCore);
            }
        }
        directory.getMemberIndexes().stream()
                .filter(index ->
                        index != context.ownMemberIndex() && ports.network().getSendCapacityBytes(index) > 0)
                .forEach(this::handlePeerConnected);
        earlyMessages.takeFrames().forEach(early -> handleEarlyFrame(early.memberIndex(), early.frame()));
    }

    private static boolean hasBuiltEnd(EpochSession ended) {
        return Objects.requireNonNull(ended.core.getChain().findEnd()).proof() != null;
    }

    private void startSession(EpochSession.PreparedEpoch prepared, @Nullable CertifiedChain earlierChain) {
        if (earlierChain == null) {
            ports.store().selectEpoch(prepared.cluster().getCommittee());
            context.ledger().enterEpoch(prepared.cluster());
        }
        directory.clearForkers();
        EpochSession started = new EpochSession(context, prepared, earlierChain);
        session = started;
        started.core.start();
        publishPeers();
        if (started.getNumber() > 0) {
            LOGGER.info(
                    "entered epoch={} with validatorCount={} as role={} at certifiedHeight={}",
                    started.getNumber(),
                    started.getCommittee().getValidatorCount(),
                    started.getRole(),
                    started.core.getChain().getCertifiedHeight());
        }
    }

    private void publishPeers() {
        EpochChain epochs = proofs.getChain();
        ChangeState change = getSession().getCertifiedChange();
        publishedEpoch = epochs.getNewest().getNumber();
        publishedCounter = change.counter();
        directory.updatePeers(epochs, getSession().getNumber(), change);
    }
}
