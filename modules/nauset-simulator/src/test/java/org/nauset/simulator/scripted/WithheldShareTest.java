package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.UnitMessage;

class WithheldShareTest {
    /** Validator 3 withholds its shares, so validators 0 and 1 need those of validator 2, which builds no block. */
    @Test
    void validatorThatFetchesABlockStillSendsItsShare() {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.dropDeliveries(delivery -> switch (delivery.message()) {
            case CheckpointShare _ -> delivery.sender() == 3;
            case UnitMessage _ -> delivery.recipient() == 2;
            case BlockReply _ -> delivery.recipient() != 2;
            default -> false;
        });
        long startHeight = cluster.getStatus(0).certifiedHeight();

        cluster.runFor(4000);

        assertThat(cluster.getStatus(0).certifiedHeight()).isGreaterThan(startHeight + 40);
        assertThat(cluster.getStatus(1).certifiedHeight()).isGreaterThan(startHeight + 40);
    }
}
