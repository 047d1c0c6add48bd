package org.nauset.consensus;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.block.CertifiedChain;
import org.nauset.consensus.block.ReplicatedState;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.context.PeerOutbox;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.maintenance.MaintenanceCheck;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.RecoveryReply;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.StoredHeights;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.BackfillStatus;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.ForwardingStatus;
import org.nauset.consensus.port.RoundWait;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.consensus.recovery.RecoveryProtocol;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.consensus.sync.HistoryReports;
import org.nauset.consensus.sync.PeerHeights;
import org.nauset.consensus.sync.Synchronizer;
import org.nauset.protocol.block.BlockAgeLimit;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.protocol.unit.UnitReference;

/**
 * The core of an observer, or of a validator that does not vote in its epoch. It downloads blocks from the committee, and signs nothing. A member
 * that has lost its signing record recovers it here, so that it can vote as soon as a change gives it shares.
 */
public final class FollowerCore implements EpochCore {
    private static final long MAINTENANCE_INTERVAL_MILLIS = 100;

    public enum Kind {
        /** A member without shares, or a joining validator. */
        VALIDATOR,
        /** A removed validator, to which peers serve no further block. */
        RETIRED,
        OBSERVER
    }

    private final CoreContext context;
    private final ReplicatedState state;
    private final UnitGraph graph;
    private final CertifiedChain chain;
    private final SigningState signing;
    private final PeerHeights peerHeights;
    private final HistoryReports historyReports;
    private final Synchronizer synchronizer;
    private final MaintenanceCheck maintenance;
    private final @Nullable RecoveryProtocol recovery;
    private final Kind kind;
    private final boolean hasEarlierChain;
    private final BlockAgeLimit blockAgeLimit = new BlockAgeLimit();
    private long blockHeight;
    private long blockTimeMillis;

    /**
     * @param earlierChain the chain of an earlier epoch, if a retired validator has not obtained that epoch's last block
     */
    public FollowerCore(
            ClusterContext cluster,
            CoreSettings settings,
            CorePorts ports,
            Ledger ledger,
            Kind kind,
            @Nullable CertifiedChain earlierChain) {
        this.kind = kind;
        hasEarlierChain = earlierChain != null;
        context = new CoreContext(cluster, settings, null, ports, new PeerOutbox(ports.network(), ports.clock()));
        Committee committee = cluster.getCommittee();
        state = new ReplicatedState(cluster.getEpoch(), ledger);
        // It stays empty. Recovery and the maintenance check read the ordered rounds and the floor from it.
        graph = new UnitGraph(committee, state.getHistory(), ports.store(), 0);
        chain = earlierChain != null ? earlierChain : new CertifiedChain(context, state, new ChainListener());
        signing = new SigningState(ports.store());
        // The peers of an epoch answer only its members.
        recovery = context.getOwnIndex() >= 0
                        && signing.getEpoch() == committee.epoch()
                        && !signing.isConfirmed(Long.MAX_VALUE)
                ? new RecoveryProtocol(context, signing, graph)
                : null;
        peerHeights = new PeerHeights(context);
        historyReports = new HistoryReports(context);
        maintenance = new MaintenanceCheck(context, graph, state.getHistory(), peerHeights, historyReports, _ -> false);
        if (kind == Kind.RETIRED) {
            maintenance.markRetired();
        }
        synchronizer = new Synchronizer(context, chain, peerHeights, historyReports);
        if (kind == Kind.VALIDATOR && context.getOwnIndex() < 0) {
            // A joining validator's sources need their capacity for the newest blocks.
            synchronizer.disableBackfill();
        }
    }

    @Override
    public void start() {
        if (!hasEarlierChain) {
            chain.replayStore();
        }
        synchronizer.start();
    }

    @Override
    public void handlePeerConnected(int peer) {
        historyReports.handlePeerConnected(peer);
    }

