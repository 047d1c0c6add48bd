package org.nauset.consensus.epoch;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.ConsensusCore;
import org.nauset.consensus.EpochCore;
import org.nauset.consensus.FollowerCore;
import org.nauset.consensus.block.CertifiedChain;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.message.MessageVerifier;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.CoreDecorator;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.consensus.port.MaintenanceStatus;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.consensus.resharing.ChangeDriver;
import org.nauset.consensus.resharing.ChangePorts;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;

/** One epoch's core and its {@link ChangeDriver}. The results of their tasks are dropped once the session has stopped. */
final class EpochSession implements TaskRunner {
    /** A validator further behind would delay the next epoch's first quorum. */
    private static final int MAX_READY_LAG_BLOCKS = 24;

    /** @param keys null if the validator does not vote in the epoch */
    record PreparedEpoch(ClusterContext cluster, @Nullable ValidatorKeys keys) {}

    final EpochCore core;
    final ChangeDriver driver;
    final MessageVerifier verifier;

    private final RunnerContext context;
    private final Epoch epoch;
    private final CoreDecorator decorator;
    private final OtherEpochSources otherSources;
    private final RetentionLimit retentionLimit;
    private @Nullable ChangeState syncedChange;
    private boolean isErasureRequested;
    private boolean isStopped;

    /**
     * The store must have selected the epoch, and its newest snapshot must be of the epoch.
     *
     * @param earlierChain null, except for a retired validator whose store stays in the earlier epoch of that chain
     */
    EpochSession(RunnerContext context, PreparedEpoch prepared, @Nullable CertifiedChain earlierChain) {
        this.context = context;
        ClusterContext cluster = prepared.cluster();
        epoch = cluster.getEpoch();
        RunnerPorts ports = context.ports();
        int committeeIndex = findPeerIndex(context.ownMemberIndex());
        verifier = new MessageVerifier(cluster);
        driver = new ChangeDriver(
                epoch,
                context.ownMemberIndex(),
                cluster.getSchemes(),
                context.secrets(),
                new ChangePorts(ports.clock(), this, ports.network()::send, this::findReadinessObstacle));
        CoreDecorator votingDecorator = ports.epochListener().handleEpochStart(cluster, committeeIndex);
        CoreSettings settings = context.createSettings(epoch.committee());
        CorePorts corePorts = context.createCorePorts(epoch.committee(), this);
        otherSources = new OtherEpochSources(context, this, cluster);
        retentionLimit = new RetentionLimit(context.ownMemberIndex());
        SigningState signing = new SigningState(ports.store());
        if (earlierChain == null) {
            signing.enterEpoch(epoch, context.proofs().getChain());
        }
        if (prepared.keys() == null || signing.getEpoch() > getNumber()) {
            decorator = CoreDecorator.NONE;
            core = new FollowerCore(cluster, settings, corePorts, context.ledger(), selectFollowerKind(), earlierChain);
        } else {
            decorator = votingDecorator;
            core = new ConsensusCore(
                    cluster,
                    settings,
                    decorator.decorateKeys(prepared.keys()),
                    decorator.decoratePorts(corePorts),
                    ports.witness(),
                    context.ledger(),
                    driver::findRecord);
        }
    }

    @Override
    public <T> void runTask(Priority priority, Supplier<T> task, Consumer<T> onResult) {
        context.ports().tasks().runTask(priority, task, result -> {
            if (!isStopped) {
                onResult.accept(result);
            }
        });
    }

    int getNumber() {
        return epoch.getNumber();
    }

    Committee getCommittee() {
        return epoch.committee();
    }

    /** The core's index for memberIndex, or -1. */
    int findPeerIndex(int memberIndex) {
        return epoch.committee().findCommitteeIndex(memberIndex);
    }

    boolean isVoting() {
        return core instanceof ConsensusCore;
    }

    boolean isStopped() {
        return isStopped;
    }

    /** True if the core answers the block and snapshot requests of memberIndex. */
    boolean servesMember(int memberIndex) {
        return isVoting()
                && !isStopped
                && findPeerIndex(memberIndex) >= 0
                && !context.directory().isForker(memberIndex)
                && !context.directory().isRemoved(memberIndex);
    }

    void handlePeerConnected(int memberIndex) {
        int peerIndex = findPeerIndex(memberIndex);
        if (peerIndex >= 0 && !isStopped) {
            core.handlePeerConnected(peerIndex);
        }
    }

    void handleMessage(int memberIndex, VerifiedMessage message) {
        otherSources.handleMessage(memberIndex, message.getMessage());
        if (message.getMessage() instanceof PeerStatus status) {
            retentionLimit.recordStatus(memberIndex, status);
        }
        int peerIndex = findPeerIndex(memberIndex);
        if (peerIndex >= 0 && !isStopped) {
            decorator.observeMessage(peerIndex, message);
            core.handleMessage(peerIndex, decorator.rewriteMessage(message));
        }
    }

    /** Returns when to call it again. */
    long runStep() {
        context.ports().store().limitRetention(retentionLimit.computeHeight(getCertifiedChange()));
        long deadlineMillis = Math.min(core.runStep(), otherSources.runStep());
        CertifiedChain chain = core.getChain();
        ChangeState change = getCertifiedChange();
        if (!change.equals(syncedChange)) {
            syncedChange = change;
            if (!change.equals(ChangeState.INITIAL)) {
                runWhenDurable(() -> driver.updateState(change));
            }
        }
        if (!isErasureRequested
                && getNumber() > 0
                && (chain.getCertifiedHeight() > epoch.startHeight() || isRemovedFrom(epoch.committee()))) {
            isErasureRequested = true;
            List<EpochProof> proofs = context.proofs().getChain().getProofs();
            runWhenDurable(() ->
                    driver.eraseEarlierEpochs(number -> EpochSecrets.computeFinalCounter(proofs.get(number - 1))));
        }
        return Math.min(deadlineMillis, driver.runStep());
    }

