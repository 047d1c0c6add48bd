package org.nauset.simulator.cluster;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.CoreDecorator;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreTracer;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.simulator.adversary.Adversary;
import org.nauset.simulator.adversary.ClientTreatment;
import org.nauset.simulator.adversary.PeerMessages;

/** Attaches the checks of an honest process, or the lies of a dishonest one, to each of its cores. */
final class ProcessDecorator implements CoreDecorator {
    private static final int REPLAYED_UNIT_COUNT = 32;

    private final SimulatedCluster cluster;
    private final int memberIndex;
    private final UnaryOperator<PeerNetwork> networkObserver;
    private final Supplier<CoreTracer> tracerFactory;

    /** A liar sends these again in the next epoch, in which their creators sign the same rounds. */
    private final Deque<PeerMessage> newestUnits = new ArrayDeque<>();

    private ClusterContext epochContext;
    private ParentOverride parentOverride;
    private @Nullable Adversary adversary;
    private @Nullable MutatingNetwork mutatingNetwork;
    private @Nullable FetchLiarNetwork fetchLiarNetwork;

    ProcessDecorator(
            SimulatedCluster cluster,
            int memberIndex,
            ParentOverride parentOverride,
            UnaryOperator<PeerNetwork> networkObserver,
            Supplier<CoreTracer> tracerFactory) {
        this.tracerFactory = tracerFactory;
        this.cluster = cluster;
        this.memberIndex = memberIndex;
        this.parentOverride = parentOverride;
        this.networkObserver = networkObserver;
        epochContext = cluster.keys.clusterContext();
    }

    void enterEpoch(ClusterContext newContext, int committeeIndex) {
        epochContext = newContext;
        fetchLiarNetwork = null;
        Adversary previous = adversary;
        adversary = cluster.createAdversary(memberIndex, newContext);
        if (adversary != null && previous != null) {
            adversary.inheritEnvelopes(previous);
        }
        if (parentOverride instanceof AdversarialParents parents) {
            parentOverride = parents.withCommittee(newContext.getCommittee(), committeeIndex);
        }
    }

    @Nullable
    ClientTreatment findTreatment() {
        return adversary == null ? null : adversary.getClientTreatment();
    }

    /** Returns when to call it again. */
    long runStep() {
        if (fetchLiarNetwork != null) {
            fetchLiarNetwork.runStep();
        }
        return adversary == null ? Long.MAX_VALUE : adversary.runStep();
    }

    @Override
    public ValidatorKeys decorateKeys(ValidatorKeys keys) {
        return adversary == null ? keys : adversary.decorateKeys(keys);
    }

    @Override
    public CorePorts decoratePorts(CorePorts ports) {
        newestUnits.forEach(ports.network()::broadcast);
        fetchLiarNetwork = cluster.createFetchLiarNetwork(memberIndex, epochContext, ports.network());
        PeerNetwork network = fetchLiarNetwork != null ? fetchLiarNetwork : ports.network();
        mutatingNetwork = cluster.createMutatingNetwork(memberIndex, epochContext, network);
        CorePorts observed = new CorePorts(
                ports.clock(),
                ports.tasks(),
                mutatingNetwork != null ? mutatingNetwork : networkObserver.apply(network),
                ports.store(),
                ports.envelopes(),
                ports.blockListener(),
                addStagingDemand(parentOverride),
                tracerFactory.get());
        return adversary == null ? observed : adversary.decoratePorts(observed);
    }

    @Override
    public VerifiedMessage rewriteMessage(VerifiedMessage message) {
        return adversary == null ? message : adversary.rewriteMessage(message);
    }

    @Override
    public void observeMessage(int peerIndex, VerifiedMessage message) {
        if (adversary == null) {
            return;
        }
        adversary.observeMessage(peerIndex, message);
        if (fetchLiarNetwork != null) {
            fetchLiarNetwork.observeMessage(peerIndex, message.getMessage());
        }
        if (mutatingNetwork != null) {
            mutatingNetwork.recordMessage(message.getMessage());
        }
        if (PeerMessages.findCreator(message.getMessage()) >= 0) {
            newestUnits.add(message.getMessage());
            if (newestUnits.size() > REPLAYED_UNIT_COUNT) {
                newestUnits.removeFirst();
            }
        }
    }

    private ParentOverride addStagingDemand(ParentOverride override) {
        return new ParentOverride() {
            @Override
            public List<SignedHeader> selectParents(List<SignedHeader> admitted, List<SignedHeader> selected) {
                return override.selectParents(admitted, selected);
            }

            @Override
            public boolean ignoresAcknowledgements() {
                return override.ignoresAcknowledgements();
            }

            @Override
            public boolean stagesPayloads() {
                return override.stagesPayloads();
            }

            @Override
            public boolean demandsStaging() {
                return override.demandsStaging() || cluster.demandsStaging(memberIndex);
            }
        };
    }
}
