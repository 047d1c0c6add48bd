package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** Validator 3 is faulty, and holds checkpoints that honest validators lack. It never supplies their blocks. */
class SkippedBlockTest {
    private static final List<Fault> LIES =
            List.of(Fault.createLie(0, Fault.NO_END_SECONDS, FaultAction.CENSOR, List.of(3), 2));

    @Test
    void snapshotThatOnlyAFaultyValidatorHasReachedIsNeverInstalled() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.snapshotInterval = 10;
            script.lies = LIES;
        });
        List<Long> offeredHeights = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof SnapshotReply reply && reply.checkpoint() != null) {
                offeredHeights.add(reply.checkpoint().header().height());
            }
        });
        cluster.dropDeliveries(delivery -> delivery.message() instanceof CheckpointShare
                || delivery.message() instanceof BlockReply
                || (delivery.sender() == 3
                        && delivery.message() instanceof PeerStatus status
                        && status.firstRetainedHeight() == 1));
        cluster.runLoad(0, 100, List.of(0, 1, 2));
        PeerNetwork faultyPort = cluster.simulation.getNetwork().createPort(3);
        for (int second = 0; second < 40; second++) {
            // It claims that retention has removed the next block.
            faultyPort.broadcast(new PeerStatus(1_000, 1_000, 1_000, 0, new BitSet()));
            cluster.runFor(1000);
        }
        assertThat(offeredHeights)
                .anyMatch(height -> height > cluster.getStatus(0).certifiedHeight());

        cluster.stopValidator(3);
        cluster.dropDeliveries(_ -> false);

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(10)))
                .hasSize(100);
    }

    @Test
    void retentionKeepsBlocksUntilAQuorumHasALaterSnapshot() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.gcDepth = 4;
            script.snapshotInterval = 5;
            script.storeCustomizer =
                    settings -> settings.withSegmentBytes(4 << 10).withRetention(1, null);
            script.lies = LIES;
        });
        cluster.dropDeliveries(delivery -> delivery.recipient() != 0
                && (delivery.message() instanceof CheckpointShare
                        || delivery.message().getType().isBulk()));
        cluster.runFor(10_000);
        long height = cluster.getStatus(0).certifiedHeight();
        assertThat(height).isGreaterThan(cluster.getStatus(1).certifiedHeight() + 50);

        // No second peer can confirm a snapshot of validator 0, so validators 1 and 2 need its blocks.
        cluster.stopValidator(3);
        cluster.dropDeliveries(_ -> false);
        cluster.waitForHeight(height + 40);

        assertThat(cluster.getProcess(0).getArchive().getFirstRetainedHeight()).isGreaterThan(height);
    }
}
