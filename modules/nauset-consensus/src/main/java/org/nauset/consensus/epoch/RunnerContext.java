package org.nauset.consensus.epoch;

import java.util.function.Function;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;

/** What the sessions of all epochs share. */
record RunnerContext(
        int ownMemberIndex,
        Function<Committee, CoreSettings> settings,
        EpochSecrets secrets,
        StoredProofs proofs,
        Ledger ledger,
        PeerDirectory directory,
        RunnerPorts ports) {
    boolean isObserver() {
        return ownMemberIndex == Member.OBSERVER_INDEX;
    }

    CoreSettings createSettings(Committee committee) {
        return settings.apply(committee).withEpoch(committee.epoch(), committee.findCommitteeIndex(ownMemberIndex));
    }

    CorePorts createCorePorts(Committee committee, TaskRunner tasks) {
        PeerNetwork network = new EpochNetwork(
                ports.network(),
                committee.epoch(),
                committee.members().stream().mapToInt(Member::memberIndex),
                ownMemberIndex,
                directory::addForker);
        return ports.createCorePorts(tasks, network, ports.envelopes());
    }
}
