package org.nauset.simulator.check;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.control.CancelRecord;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.crypto.KeyDecoder;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SimulationContext;

/** Follows the control records of the agreed chain, and checks that it starts only changes that members have approved. */
public final class ChangeChecker {
    private final SimulationContext context;
    private final KeyDecoder decoder;

    /** The proposals that have been approved since the latest cancellation or start. */
    private final Set<Proposal> approvedProposals = new HashSet<>();

    private EpochChain epochs;
    private ChangeState change = ChangeState.INITIAL;

    ChangeChecker(SimulationContext context, ClusterContext cluster) {
        this.context = context;
        decoder = cluster.getSchemes();
        epochs = EpochChain.create(cluster.getClusterGenesis());
    }

    public EpochChain getEpochs() {
        return epochs;
    }

    public Committee getCommittee() {
        return epochs.getNewest().committee();
    }

    public ChangeState getChange() {
        return change;
    }

    public void recordApproval(Proposal proposal) {
        approvedProposals.add(proposal);
    }

    /** Every committee that has run or still may. */
    public Stream<Committee> streamCommittees() {
        return Stream.concat(
                epochs.getEpochs().stream().map(Epoch::committee),
                Stream.concat(
                                approvedProposals.stream(),
                                Stream.ofNullable(change.start()).map(StartRecord::proposal))
                        .map(Proposal::committee));
    }

    public boolean isRemoved(int memberIndex) {
        return getCommittee().isRemoved(memberIndex);
    }

    public boolean hasJustLeft(int memberIndex) {
        return isRemoved(memberIndex)
                && epochs.getEpoch(getCommittee().epoch() - 1).committee().findMember(memberIndex) != null;
    }

    /** True if a signature of the member's key may have become invalid. */
    public boolean hasLostMemberKey(int memberIndex) {
        return isRemoved(memberIndex)
                || epochs.getEpochs().stream()
                                .map(epoch -> epoch.committee().findMember(memberIndex))
                                .filter(Objects::nonNull)
                                .map(Member::memberPublicKey)
                                .distinct()
                                .count()
                        > 1;
    }

    /** Returns true if block ends its epoch. */
    boolean applyBlock(CertifiedBlock block) {
        for (ControlRecord record : block.records()) {
            if (record instanceof StartRecord start && !approvedProposals.contains(start.proposal())) {
                throw new InvariantViolation(
                        "approved_change",
                        "height=" + block.getHeight()
                                + " starts a change whose approvals were withdrawn or never given");
            }
            if (ChangeState.isApproval(record)) {
                approvedProposals.clear();
            }
            context.coverage().addCount("cancellations", record instanceof CancelRecord ? 1 : 0);
            StartRecord runningStart = change.start();
            change = change.applyRecord(record, getCommittee());
            if (runningStart != null && change.isApplicable(runningStart)) {
                throw new InvariantViolation(
                        "approved_change",
                        "the approvals with counter=%s apply again after height=%s"
                                .formatted(runningStart.counter(), block.getHeight()));
            }
        }
        if (change.phase() != ChangeState.Phase.COMPLETE) {
            return false;
        }
        if (change.getStart().proposal().committee().protocolVersion()
                > getCommittee().protocolVersion()) {
            context.coverage().incrementCount("version_activations");
        }
        epochs = epochs.append(
                EpochProof.create(
                        change.getStart(),
                        BatchUnit.computeBatchDigest(block.batch()),
                        block.records(),
                        block.checkpoint()),
                decoder);
        change = ChangeState.INITIAL;
        context.coverage().incrementCount("epoch_boundaries");
        context.traceEvent(() -> "epoch=" + getCommittee().epoch() + " starts above height=" + block.getHeight());
        return true;
    }
}
