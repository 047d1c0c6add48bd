package org.nauset.simulator.fault;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.engine.SimulationContext;

/** While the protocol version permits it, validators begin with the previous release's peer version, and leave it at random times. */
final class RollingUpgrade {
    private final SimulatedCluster cluster;
    private final BitSet outdatedValidators = new BitSet();

    private RollingUpgrade(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Call at time 0. */
    static RollingUpgrade scheduleUpgrades(SimulatedCluster cluster, long periodMicros) {
        RollingUpgrade upgrade = new RollingUpgrade(cluster);
        if (PeerVersion.OLDEST.lacksRules(
                cluster.getLedger().getChanges().getCommittee().getRules())) {
            return upgrade;
        }
        SimulationContext context = cluster.getContext();
        IntStream.range(0, cluster.getValidators().size())
                .filter(_ -> context.random().nextBoolean())
                .forEach(index -> {
                    upgrade.outdatedValidators.set(index);
                    cluster.getNetwork().setPeerVersion(index, PeerVersion.OLDEST);
                    context.scheduler()
                            .scheduleAt(context.random().nextLong(periodMicros), () -> upgrade.upgradeValidator(index));
                });
        return upgrade;
    }

    /** Members approve a protocol version only after that. */
    void upgradeAllValidators() {
        IntStream.range(0, cluster.getValidators().size()).forEach(this::upgradeValidator);
    }

    private void upgradeValidator(int index) {
        if (outdatedValidators.get(index)) {
            outdatedValidators.clear(index);
            cluster.getContext().recordEvent("upgraded_validators", index);
            cluster.getNetwork().setPeerVersion(index, PeerVersion.NEWEST);
            IntStream.range(0, cluster.getValidators().size())
                    .filter(peer -> peer != index)
                    .forEach(peer -> cluster.getNetwork().resetConnection(index, peer));
        }
    }
}