    void stop() {
        isStopped = true;
        core.stop();
    }

    /** True for a removed validator that has to retire without its epoch's last block. */
    boolean isEndUnobtainable() {
        return isRetired() && otherSources.isEpochEndUnobtainable();
    }

    /** A retired validator sees no change of its epoch, and its chain may be that of an earlier one. */
    ChangeState getCertifiedChange() {
        return isRemovedFrom(epoch.committee())
                ? ChangeState.INITIAL
                : core.getChain().getCertifiedChange();
    }

    /** The core's status, with the maintenance that the next committee of a running change forbids. */
    CoreStatus getCoreStatus() {
        CoreStatus status = core.getStatus();
        ChangeState change = getCertifiedChange();
        Committee next =
                change.start() == null ? null : change.getStart().proposal().committee();
        if (next == null || next.findRecipient(context.ownMemberIndex()) == null) {
            return status;
        }
        MaintenanceStatus current = status.maintenance();
        String restartObstacle = current.restartObstacle();
        if (restartObstacle == null
                && change.phase() != ChangeState.Phase.DEALING
                && countConnectedRecipients(next) < next.getQuorumSize()) {
            restartObstacle = "the running change may complete at any time, and fewer than quorumSize="
                    + next.getQuorumSize() + " other validators of its committee are connected";
        }
        // A ready signature stays valid after its signer has lost its signing record.
        return status.withMaintenance(current.withObstacles(
                restartObstacle,
                Objects.requireNonNullElse(
                        restartObstacle,
                        "the running change needs this validator's signing record; complete or cancel it first")));
    }

    /** True for a member whose release lacks the epoch's rules. It would build other blocks, so it must count as stopped. */
    boolean isOutdated(int memberIndex) {
        return context.ports()
                        .network()
                        .getPeerVersion(memberIndex)
                        .lacksRules(epoch.committee().getRules())
                && findPeerIndex(memberIndex) >= 0;
    }

    EpochStatus getStatus(boolean isKeyDirectoryUnwritable) {
        return new EpochStatus(epoch, getRole(), getCertifiedChange(), isUnconfirmed(), isKeyDirectoryUnwritable);
    }

    EpochStatus.Role getRole() {
        StartRecord start = getCertifiedChange().start();
        if (context.isObserver()) {
            return EpochStatus.Role.OBSERVER;
        } else if (isRetired()) {
            return EpochStatus.Role.RETIRED;
        } else if (findPeerIndex(context.ownMemberIndex()) < 0) {
            return EpochStatus.Role.JOINING;
        } else if (!isVoting()) {
            return EpochStatus.Role.OBSERVING;
        }
        return start != null && isRemovedFrom(start.proposal().committee())
                ? EpochStatus.Role.LEAVING
                : EpochStatus.Role.VOTING;
    }

    boolean isRetired() {
        return isRemovedFrom(context.proofs().getChain().getNewest().committee());
    }

    private FollowerCore.Kind selectFollowerKind() {
        if (context.isObserver()) {
            return FollowerCore.Kind.OBSERVER;
        }
        return isRemovedFrom(epoch.committee()) ? FollowerCore.Kind.RETIRED : FollowerCore.Kind.VALIDATOR;
    }

    private boolean isRemovedFrom(Committee committee) {
        return committee.isRemoved(context.ownMemberIndex());
    }

    private boolean isUnconfirmed() {
        SigningState signing = core.getSigningState();
        return signing.hasUnsyncedFence()
                || !signing.isConfirmed(core.getChain().getCertifiedHeight());
    }

    /** The driver of an epoch that has ended has nothing left to do. */
    private void runWhenDurable(Runnable driverAction) {
        context.ports().store().requestSync(() -> {
            if (!isStopped && context.proofs().getChain().getNewest().getNumber() == getNumber()) {
                driverAction.run();
            }
        });
    }

    private @Nullable String findReadinessObstacle(Committee next) {
        CoreStatus status = core.getStatus();
        // A validator that recovers in the next epoch needs a quorum of others there, so it must not count as ready.
        if (isUnconfirmed()) {
            return "its signing record is missing or is being recovered";
        }
        if (status.phase() == CoreStatus.Phase.STARTING) {
            return "too few peers have answered since its start to show whether its signing record is stale";
        }
        if (status.clusterHeight() > status.certifiedHeight() + MAX_READY_LAG_BLOCKS) {
            return "it is more than blockCount=" + MAX_READY_LAG_BLOCKS + " behind the cluster";
        }
        long connectionCount = countConnectedRecipients(next);
        return connectionCount >= next.getQuorumSize() - 1
                ? null
                : "it has connectionCount=%s to the next committee; expected at least %s"
                        .formatted(connectionCount, next.getQuorumSize() - 1);
    }

    private long countConnectedRecipients(Committee next) {
        return next.listRecipients().stream()
                .map(Member::memberIndex)
                .filter(index -> index != context.ownMemberIndex()
                        && context.ports().network().getSendCapacityBytes(index) > 0)
                .count();
    }
}
