package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.FetchRequest;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.CoreTuning;

/** The highest load to scale: units are nearly full, the disk is barely faster than the load, and downloads are slower. */
class HighLoadCatchUpTest {
    private static final List<Integer> BUSY_PEERS = List.of(1, 2, 3);
    private static final int KILOBYTES_PER_SECOND = 2700;

    @ParameterizedTest
    @ValueSource(ints = {1500, 2100, 2700, 3300, 3900})
    void validatorSkipsNothingAfterTheSecondSnapshotThatFollowsItsOutage(int outmillisSinceCheckpoint) {
        ScriptedCluster cluster = createCluster();
        cluster.getValidator(0).getDisk().getData().setSyncRate(KILOBYTES_PER_SECOND * 1500L);
        cluster.delayDeliveries(delivery -> switch (delivery.message()) {
            case BlockReply reply -> 800L * reply.parts().size();
            case SnapshotReply _ -> 400;
            default -> 0;
        });
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0 && delivery.message() instanceof UnitMessage);
        cluster.runByteLoad(outmillisSinceCheckpoint, KILOBYTES_PER_SECOND, BUSY_PEERS);
        cluster.dropDeliveries(delivery -> delivery.sender() == 0 && delivery.message() instanceof FetchRequest);
        long snapshotHeight = (Math.ceilDiv(cluster.getReportedHeight(), 50) + 1) * 50;

        cluster.runByteLoad(9000, KILOBYTES_PER_SECOND, BUSY_PEERS);

        CoreStatus status = cluster.getStatus(0);
        assertThat(status.lastSignedRound()).isGreaterThan(cluster.getReportedHeight());
        assertThat(status.backfill().storedHeights().findAbsent(snapshotHeight + 1))
                .isGreaterThan(status.certifiedHeight() - 5);
    }

    @Test
    void unitsWaitForADiskThatStallsForLongerThanItsBacklogLasts() {
        ScriptedCluster cluster = createCluster();
        cluster.dropDeliveries(delivery -> delivery.sender() == 0
                && (delivery.message() instanceof FetchRequest || delivery.message() instanceof BlockRequest));
        cluster.runByteLoad(500, KILOBYTES_PER_SECOND, BUSY_PEERS);

        // The first sync at this rate takes over 1 s.
        cluster.getValidator(0).getDisk().getData().setSyncRate(80_000);
        cluster.runByteLoad(100, KILOBYTES_PER_SECOND, BUSY_PEERS);
        cluster.getValidator(0).getDisk().getData().setSyncRate(Long.MAX_VALUE);
        cluster.runByteLoad(3000, KILOBYTES_PER_SECOND, BUSY_PEERS);

        assertThat(cluster.getStatus(0).lastSignedRound()).isGreaterThan(cluster.getReportedHeight());
        assertThat(cluster.getStatus(0).missingBlockHeight()).isZero();
    }

    /** Rounds of 500 ms give blocks of 3 MB, for which one of 10 validators needs 0.2 s. */
    @Test
    void downloadOfALargeBlockThatIsBuiltHereStartsLater() {
        assertThat(measureMillisUntilDownload(6000) - measureMillisUntilDownload(100))
                .isBetween(100L, 400L);
    }

    /** Validator 0 lacks only checkpoint shares. */
    private static long measureMillisUntilDownload(int kilobytesPerSecond) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = 10;
            script.maxUnitBytes = 2 << 20;
            script.ignoresAcknowledgements = true;
            script.delayModel = (_, _) -> 500_000;
        });
        cluster.runByteLoad(8000, kilobytesPerSecond, BUSY_PEERS);
        List<BlockRequest> requests = new ArrayList<>();
        cluster.recordBlockRequests(0, requests);
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0 && delivery.message() instanceof CheckpointShare);
        AtomicBoolean isPeerAhead = new AtomicBoolean();
        cluster.observeDeliveries(delivery -> {
            if (delivery.recipient() == 0
                    && delivery.message() instanceof PeerStatus status
                    && status.certifiedHeight() > cluster.getStatus(0).certifiedHeight()) {
                isPeerAhead.set(true);
            }
        });
        cluster.waitUntil("a peer that is ahead", isPeerAhead::get);
        long aheadMillis = cluster.getStatus(0).millisSinceCheckpoint();
        cluster.waitUntil("a request", () -> !requests.isEmpty());
        return cluster.getStatus(0).millisSinceCheckpoint() - aheadMillis;
    }

    private static ScriptedCluster createCluster() {
        return new ScriptedCluster(script -> {
            script.validatorCount = 7;
            script.snapshotInterval = 50;
            script.maxUnitBytes = 65 << 10;
            script.tuning = new CoreTuning(true, 0, 128L << 20, 1_800_000, 0);
        });
    }
}
