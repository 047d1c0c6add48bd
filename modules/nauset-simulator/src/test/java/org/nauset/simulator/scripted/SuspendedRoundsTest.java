package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.WithholdingReport;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.cluster.ProcessTiming;
import org.nauset.simulator.host.CostMeter;
import org.nauset.simulator.host.LimitedCpuHost;

/** Validator 0 reads its peers' messages more slowly than they arrive, so their statuses wait behind their units. */
class SuspendedRoundsTest {
    private static final int VALIDATOR_COUNT = 7;
    private static final List<Integer> LOADED_PEERS = List.of(1, 2, 3);
    private static final double SLOW_COST_FACTOR = 35;

    private final CostMeter meter = new CostMeter(/* hasFixedCosts= */ true);

    @ParameterizedTest
    @CsvSource({"4, 9000", "4, 14500", "5, 5000", "5, 9000", "5, 11700", "5, 14500"})
    void orderingResumesWithinThreeSecondsOnceAQuorumNeedsTheValidator(int protocolVersion, int lagMillis) {
        ScriptedCluster cluster = createCluster(protocolVersion);
        runLoad(cluster, lagMillis);

        cluster.stopValidator(5);
        cluster.stopValidator(6);
        runLoad(cluster, 100);
        long round = cluster.getStatus(1).lastSignedRound();
        runLoad(cluster, 2900);

        assertThat(cluster.getStatus(0).lastSignedRound()).isGreaterThan(round + 1);
        assertThat(cluster.getReportedHeight()).isGreaterThanOrEqualTo(round);
    }

    @Test
    void roundsArriveEitherAsUnitsOrAsBlocks() {
        ScriptedCluster cluster = createCluster(ProtocolRules.NEWEST_VERSION);
        runLoad(cluster, 20_000);
        long[] counts = new long[2];
        cluster.observeDeliveries(delivery -> {
            if (delivery.recipient() == 0 && delivery.message() instanceof BlockReply reply) {
                counts[0] += reply.parts().size();
            } else if (delivery.recipient() == 0 && delivery.message() instanceof UnitMessage) {
                counts[1] += delivery.sender() == 1 ? 1 : 0;
            }
        });
        long height = cluster.getReportedHeight();

        runLoad(cluster, 20_000);

        long blockCount = cluster.getReportedHeight() - height;
        assertThat(counts[0] + counts[1]).isBetween(blockCount * 3 / 4, blockCount * 5 / 4);
        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.CATCHING_UP);
    }

    @Test
    void validatorWithEnoughCpuAgainRejoinsAndCompletesItsHistory() {
        ScriptedCluster cluster = createCluster(ProtocolRules.NEWEST_VERSION);
        runLoad(cluster, 6000);

        meter.setCostFactor(0, 1);
        runLoad(cluster, 6000);
        List<BlockRequest> requests = new ArrayList<>();
        cluster.recordBlockRequests(0, requests);
        runLoad(cluster, 1000);

        assertThat(requests).isEmpty();
        assertThat(cluster.getStatus(0).lastSignedRound()).isGreaterThan(cluster.getReportedHeight());
        cluster.waitForIdenticalBlocks(5);
    }

    @Test
    void peersSendUnitsAgainToAValidatorThatRestartsWhileSuspended() {
        ScriptedCluster cluster = createCluster(ProtocolRules.NEWEST_VERSION);
        boolean[] isSuspended = {false};
        cluster.observeDeliveries(
                delivery -> isSuspended[0] |= delivery.message() instanceof PeerStatus status && status.isSuspended());
        cluster.waitUntil("a suspension", () -> isSuspended[0]);
        cluster.runFor(100);

        meter.setCostFactor(0, 1);
        cluster.stopValidator(0);
        cluster.stopValidator(5);
        cluster.stopValidator(6);
        cluster.startValidator(0);

        cluster.waitForIdenticalBlocks(10);
    }

    @Test
    void liarThatKeepsResumingCausesOneRepairPerSecond() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.byzantineIndexes = List.of(3));
        ByzantinePeer liar = cluster.getByzantinePeer(3);
        int[] repairCount = {0};
        liar.setResponder(
                (peer, message) -> repairCount[0] += peer == 0 && message instanceof WithholdingReport ? 1 : 0);

        for (int count = 0; count < 100; count++) {
            liar.network.send(0, new PeerStatus(0, 0, 1, count % 2 * PeerStatus.SUSPENDED_ROUND, new BitSet()));
            cluster.runFor(25);
        }

        assertThat(repairCount[0]).isEqualTo(3);
    }

    private ScriptedCluster createCluster(int protocolVersion) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.protocolVersion = protocolVersion;
            script.validatorCount = VALIDATOR_COUNT;
            script.snapshotInterval = 50;
            script.timingsByValidator = Map.of(
                    0,
                    new ProcessTiming(
                            (scheduler, _) -> new LimitedCpuHost(scheduler, meter, 2, 0, VALIDATOR_COUNT), 0, 0, 0));
        });
        meter.setCostFactor(0, SLOW_COST_FACTOR);
        return cluster;
    }

    private static void runLoad(ScriptedCluster cluster, int millis) {
        cluster.runByteLoad(millis, 100, LOADED_PEERS);
    }
}