    @Override
    public void handleMessage(int peer, VerifiedMessage verified) {
        switch (verified.getMessage()) {
            case PeerStatus status -> peerHeights.recordStatus(peer, status);
            case StoredHeights report -> historyReports.handleReport(peer, report);
            case BlockReply reply -> synchronizer.handleBlockReply(peer, reply);
            case SnapshotReply reply -> synchronizer.handleSnapshotReply(peer, reply);
            case RecoveryReply reply when recovery != null -> recovery.handleReply(peer, reply);
            default -> {}
        }
    }

    @Override
    public long runStep() {
        ValidatorStore store = context.ports().store();
        if (!hasEarlierChain) {
            store.setFloor(graph.getFloor(), peerHeights.getReplicatedHeight());
        }
        store.runMaintenance(context.getNowMillis());
        maintenance.refreshStatusIfDue(/* isMuted= */ false, RoundWait.PAUSE);
        if (kind == Kind.RETIRED) {
            return context.getNowMillis() + MAINTENANCE_INTERVAL_MILLIS;
        }
        long deadlineMillis = Math.min(synchronizer.runStep(), recovery == null ? Long.MAX_VALUE : recovery.runStep());
        context.outbox().flushIfDue();
        return Math.min(deadlineMillis, context.outbox().getDeadlineMillis());
    }

    @Override
    public void stop() {
        maintenance.handleStop();
    }

    @Override
    public CertifiedChain getChain() {
        return chain;
    }

    @Override
    public BackfillStatus getBackfillStatus() {
        return synchronizer.getBackfillStatus();
    }

    @Override
    public SigningState getSigningState() {
        return signing;
    }

    @Override
    public List<ForkProof> listForkProofs() {
        return List.of();
    }

    @Override
    public CoreStatus getStatus() {
        List<Long> zeros = Collections.nCopies(context.getValidatorCount(), 0L);
        return new CoreStatus(
                getPhase(),
                signing.getLastRound(),
                chain.getCertifiedHeight(),
                chain.getDecidedHeight(),
                chain.getCertifiedHeight(),
                chain.getNextPosition(),
                peerHeights.getClusterHeight(),
                synchronizer.getBackfillStatus(),
                maintenance.getStatus(),
                ForwardingStatus.EMPTY,
                context.getNowMillis() - chain.getCertifiedMillis(),
                zeros,
                List.of(),
                0,
                0,
                0,
                0,
                0,
                0,
                zeros,
                Map.of(),
                /* isOwnUnitPending= */ false);
    }

    /**
     * An observer knows that it keeps up only while f + 1 validators report their heights. A report may have waited on a slow link,
     * so the newest block must be recent too, by the limit that the observer's readers apply.
     */
    private CoreStatus.Phase getPhase() {
        return kind == Kind.OBSERVER
                        && peerHeights.getClusterHeight() > 0
                        && !synchronizer.isFarBehind()
                        && context.ports().clock().getWallMillis() - blockTimeMillis
                                < blockAgeLimit.computeMaxAgeMillis(context.getNowMillis())
                ? CoreStatus.Phase.ACTIVE
                : CoreStatus.Phase.CATCHING_UP;
    }

    private final class ChainListener implements CertifiedChain.Listener {
        @Override
        public void handleCertifiedBlock(CertifiedBlock block, Map<UnitReference, List<EnvelopeOutcome>> ownOutcomes) {
            context.ports().blockListener().handleCertifiedBlock(block);
        }

        @Override
        public void handleCertifiedHeight(long height) {
            long timeMillis = state.getHistory().computeTimestampMillis();
            if (blockHeight > 0) {
                blockAgeLimit.recordAdvance(height - blockHeight, timeMillis - blockTimeMillis);
            }
            blockAgeLimit.recordArrival(height - blockHeight, context.getNowMillis());
            blockHeight = height;
            blockTimeMillis = timeMillis;
            graph.advanceFloor(height);
            state.getHistory().pruneBelow(graph.getFloor());
        }
    }
}
