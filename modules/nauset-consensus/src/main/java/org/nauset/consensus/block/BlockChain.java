package org.nauset.consensus.block;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.verification.EnvelopeVerification;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.unit.UnitReference;

/**
 * Takes each height through the stages decided, executed, built and certified, in order. A certified block from a peer
 * can supply a built block's checkpoint, or take the place of all stages. No block follows the one that completes a change
 * of the committee: the chain then has an {@link EpochEnd}.
 */
public final class BlockChain {
    /** Deciding pauses while this many batches wait for verdicts, and unit creation pauses with it. */
    private static final int MAX_UNEXECUTED_BATCHES = 8;
    /**
     * Deciding pauses while the uncertified blocks hold the bytes or the entries of this many maximal rounds. A checkpoint
     * takes about five rounds. With the default limits, they are 160 MiB of units and 2 million entries of about 350 bytes.
     */
    private static final int MAX_UNCERTIFIED_ROUNDS = 16;

    /** Reacts to progress, on the consensus thread. */
    public interface Listener {
        /** No block needs the unit's payload or verdicts any longer. */
        void handleExecutedUnit(UnitReference unit);

        /** @param ownOutcomes the outcomes of own units, if the block was built here */
        void handleCertifiedBlock(CertifiedBlock block, Map<UnitReference, List<EnvelopeOutcome>> ownOutcomes);

        void handleCertifiedHeight(long height);
    }

    private final Committee committee;
    private final boolean isVoting;
    private final int snapshotInterval;
    private final long maxUncertifiedBytes;
    private final long maxUncertifiedEntryCount;
    private final ReplicatedState state;
    private final UnitGraph graph;
    private final CorePorts ports;
    private final Listener listener;
    private final RecordExecutor records;
    private final BatchExecutor executor;
    private final CheckpointExchange checkpoints;
    private final Deque<BlockDraft> hashingDrafts = new ArrayDeque<>();
    /** Executed and not yet certified. */
    private final Deque<BlockDraft> uncertifiedDrafts = new ArrayDeque<>();

    private Tip builtTip;
    private Tip certifiedTip;
    private long certifiedMillis;
    private long durableSnapshotHeight;
    private ChangeState certifiedChange = ChangeState.INITIAL;
    private @Nullable EpochEnd end;

    private record Tip(long height, Digest headerDigest, long nextPosition) {
        Tip(BlockHeader header) {
            this(header.height(), header.computeDigest(), header.getEndPosition());
        }
    }

    public BlockChain(
            CoreContext context,
            ReplicatedState state,
            UnitGraph graph,
            EnvelopeVerification verification,
            BitSet shareOffenders,
            Listener listener) {
        committee = context.cluster().getCommittee();
        isVoting = context.isVoting();
        ProtocolParameters parameters = committee.parameters();
        snapshotInterval = parameters.snapshotInterval();
        long maxUncertifiedUnitCount = (long) MAX_UNCERTIFIED_ROUNDS * context.getValidatorCount();
        maxUncertifiedBytes = maxUncertifiedUnitCount * parameters.maxUnitBytes();
        maxUncertifiedEntryCount = maxUncertifiedUnitCount * parameters.maxUnitInstructions();
        this.state = state;
        this.graph = graph;
        this.listener = listener;
        ports = context.ports();
        records = new RecordExecutor(context, state, graph);
        executor =
                new BatchExecutor(context.getOwnIndex(), parameters, state.getLedger(), graph, verification, records);
        checkpoints = new CheckpointExchange(context, shareOffenders);
        certifiedTip = new Tip(0, context.cluster().getSigningContext().clusterId(), 0);
        builtTip = certifiedTip;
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

    /** A snapshot needs the history and the ledger at one height, so deciding also waits for its block to execute. */
    public boolean canAddBatch() {
        return executor.getDraftCount() < (getDecidedHeight() % snapshotInterval == 0 ? 1 : MAX_UNEXECUTED_BATCHES)
                && !isAwaitingCheckpoints();
    }

    /** True if deciding waits for checkpoints to release the entries of built blocks, or to end the epoch. */
    public boolean isAwaitingCheckpoints() {
        long sourceBytes = 0;
        long entryCount = 0;
        for (BlockDraft draft : uncertifiedDrafts) {
            sourceBytes += draft.sourceBytes;
            entryCount += draft.entries.size();
        }
        return state.isEpochComplete() || sourceBytes >= maxUncertifiedBytes || entryCount >= maxUncertifiedEntryCount;
    }

    public boolean isBacklogged() {
        return executor.getDraftCount() >= MAX_UNEXECUTED_BATCHES;
    }

    /** Takes the batch that the orderer has just appended to the history. */
    public void addBatch(List<BatchUnit> batch) {
        executor.addDraft(
                new BlockDraft(getDecidedHeight(), batch, state.getHistory().computeTimestampMillis()));
    }

    /** Executes the next batch if its verdicts are known. Returns true if it did. */
    public boolean executeBatch() {
        BlockDraft draft = executor.pollExecutedDraft();
        if (draft == null) {
            return false;
        }
        if (state.isEpochComplete()) {
            executor.discardDrafts();
        }
        if (draft.height % snapshotInterval == 0 || state.isEpochComplete()) {
            draft.snapshotState = state.encodeSnapshot();
        }
        draft.batch.forEach(unit -> listener.handleExecutedUnit(unit.reference()));
        hashingDrafts.add(draft);
        uncertifiedDrafts.add(draft);
        ports.tasks().runTask(TaskRunner.Priority.CRITICAL, draft::computeDigests, digests -> {
            draft.digests = digests;
            buildHeaders();
        });
        return true;
    }

    /** Applies the built blocks whose checkpoints are complete. */
    public void certifyBlocks() {
        for (CheckpointExchange.OpenBlock block = checkpoints.findBlock(getCertifiedHeight() + 1);
                block != null && block.signature != null;
                block = checkpoints.findBlock(getCertifiedHeight() + 1)) {
            certifyBuiltBlock(block, new Checkpoint(block.header, block.signature));
        }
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
            if (isRecent && isVoting) {
                checkpoints.sendShare(block.getHeader());
            }
            block.batch().forEach(unit -> listener.handleExecutedUnit(unit.reference()));
            publishBlock(block, Map.of());
            return true;
        }
        CheckpointExchange.OpenBlock built = checkpoints.findBlock(block.getHeight());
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
                checkpoints.findBlock(checkpoint.header().height());
        if (built != null && built.header.height() == getCertifiedHeight() + 1) {
            ChainConflicts.checkOwnHeader(built.header, checkpoint.header());
            certifyBuiltBlock(built, checkpoint);
        }
    }

