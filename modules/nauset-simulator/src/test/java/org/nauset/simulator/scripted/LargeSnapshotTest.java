package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.UnitMessage;

/** Validator 0 needs a snapshot of three chunks, each of which takes longer than the snapshot interval. */
class LargeSnapshotTest {
    private static final int SNAPSHOT_INTERVAL = 30;
    private static final long CHUNK_DELAY_MILLIS = 2000;

    /** The sources keep only the blocks since their newest snapshot, unless a lease holds older ones. */
    @Test
    void sourceRetainsTheBlocksAfterTheSnapshotThatItServes() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.gatewayCount = 80_000;
            script.gcDepth = 10;
            script.snapshotInterval = SNAPSHOT_INTERVAL;
            script.storeCustomizer = settings -> settings.withSegmentBytes(4096).withRetention(4096, null);
        });
        cluster.stopValidator(0);
        cluster.waitForHeight(100);
        cluster.delayDeliveries(delivery -> delivery.message() instanceof SnapshotReply ? CHUNK_DELAY_MILLIS : 0);

        // Under load, the pending units do not reach back to a snapshot of that age.
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0 && delivery.message() instanceof UnitMessage);

        cluster.startValidator(0);

        cluster.waitUntil(
                "the end of the lag", () -> cluster.getStatus(0).certifiedHeight() > cluster.getReportedHeight() - 20);
    }

    @Test
    void validatorInstallsASupersededSnapshotAndSignsAgain() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.gatewayCount = 80_000;
            script.gcDepth = 10;
            script.snapshotInterval = SNAPSHOT_INTERVAL;
        });
        cluster.stopValidator(0);
        cluster.waitForHeight(100);
        assertThat(cluster.getProcess(1)
                        .getArchive()
                        .readNewestSnapshot()
                        .state()
                        .getLength())
                .isGreaterThan(2 * PeerMessage.SYNC_REPLY_BYTES);
        cluster.delayDeliveries(delivery -> delivery.message() instanceof SnapshotReply ? CHUNK_DELAY_MILLIS : 0);
        cluster.dropDeliveries(delivery -> delivery.message() instanceof BlockReply);

        cluster.startValidator(0);
        cluster.waitUntil("the snapshot", () -> cluster.getStatus(0).certifiedHeight() >= SNAPSHOT_INTERVAL);
        long clusterHeight = cluster.getReportedHeight();
        assertThat(cluster.getStatus(0).certifiedHeight()).isLessThan(clusterHeight - 3 * SNAPSHOT_INTERVAL);

        // Every later snapshot is as old when it arrives, so only blocks can close the lag.
        cluster.dropDeliveries(_ -> false);
        cluster.waitForIdenticalBlocks(10);
        cluster.waitUntil("a unit of validator 0", () -> cluster.getStatus(0).lastSignedRound() > clusterHeight);
    }
}
