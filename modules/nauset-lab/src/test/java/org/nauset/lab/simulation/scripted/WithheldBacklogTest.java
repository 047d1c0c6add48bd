package org.nauset.lab.simulation.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.FetchRequest;
import org.nauset.consensus.message.RelaySubscription;
import org.nauset.consensus.message.UnitMessage;

/** While f validators withhold units and shares, every checkpoint waits for the honest validator that lags most. */
class WithheldBacklogTest {
    @ParameterizedTest
    @CsvSource({"22, 1000", "22, 3000", "40, 1500"})
    void laggingValidatorFetchesFasterThanTheClusterAdvances(int validatorCount, long outageMillis) {
        int laggingIndex = validatorCount - 1;
        int faultBound = (validatorCount - 1) / 3;
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = validatorCount;
            script.gcDepth = 100;
            script.delayModel = (sender, recipient) -> sender == laggingIndex || recipient == laggingIndex
                    ? 45_000 + 500 * (sender + recipient - laggingIndex)
                    : 10_000;
        });
        Predicate<ScriptedCluster.Delivery> isWithheld = delivery -> delivery.sender() < faultBound
                && (delivery.message() instanceof CheckpointShare
                        || delivery.message() instanceof BlockReply
                        || (delivery.message() instanceof UnitMessage && delivery.recipient() == laggingIndex));
        cluster.dropDeliveries(isWithheld.or(delivery -> delivery.sender() == laggingIndex
                && (delivery.message() instanceof FetchRequest || delivery.message() instanceof RelaySubscription)));
        cluster.runFor(outageMillis);
        assertThat(computeLagRounds(cluster, laggingIndex)).isGreaterThan(8);

        cluster.dropDeliveries(isWithheld);
        cluster.runFor(3000);

        assertThat(computeLagRounds(cluster, laggingIndex)).isLessThan(6);
    }

    private static long computeLagRounds(ScriptedCluster cluster, int index) {
        return cluster.getStatus(index - 1).quorumRound()
                - cluster.getStatus(index).quorumRound();
    }
}
