package org.nauset.validator.api;

import java.util.List;
import java.util.function.UnaryOperator;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.epoch.EpochProof;

/** Epochs that a test starts without ordering or signing anything. */
final class InMemoryEpochs implements EpochService {
    volatile EpochStatus.Role role = EpochStatus.Role.VOTING;
    private volatile EpochChain chain = EpochChain.create(ApiFixture.GENESIS);

    EpochStatus getStatus() {
        return new EpochStatus(chain.getNewest(), role, ChangeState.INITIAL, false, false);
    }

    synchronized void startEpoch(UnaryOperator<ProposalBuilder> change, Checkpoint checkpoint) {
        Proposal proposal = change.apply(new ProposalBuilder(chain.getNewest().committee(), 0))
                .build();
        chain = chain.appendTrusted(new EpochProof(
                new StartRecord(proposal, Signatures.NONE), chain.getNewest().keys(), Digest.ZERO, checkpoint));
    }

    @Override
    public EpochChain getEpochChain() {
        return chain;
    }

    @Override
    public ChangeStatus getChangeStatus() {
        return new ChangeStatus(
                chain.getNewest().getNumber(), ChangeState.INITIAL, List.of(), List.of(), List.of(), "");
    }

    @Override
    public EpochForks getForks() {
        return new EpochForks(0, List.of());
    }

    @Override
    public void addApprovals(ControlRecord record) {
        throw new MalformedException("counter=" + record.counter() + " is outdated");
    }
}
