package org.nauset.consensus.block;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.UnitReference;

/**
 * The certified blocks of one epoch, and the state that they lead to. It needs no DAG: a block comes from a peer, or from the
 * {@link BlockBuilder} of a validator that votes. No block follows the one that completes a change
 * of the committee: the chain then has an {@link EpochEnd}.
 */
public final class CertifiedChain {

    /** Reacts to progress, on the consensus thread. */
    public interface Listener {
        /** @param ownOutcomes the outcomes of own units, if the block was built here */
        void handleCertifiedBlock(CertifiedBlock block, Map<UnitReference, List<EnvelopeOutcome>> ownOutcomes);

        void handleCertifiedHeight(long height);
    }

    private final Committee committee;
    private final ReplicatedState state;
    private final CorePorts ports;
    private final Listener listener;

    private UncertifiedBlocks uncertified = new UncertifiedBlocks() {};
    private Tip certifiedTip;
    private long certifiedMillis;
    private long recentBlockBytes;
    private long durableSnapshotHeight;
    private ChangeState certifiedChange = ChangeState.INITIAL;
    private @Nullable EpochEnd end;

    public CertifiedChain(CoreContext context, ReplicatedState state, Listener listener) {
        committee = context.cluster().getCommittee();
        this.state = state;
        this.listener = listener;
        ports = context.ports();
        certifiedTip = new Tip(0, context.cluster().getSigningContext().clusterId(), 0);
        certifiedMillis = ports.clock().getMonotonicMillis();
    }

    /** Loads the newest snapshot and applies the stored blocks after it. */
    public void replayStore() {
        Snapshot snapshot = ports.store().getArchive().readNewestSnapshot();
        if (snapshot != null) {
            durableSnapshotHeight = snapshot.getHeight();
            state.installSnapshot(snapshot.state());
            setCertifiedSnapshot(snapshot);
        }
        ports.store().replayBlocks(block -> {
            if (!state.isEpochComplete()) {
                recordCertifiedState(block, applyToState(block));
                setCertifiedTip(block.getHeader());
            }
        });
    }

    /**
     * Takes a verified block at the height after the certified one.
     *
     * @param isRecent whether peers may still wait for this validator's share; faulty ones can complete a checkpoint
     *     that no honest validator has
     * @return false if that height is being built here or is beyond the epoch, so the caller must offer it again
     */
    public boolean offerFetchedBlock(CertifiedBlock block, boolean isRecent) {
        if (certifiedChange.phase() == ChangeState.Phase.COMPLETE) {
            return false;
        }
        if (block.getHeight() > getDecidedHeight()) {
            Bytes snapshotState = applyToState(block);
            ports.store().appendFetchedBlock(block);
            recordCertifiedState(block, snapshotState);
            uncertified.handleFetchedBlock(block, isRecent);
            publishBlock(block, Map.of());
            return true;
        }
        CheckpointExchange.OpenBlock built = uncertified.findBlock(block.getHeight());
        if (built == null) {
            return false;
        }
        ChainConflicts.checkOwnHeader(built.header, block.getHeader());
        certifyBuiltBlock(built, block.checkpoint());
        return true;
    }

    /** Stops the validator if the last header of its epoch, from a verified proof, cannot follow the own blocks. */
    public void checkEpochEnd(BlockHeader last) {
        if (last.height() == certifiedTip.height() + 1) {
            ChainConflicts.checkPredecessor(certifiedTip.headerDigest(), last);
        }
        if (last.getEndPosition() < certifiedTip.nextPosition()
                || (last.height() <= certifiedTip.height() && !new Tip(last).equals(certifiedTip))) {
            throw ChainConflicts.createFailure(
                    "the epoch ends with header=" + last + ", which does not follow the own tip=" + certifiedTip);
        }
    }

    /** Takes a verified checkpoint, and ignores it unless its block is the next one and is built here. */
    public void offerCheckpoint(Checkpoint checkpoint) {
        CheckpointExchange.OpenBlock built =
                uncertified.findBlock(checkpoint.header().height());
        if (built != null && built.header.height() == getCertifiedHeight() + 1) {
            ChainConflicts.checkOwnHeader(built.header, checkpoint.header());
            certifyBuiltBlock(built, checkpoint);
        }
    }

    /** True if height is above the decided one or the epoch's last, or its block is built here and not yet certified. */
    public boolean canInstallSnapshot(long height) {
        return height > uncertified.getFinalStateHeight(getDecidedHeight()) || uncertified.findBlock(height) != null;
    }

