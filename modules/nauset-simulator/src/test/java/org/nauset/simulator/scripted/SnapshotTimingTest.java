package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.UnitMessage;

/** Validator 0 restarts far behind, and a snapshot has one chunk. */
class SnapshotTimingTest {
    @Test
    void slowConnectionsCauseNoDownloadOfTheBlocksThatTheSnapshotSkips() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.snapshotInterval = 50);
        cluster.stopValidator(0);
        cluster.waitForHeight(1000);
        cluster.delayDeliveries(delivery -> delivery.message() instanceof SnapshotReply ? 500 : 0);
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0 && delivery.sender() != 1);
        cluster.startValidator(0);
        cluster.runFor(3000);
        cluster.dropDeliveries(_ -> false);
        cluster.waitUntil("f + 1 claims", () -> cluster.getStatus(0).clusterHeight() > 0);
        List<BlockRequest> requests = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof BlockRequest request) {
                requests.add(request);
            }
        });

        cluster.waitUntil("the snapshot", () -> cluster.getStatus(0).certifiedHeight() >= 1000);

        assertThat(requests.stream().mapToInt(BlockRequest::blockCount).sum()).isZero();
    }

    @Test
    void installedSnapshotDoesNotDelayTheNextOne() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = 22;
            script.snapshotInterval = 50;
        });
        cluster.stopValidator(0);
        cluster.waitForHeight(200);
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0
                && (delivery.message() instanceof BlockReply || delivery.message() instanceof UnitMessage));
        cluster.startValidator(0);
        cluster.runFor(1000);

        long maxLagBlocks = 0;
        for (int sampleIndex = 0; sampleIndex < 150; sampleIndex++) {
            cluster.runFor(100);
            maxLagBlocks = Math.max(
                    maxLagBlocks,
                    cluster.getReportedHeight() - cluster.getStatus(0).certifiedHeight());
        }

        // A snapshot is due at a lag of 75 blocks. The rest is the age of the claims and the download.
        assertThat(maxLagBlocks).isLessThan(90);
    }
}
