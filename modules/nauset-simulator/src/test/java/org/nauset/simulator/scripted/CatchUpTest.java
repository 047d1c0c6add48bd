package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.FetchRequest;
import org.nauset.consensus.message.LagNotice;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.CoreTuning;
import org.nauset.simulator.cluster.ProcessTiming;

/** Validator 0 falls behind. What it then requests, and what that costs. */
class CatchUpTest {
    private static final List<Integer> PEERS = List.of(1, 2, 3);
    /** The connection from validator 2 needs more than an equal share of a slow link. */
    private static final List<Integer> SKEWED_PEERS = List.of(1, 2, 3, 2);

    private final List<BlockRequest> requests = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5, 6})
    void linkWithHalfAgainThePayloadRateSufficesAndNothingIsRequestedTwice(int outageSeconds) {
        ScriptedCluster cluster = createCluster(4, 50);
        cluster.simulation.getNetwork().setReceiveRate(0, 450_000);
        cluster.runByteLoad(2000, 300, SKEWED_PEERS);
        PEERS.forEach(peer -> cluster.simulation.getNetwork().changeCutCount(0, peer, 1));
        cluster.runByteLoad(1000 * outageSeconds, 300, SKEWED_PEERS);
        PEERS.forEach(peer -> cluster.simulation.getNetwork().changeCutCount(0, peer, -1));

        cluster.runByteLoad(40_000, 300, SKEWED_PEERS);

        assertThat(cluster.getStatus(0).certifiedHeight()).isGreaterThan(cluster.getReportedHeight() - 5);
        assertThat(cluster.getStatus(0).missingBlockHeight()).isZero();
        assertThat(listRequestedHeights()).isNotEmpty().doesNotHaveDuplicates();
    }

    /** The outages end at different points between two snapshots. With f busy creators or fewer, a quorum of every round is held. */
    @ParameterizedTest
    @CsvSource({"2100, 3, 800", "2700, 5, 800", "1500, 3, 60000", "3300, 5, 60000"})
    void validatorRejoinsAtASnapshotWhenDownloadsAreSlowerThanTheClusterAndFewRoundsCanWait(
            int outageMillis, int loadedCount, long blockMillis) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.snapshotInterval = 50;
            script.validatorCount = 13;
            script.maxUnitBytes = 65 << 10;
            // 13 rounds of a busy creator's units.
            script.tuning = new CoreTuning(true, 0, 128L << 20, 3_600_000, 0);
        });
        List<Integer> loadedPeers =
                IntStream.rangeClosed(1, loadedCount).boxed().toList();
        IntConsumer load = millis -> cluster.runByteLoad(millis, 340 * loadedCount, loadedPeers);
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0
                && delivery.message() instanceof UnitMessage message
                && loadedPeers.contains(message.unit().getHeader().creator()));
        // At 800 ms per block, eight sources supply half of the cluster's rate. A snapshot takes 8 rounds.
        cluster.delayDeliveries(delivery -> switch (delivery.message()) {
            case BlockReply reply -> blockMillis * reply.parts().size();
            case SnapshotReply _ -> 400;
            default -> 0;
        });
        load.accept(outageMillis);
        cluster.dropDeliveries(delivery -> delivery.sender() == 0 && delivery.message() instanceof FetchRequest);

        load.accept(4000);

        for (int sampleIndex = 0; sampleIndex < 10; sampleIndex++) {
            load.accept(300);
            assertThat(cluster.getStatus(0).lastSignedRound()).isGreaterThan(cluster.getReportedHeight());
        }
    }

    @Test
    void snapshotReplacesTheDownloadOfManyMissedBlocks() {
        ScriptedCluster cluster = createCluster(4, 50);
        long height = leaveValidatorBehind(cluster, 3000, 100);
        assertThat(height).isBetween(55L, 70L);
        cluster.dropDeliveries(
                delivery -> delivery.message() instanceof UnitMessage || delivery.message() instanceof BlockReply);

        cluster.startValidator(0);
        cluster.runFor(1000);

        assertThat(cluster.getStatus(0).certifiedHeight()).isEqualTo(50);
    }

    @Test
    void snapshotIsRequestedFromASecondPeerBeforeTheTimeout() {
        ScriptedCluster cluster = createCluster(4, 50);
        leaveValidatorBehind(cluster, 6000, 100);
        AtomicLong requestCount = new AtomicLong();
        cluster.dropDeliveries(delivery -> delivery.message() instanceof UnitMessage
                || (delivery.message() instanceof SnapshotRequest && requestCount.getAndIncrement() == 0));

        cluster.startValidator(0);
        cluster.runFor(1200);

        assertThat(cluster.getStatus(0).certifiedHeight()).isGreaterThanOrEqualTo(100);
    }

    @Test
    void replyAfterItsTimeoutIsUsed() {
        ScriptedCluster cluster = createCluster(4, 1000);
        long height = leaveValidatorBehind(cluster, 3000, 100);
        cluster.delayDeliveries(delivery -> delivery.message() instanceof BlockReply ? 5000 : 0);
        cluster.dropDeliveries(delivery -> delivery.message() instanceof UnitMessage);

        cluster.startValidator(0);

        cluster.waitUntil("height=" + height, () -> cluster.getStatus(0).certifiedHeight() >= height);
    }

    @Test
    void replyThatStopsArrivingTimesOut() {
        ScriptedCluster cluster = createCluster(4, 1000);
        long height = leaveValidatorBehind(cluster, 2000, 4000);
        // The bytes of each reply are received, but the reply is not.
        cluster.dropDeliveries(
                delivery -> delivery.message() instanceof UnitMessage || delivery.message() instanceof BlockReply);
        cluster.startValidator(0);
        cluster.runFor(1000);

        cluster.dropDeliveries(delivery -> delivery.message() instanceof UnitMessage);
        cluster.runFor(5000);

        assertThat(cluster.getStatus(0).certifiedHeight()).isEqualTo(height);
    }

    @Test
    void sourceThatIsFarSlowerThanTheOthersIsReplaced() {
        ScriptedCluster cluster = createCluster(4, 1000);
        long height = leaveValidatorBehind(cluster, 3000, 4000);
        // One reply would take 30 s.
        cluster.simulation.getNetwork().setSendRate(3, 25_000);
        cluster.dropDeliveries(delivery -> delivery.message() instanceof UnitMessage);

        cluster.startValidator(0);
        cluster.runFor(5000);

        assertThat(cluster.getStatus(0).certifiedHeight()).isEqualTo(height);
    }

    @Test
    void nextBlockIsRequestedFromASecondPeerBeforeTheTimeout() {
        ScriptedCluster cluster = createCluster(4, 1000);
        long height = leaveValidatorBehind(cluster, 3000, 100);
        cluster.dropDeliveries(delivery -> delivery.message() instanceof UnitMessage
                || (delivery.message() instanceof BlockRequest && delivery.recipient() != 3));

        cluster.startValidator(0);
        cluster.runFor(2000);

        assertThat(cluster.getStatus(0).certifiedHeight()).isEqualTo(height);
    }

    @Test
    void heldUnitsAreDecidedWithoutDownloadsOrSignatureChecks() {
        ScriptedCluster cluster = createCluster(7, 1000);
        cluster.runByteLoad(1000, 100, PEERS);
        long missedRound = cluster.getStatus(0).quorumRound() + 2;
        long verifiedCount = cluster.getStatus(0).verifiedSignatureCount();
        cluster.dropDeliveries(delivery -> delivery.message() instanceof BlockReply
                || (delivery.recipient() == 0
                        && delivery.message() instanceof UnitMessage message
                        && message.unit().getHeader().round() == missedRound));
        cluster.runByteLoad(5000, 100, PEERS);
        assertThat(cluster.getStatus(0).certifiedHeight()).isLessThan(missedRound);

        cluster.dropDeliveries(_ -> false);
        cluster.waitForIdenticalBlocks(10);

        // 100 blocks with 300 merged envelopes have passed.
        assertThat(listRequestedHeights()).isNotEmpty().allMatch(height -> height < missedRound + 30);
        assertThat(cluster.getStatus(0).verifiedSignatureCount() - verifiedCount)
                .isLessThan(20);
    }

    @Test
    void slowValidatorNeitherDownloadsNorAttestsUntilItHasCaughtUp() {
        AtomicLong delayMicros = new AtomicLong(5_000);
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = 7;
            script.timingsByValidator = Map.of(0, new ProcessTiming(160_000, 0, 0, 0));
            script.delayModel = (_, _) -> delayMicros.get();
        });
        cluster.recordBlockRequests(0, requests);
        // With statuses, it would suspend the rounds before it is far behind.
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0
                && (delivery.message() instanceof PeerStatus || delivery.message() instanceof LagNotice));
        cluster.runByteLoad(6000, 100, PEERS);

        // The rounds become slower than validator 0.
        delayMicros.set(200_000);
        cluster.dropDeliveries(_ -> false);
        cluster.runByteLoad(1000, 100, PEERS);
        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.CATCHING_UP);
        long verifiedCount = cluster.getStatus(0).verifiedSignatureCount();
        cluster.waitUntil("a lag of 10 blocks", () -> {
            cluster.runByteLoad(30, 100, PEERS);
            return cluster.getStatus(0).clusterHeight() - cluster.getStatus(0).certifiedHeight() <= 10;
        });

        assertThat(requests).isEmpty();
        assertThat(cluster.getStatus(0).verifiedSignatureCount()).isEqualTo(verifiedCount);
        cluster.runByteLoad(5000, 100, PEERS);
        assertThat(cluster.getStatus(0).verifiedSignatureCount()).isGreaterThan(verifiedCount);
    }

    @Test
    void missedUnitsAreNotDecidedWhileTheirBlocksArrive() {
        ScriptedCluster cluster = createCluster(7, 1000);
        long height = leaveValidatorBehind(cluster, 1400, 100);
        cluster.delayDeliveries(delivery -> switch (delivery.message()) {
            case BlockReply _ -> 250;
            case UnitMessage _ -> 100;
            default -> 0;
        });

        cluster.startValidator(0);
        cluster.waitUntil("height=" + height, () -> cluster.getStatus(0).certifiedHeight() >= height);

        assertThat(cluster.getStatus(0).verifiedSignatureCount()).isLessThan(15);
    }

    @Test
    void downloadsPauseWhileTheDiskIsBehind() {
        ScriptedCluster cluster = createCluster(4, 1000);
        long height = leaveValidatorBehind(cluster, 12_000, 6000);
        cluster.getValidator(0).getDisk().getData().setExtraDelayMicros(1_000_000_000);

        cluster.startValidator(0);
        cluster.runFor(10_000);

        // The blocks hold 76 MB, and the backlog's limit is 48 MiB.
        assertThat(cluster.getStatus(0).certifiedHeight()).isBetween(height / 2, height * 9 / 10);
    }

    @Test
    void requestIdsFollowNoProgression() {
        ScriptedCluster cluster = createCluster(4, 1000);
        leaveValidatorBehind(cluster, 3000, 100);
        cluster.startValidator(0);
        cluster.runFor(1000);

        assertThat(IntStream.range(1, requests.size())
                        .mapToLong(index -> requests.get(index).requestId()
                                - requests.get(index - 1).requestId()))
                .hasSizeGreaterThan(2)
                .doesNotHaveDuplicates()
                .allMatch(difference -> Math.abs(difference) > Integer.MAX_VALUE);
    }

    private ScriptedCluster createCluster(int validatorCount, int snapshotInterval) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = validatorCount;
            script.snapshotInterval = snapshotInterval;
        });
        cluster.recordBlockRequests(0, requests);
        return cluster;
    }

    /** Stops validator 0, runs the load, pauses the rounds and returns the cluster's height. */
    private static long leaveValidatorBehind(ScriptedCluster cluster, int millis, int kilobytesPerSecond) {
        cluster.stopValidator(0);
        cluster.runByteLoad(millis, kilobytesPerSecond, PEERS);
        cluster.pauseRounds();
        return cluster.getReportedHeight();
    }

    private List<Long> listRequestedHeights() {
        return requests.stream()
                .flatMapToLong(request ->
                        LongStream.range(request.firstHeight(), request.firstHeight() + request.blockCount()))
                .boxed()
                .toList();
    }
}
