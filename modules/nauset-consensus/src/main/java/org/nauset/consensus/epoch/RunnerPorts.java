package org.nauset.consensus.epoch;

import org.nauset.consensus.port.BlockListener;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.consensus.port.EpochListener;
import org.nauset.consensus.port.MemberNetwork;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.port.SigningWitness;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.port.ValidatorStore;

/** Everything outside an {@link EpochRunner}. */
public record RunnerPorts(
        Clock clock,
        TaskRunner tasks,
        MemberNetwork network,
        ValidatorStore store,
        SecretStore secretStore,
        SigningWitness witness,
        EnvelopeQueue envelopes,
        BlockListener blockListener,
        EpochListener epochListener) {

    CorePorts createCorePorts(TaskRunner coreTasks, PeerNetwork coreNetwork, EnvelopeQueue coreEnvelopes) {
        return new CorePorts(clock, coreTasks, coreNetwork, store, coreEnvelopes, blockListener, ParentOverride.NONE);
    }
}
