package org.nauset.consensus.context;

import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreSettings;

/**
 * The fixed inputs of one validator's core.
 *
 * @param votingKeys null if the core only follows blocks
 */
public record CoreContext(
        ClusterContext cluster,
        CoreSettings settings,
        @Nullable ValidatorKeys votingKeys,
        CorePorts ports,
        PeerOutbox outbox) {
    public boolean isVoting() {
        return votingKeys != null;
    }

    /** Only for a core that votes. */
    public ValidatorKeys keys() {
        return Objects.requireNonNull(votingKeys);
    }

    /** The committee index, or -1 for a follower outside the committee. */
    public int getOwnIndex() {
        return settings.validatorIndex();
    }

    /** Logs name a validator by this index, as configuration, metrics and commands do. */
    public int getMemberIndex(int committeeIndex) {
        return cluster.getCommittee().members().get(committeeIndex).memberIndex();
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
