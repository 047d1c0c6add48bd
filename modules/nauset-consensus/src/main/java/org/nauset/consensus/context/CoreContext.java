package org.nauset.consensus.context;

import java.util.random.RandomGenerator;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreSettings;

/** The fixed inputs of one validator's core. */
public record CoreContext(
        ClusterContext cluster, CoreSettings settings, ValidatorKeys keys, CorePorts ports, PeerOutbox outbox) {
    public int getOwnIndex() {
        return settings.validatorIndex();
    }

    public int getValidatorCount() {
        return cluster.getValidatorCount();
    }

    /** Peers may see its outputs. Each purpose has its own sequence. */
    public RandomGenerator createRandom(String purpose) {
        return new UnpredictableRandom(settings.randomSeed(), purpose);
    }

    public long getNowMillis() {
        return ports.clock().getMonotonicMillis();
    }
}
