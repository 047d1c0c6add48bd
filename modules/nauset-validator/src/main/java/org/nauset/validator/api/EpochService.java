package org.nauset.validator.api;

import java.util.List;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.unit.ForkProof;

/** What the client API reads and changes about epochs. Thread-safe. */
public interface EpochService {
    /** The proofs against the validators that are muted in one epoch. */
    record EpochForks(int epoch, List<ForkProof> proofs) {}

    /** Its newest epoch is above that of the status while the validator catches up. */
    EpochChain getEpochChain();

    ChangeStatus getChangeStatus();

    EpochForks getForks();

    /** @throws MalformedException with the reason, unless record holds valid approvals that can still apply */
    void addApprovals(ControlRecord record);
}
