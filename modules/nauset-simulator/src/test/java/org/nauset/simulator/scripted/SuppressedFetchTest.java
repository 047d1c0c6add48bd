package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.scripted.ScriptedCluster.Delivery;

/** A validator that every checkpoint needs has missed rounds, and has measured a queue on its own link before. */
class SuppressedFetchTest {
    private static final int LAGGING_INDEX = 2;
    private static final int LIAR_INDEX = 3;

    /** The lie never starts. It only declares the validator dishonest to the checkers. */
    private final ScriptedCluster cluster = new ScriptedCluster(script -> {
        script.lies = List.of(Fault.createLie(3600, Fault.NO_END_SECONDS, FaultAction.CENSOR, List.of(LIAR_INDEX), 2));
        script.delayModel =
                (sender, recipient) -> recipient == LAGGING_INDEX && sender % LIAR_INDEX == 0 ? 150_000 : 5_000;
    });

    @Test
    void unresolvableUnitOfOnePeerDoesNotBlockTheBacklog() {
        cluster.waitForHeight(10);
        long skippedRound = cluster.getStatus(LIAR_INDEX).lastSignedRound() + 3;
        cluster.limitRounds(LIAR_INDEX, skippedRound - 1);
        cluster.waitForHeight(skippedRound + 3);
        cluster.resumeRounds();
        cluster.runFor(2000);
        assertThat(cluster.getHeaders(skippedRound)).doesNotContainKey(LIAR_INDEX);
        cluster.dropDeliveries(delivery -> delivery.recipient() == LAGGING_INDEX || isLiarsCheckpointData(delivery));
        cluster.runFor(2000);
        cluster.limitRounds(LIAR_INDEX, 0);
        cluster.runFor(1000);
        long stalledHeight = cluster.getStatus(0).certifiedHeight();
        assertThat(cluster.getStatus(0).quorumRound()).isGreaterThan(stalledHeight + 30);

        ByzantinePeer liar = new ByzantinePeer(cluster, LIAR_INDEX);
        UnitMessage unresolvable = new UnitMessage(
                List.of(),
                liar.signUnitWithInventedParents(skippedRound, Bytes.EMPTY).unit());
        cluster.dropDeliveries(delivery -> isLiarsCheckpointData(delivery)
                || (delivery.sender() == LIAR_INDEX && !isUnitOfRound(delivery, skippedRound)));
        liar.network.send(LAGGING_INDEX, unresolvable);
        cluster.runFor(2000);

        assertThat(cluster.getStatus(0).certifiedHeight()).isGreaterThan(stalledHeight + 30);
    }

    private static boolean isUnitOfRound(Delivery delivery, long round) {
        return delivery.message() instanceof UnitMessage message
                && message.unit().getHeader().round() == round;
    }

    private static boolean isLiarsCheckpointData(Delivery delivery) {
        return delivery.sender() == LIAR_INDEX
                && (delivery.message() instanceof CheckpointShare || delivery.message() instanceof BlockReply);
    }
}