    /** True if height is above the decided one or the epoch's last, or its block is built here and not yet certified. */
    public boolean canInstallSnapshot(long height) {
        // The decided height includes the discarded batches above the epoch's last block.
        boolean hasBuiltLastBlock = state.isEpochComplete() && hashingDrafts.isEmpty();
        return height > (hasBuiltLastBlock ? builtTip.height() : getDecidedHeight())
                || checkpoints.findBlock(height) != null;
    }

    /** Jumps to a verified snapshot at a height that {@link #canInstallSnapshot} accepts. */
    public void installSnapshot(Snapshot snapshot) {
        int snapshotEpoch = ReplicatedState.SnapshotPrefix.decode(snapshot).epoch();
        if (snapshotEpoch > committee.epoch()) {
            end = Objects.requireNonNullElse(end, new EpochEnd(snapshotEpoch, snapshot, null));
            return;
        }
        CheckpointExchange.OpenBlock built = checkpoints.findBlock(snapshot.getHeight());
        if (built != null) {
            // The state is already there. Only the checkpoints below are missing, and retention may have removed them.
            ChainConflicts.checkOwnHeader(built.header, snapshot.checkpoint().header());
            saveSnapshot(snapshot);
            setCertifiedSnapshot(snapshot);
            return;
        }
        executor.discardDrafts();
        hashingDrafts.clear();
        try {
            state.installSnapshot(snapshot.state());
        } catch (MalformedException exception) {
            throw ChainConflicts.createFailure("the snapshot at height=" + snapshot.getHeight()
                    + " does not continue the own state: " + exception.getMessage());
        }
        saveSnapshot(snapshot);
        setCertifiedSnapshot(snapshot);
    }

    public void handleShare(int peer, CheckpointShare share) {
        if (share.height() > getCertifiedHeight() && share.height() <= graph.getCeiling()) {
            checkpoints.handleShare(peer, share);
        }
    }

    public void repeatShares(int peer, long peerHeight, boolean isNewConnection) {
        checkpoints.repeatShares(peer, peerHeight, isNewConnection);
    }

    public @Nullable EpochEnd findEnd() {
        return end;
    }

    public ChangeState getCertifiedChange() {
        return certifiedChange;
    }

    /** True if a unit of creator had an invalid control record, which no honest validator includes. */
    public boolean isRecordForger(int creator) {
        return records.isForger(creator);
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

    private void buildHeaders() {
        while (!hashingDrafts.isEmpty() && hashingDrafts.getFirst().digests != null) {
            BlockDraft draft = hashingDrafts.removeFirst();
            BlockHeader header = draft.createHeader(builtTip.headerDigest(), builtTip.nextPosition());
            builtTip = new Tip(header);
            checkpoints.signHeader(draft, header);
        }
    }

    private void certifyBuiltBlock(CheckpointExchange.OpenBlock built, Checkpoint checkpoint) {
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
        state.getLedger().setCertifiedEndPosition(header.getEndPosition());
        certifiedMillis = ports.clock().getMonotonicMillis();
        if (builtTip.height() < header.height()) {
            builtTip = certifiedTip;
        }
        uncertifiedDrafts.removeIf(draft -> draft.height <= header.height());
        checkpoints.pruneCertified(header.height());
        listener.handleCertifiedHeight(header.height());
    }
}
