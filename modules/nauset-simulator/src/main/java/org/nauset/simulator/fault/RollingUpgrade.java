package org.nauset.simulator.fault;

import java.util.BitSet;
import java.util.EnumSet;
import java.util.stream.IntStream;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.engine.SimulationContext;

/** While the protocol version permits it, validators begin with an earlier release's peer version, and leave it at random times. */
final class RollingUpgrade {
    private final SimulatedCluster cluster;
    private final BitSet outdatedValidators = new BitSet();

    private RollingUpgrade(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Call at time 0. */
    static RollingUpgrade scheduleUpgrades(SimulatedCluster cluster, long periodMicros) {
        RollingUpgrade upgrade = new RollingUpgrade(cluster);
        ProtocolRules rules = cluster.getLedger().getChanges().getCommittee().getRules();
        PeerVersion firstVersion = EnumSet.range(PeerVersion.OLDEST, PeerVersion.NEWEST).stream()
                .filter(version -> !version.lacksRules(rules))
                .findFirst()
                .orElseThrow();
        if (firstVersion == PeerVersion.NEWEST) {
            return upgrade;
        }
        SimulationContext context = cluster.getContext();
        IntStream.range(0, cluster.getValidators().size())
                .filter(_ -> context.random().nextBoolean())
                .forEach(index -> {
                    upgrade.outdatedValidators.set(index);
                    cluster.getNetwork().setPeerVersion(index, firstVersion);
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
