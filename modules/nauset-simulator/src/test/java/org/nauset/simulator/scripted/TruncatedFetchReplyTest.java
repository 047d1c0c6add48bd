package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.Alert;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.encoding.Bytes;

/** 4 validators, of which validator 3 forks. The lane capacity limits a fetch reply to 4 units. */
class TruncatedFetchReplyTest {
    private static final int FORKER = 3;
    /** More than a quota and one reply together. */
    private static final int CHAIN_LENGTH = 12;

    private final ScriptedCluster cluster = new ScriptedCluster(script -> {
        script.validatorCount = 4;
        script.byzantineIndexes = List.of(FORKER);
        script.laneCapacityBytes = 8192;
    });

    @Test
    void refusedAncestorsThatFillEveryReplyDemandAnAlert() {
        Set<Alert> alerts = new HashSet<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof Alert alert) {
                alerts.add(alert);
            }
        });
        cluster.waitForHeight(CHAIN_LENGTH);
        long pausedRound = cluster.pauseRounds();
        ByzantinePeer forker = cluster.getByzantinePeer(FORKER);
        for (long round = pausedRound - CHAIN_LENGTH; round < pausedRound; round++) {
            UnitMessage unit = forker.signUnit(round, Bytes.EMPTY);
            forker.recordUnit(unit);
            forker.network.send(0, unit);
            cluster.runFor(20);
        }
        // Only validator 0 has the ancestors of these variants, and its next unit links the first.
        UnitMessage linkedVariant = forker.signUnit(pausedRound, Bytes.EMPTY);
        forker.network.send(0, linkedVariant);
        cluster.runFor(100);
        cluster.stallOutput(0, 1);
        cluster.limitRounds(0, pausedRound + 1);
        cluster.waitUntil(
                "the next unit of validator=0", () -> cluster.getStatus(0).lastSignedRound() > pausedRound);
        forker.network.send(1, linkedVariant);
        forker.network.send(1, forker.signUnit(pausedRound, Bytes.EMPTY));
        cluster.waitUntilAll("the muting", status -> status.mutedValidators().contains(FORKER));

        cluster.stallOutput(0, -1);
        cluster.resumeRounds();

        assertThat(ScriptedCluster.findOrderingHeight(cluster.waitForIdenticalBlocks(10), linkedVariant))
                .isPositive();
        assertThat(alerts).filteredOn(alert -> alert.sender() == 0).hasSize(1);
    }
}