    /** Jumps to a verified snapshot at a height that {@link #canInstallSnapshot} accepts. */
    public void installSnapshot(Snapshot snapshot) {
        int snapshotEpoch = ReplicatedState.SnapshotPrefix.decode(snapshot).epoch();
        if (snapshotEpoch > committee.epoch()) {
            end = Objects.requireNonNullElse(end, new EpochEnd(snapshotEpoch, snapshot, null));
            return;
        }
        CheckpointExchange.OpenBlock built = uncertified.findBlock(snapshot.getHeight());
        if (built != null) {
            // The state is already there. Only the checkpoints below are missing, and retention may have removed them.
            ChainConflicts.checkOwnHeader(built.header, snapshot.checkpoint().header());
            saveSnapshot(snapshot);
            setCertifiedSnapshot(snapshot);
            return;
        }
        uncertified.discardDrafts();
        try {
            state.installSnapshot(snapshot.state());
        } catch (MalformedException exception) {
            throw ChainConflicts.createFailure("the snapshot at height=" + snapshot.getHeight()
                    + " does not continue the own state: " + exception.getMessage());
        }
        saveSnapshot(snapshot);
        setCertifiedSnapshot(snapshot);
    }

    public @Nullable EpochEnd findEnd() {
        return end;
    }

    public ChangeState getCertifiedChange() {
        return certifiedChange;
    }

    public long getDecidedHeight() {
        return state.getHistory().getHeight();
    }

    public long getCertifiedHeight() {
        return certifiedTip.height();
    }

    /** The highest snapshot height that this validator reaches from its own disk after a power loss. */
    public long getDurableSnapshotHeight() {
        return durableSnapshotHeight;
    }

    /** The position after the last certified entry. */
    public long getNextPosition() {
        return certifiedTip.nextPosition();
    }

    /** The monotonic time at which the certified height last rose. */
    public long getCertifiedMillis() {
        return certifiedMillis;
    }

    /** The encoded size of the recent blocks' entries. It rises at once and falls gradually. */
    public long getRecentBlockBytes() {
        return recentBlockBytes;
    }

    ReplicatedState getState() {
        return state;
    }

    Tip getTip() {
        return certifiedTip;
    }

    void setUncertifiedBlocks(UncertifiedBlocks blocks) {
        uncertified = blocks;
    }

    void certifyBuiltBlock(CheckpointExchange.OpenBlock built, Checkpoint checkpoint) {
        CertifiedBlock block = built.draft.createBlock(checkpoint);
        if (built.draft.hasGeneratedEntries) {
            ports.store().appendFetchedBlock(block);
        } else {
            ports.store().appendBuiltBlock(block, built.draft.sources);
        }
        recordCertifiedState(block, built.draft.snapshotState);
        publishBlock(block, built.draft.ownOutcomes);
    }

    /** The block must be logged first: the higher floor admits units, and they must follow it in the log. */
    private void publishBlock(CertifiedBlock block, Map<UnitReference, List<EnvelopeOutcome>> ownOutcomes) {
        listener.handleCertifiedBlock(block, ownOutcomes);
        setCertifiedTip(block.getHeader());
    }

    /** Returns the snapshot state that the block certifies, which is empty at most heights. */
    private Bytes applyToState(CertifiedBlock block) {
        ChainConflicts.checkPredecessor(certifiedTip.headerDigest(), block.getHeader());
        state.applyBlock(block);
        if (!block.getHeader().hasSnapshot()) {
            return Bytes.EMPTY;
        }
        Snapshot snapshot = new Snapshot(block.checkpoint(), state.encodeSnapshot());
        snapshot.verifyState();
        return snapshot.state();
    }

    /** The epoch's last snapshot is not saved here: no start could read it before the next epoch's proof is durable. */
    private void recordCertifiedState(CertifiedBlock block, Bytes snapshotState) {
        block.records().forEach(record -> certifiedChange = certifiedChange.applyRecord(record, committee));
        Snapshot snapshot = new Snapshot(block.checkpoint(), snapshotState);
        if (certifiedChange.phase() == ChangeState.Phase.COMPLETE) {
            EpochProof proof = EpochProof.create(
                    certifiedChange.getStart(),
                    BatchUnit.computeBatchDigest(block.batch()),
                    block.records(),
                    block.checkpoint());
            end = new EpochEnd(proof.getEpochNumber(), snapshot, proof);
        } else if (block.getHeader().hasSnapshot()) {
            saveSnapshot(snapshot);
        }
    }

    private void setCertifiedSnapshot(Snapshot snapshot) {
        certifiedChange = ReplicatedState.SnapshotPrefix.decode(snapshot).change();
        setCertifiedTip(snapshot.checkpoint().header());
    }

    /** The block at the snapshot's height must be appended first, unless it is skipped. */
    private void saveSnapshot(Snapshot snapshot) {
        long height = snapshot.getHeight();
        ports.store().saveSnapshot(snapshot);
        // The store syncs the log for every snapshot, so this adds no fsync.
        ports.store().requestSync(() -> durableSnapshotHeight = height);
    }

    private void setCertifiedTip(BlockHeader header) {
        certifiedTip = new Tip(header);
        recentBlockBytes = Math.max(header.computeEntryBytes(), recentBlockBytes - recentBlockBytes / 4);
        state.getLedger().setCertifiedEndPosition(header.getEndPosition());
        certifiedMillis = ports.clock().getMonotonicMillis();
        uncertified.handleCertifiedTip(certifiedTip);
        listener.handleCertifiedHeight(header.height());
    }
}
