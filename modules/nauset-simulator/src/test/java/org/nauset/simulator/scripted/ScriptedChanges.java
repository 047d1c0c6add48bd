package org.nauset.simulator.scripted;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.check.ChangeChecker;
import org.nauset.simulator.cluster.SimulatedConsortium;

/** Changes the committee of a {@link ScriptedCluster}. */
final class ScriptedChanges {
    final SimulatedConsortium consortium;
    final ChangeChecker chain;

    private final ScriptedCluster cluster;

    ScriptedChanges(ScriptedCluster cluster) {
        this.cluster = cluster;
        consortium = cluster.simulation.getConsortium();
        chain = cluster.simulation.getLedger().getChanges();
    }

    /** Returns the start record, which validators have received and not yet ordered. */
    ControlRecord submitProposal(UnaryOperator<ProposalBuilder> change) {
        ControlRecord start = consortium.approveProposal(
                change.apply(consortium.createProposal()).build());
        consortium.submitRecord(start);
        return start;
    }

    /** Returns the new epoch once its start has been certified. */
    Epoch changeCommittee(UnaryOperator<ProposalBuilder> change) {
        return completeChange(submitProposal(change));
    }

    Epoch activateNewestVersion() {
        return completeChange(consortium.approveProposal(Proposal.createActivation(
                chain.getCommittee(), chain.getChange().counter(), ProtocolRules.NEWEST_VERSION)));
    }

    /** Repeats the record, as members do until the change has started. */
    Epoch completeChange(ControlRecord start) {
        int number = ((StartRecord) start).proposal().committee().epoch();
        cluster.waitUntil("the start of epoch=" + number, () -> {
            if (chain.getChange().start() == null) {
                consortium.submitRecord(start);
            }
            return chain.getCommittee().epoch() == number;
        });
        return chain.getEpochs().getNewest();
    }

    void cancelChange() {
        consortium.submitRecord(consortium.approveCancellation());
        waitForPhase(ChangeState.Phase.STABLE);
    }

    void waitForPhase(ChangeState.Phase phase) {
        cluster.waitUntil("phase=" + phase, () -> chain.getChange().phase() == phase);
    }

    /** Waits until the validator has role in the newest epoch, and has certified five new blocks unless it is retired. */
    void waitForRole(int index, EpochStatus.Role role) {
        long height = role == EpochStatus.Role.RETIRED ? 0 : cluster.getReportedHeight() + 5;
        cluster.waitUntil("role=" + role + " of validator=" + index, () -> {
            CoreStatus status = cluster.getProcess(index).findStatus();
            return status != null
                    && status.certifiedHeight() >= height
                    && getEpoch(index) == chain.getCommittee().epoch()
                    && cluster.getProcess(index).getEpochStatus().role() == role
                    && (role != EpochStatus.Role.VOTING
                            || (status.phase() == CoreStatus.Phase.ACTIVE && status.lastSignedRound() >= height));
        });
    }

    void waitForVoters(Integer... indexes) {
        Stream.of(indexes).forEach(index -> waitForRole(index, EpochStatus.Role.VOTING));
    }

    int getEpoch(int index) {
        cluster.getStatus(index);
        return cluster.getProcess(index).getEpochStatus().epoch().getNumber();
    }

    /** The seeds, dealings and shares in the validator's key directory. */
    List<String> listSecrets(int index) {
        return cluster.getValidator(index).getSecretStore().listNames().stream()
                .filter(name -> name.startsWith("epoch-"))
                .toList();
    }

    void cutPowerOfAll() {
        List<Integer> indexes = cluster.listRunningIndexes();
        indexes.forEach(cluster::stopValidator);
        indexes.forEach(index -> cluster.getValidator(index).getDisk().losePower());
        indexes.forEach(cluster::startValidator);
    }
}
