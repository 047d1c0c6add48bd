package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.Attestation;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.FetchRequest;
import org.nauset.consensus.message.LagNotice;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.simulator.scripted.ScriptedCluster.Delivery;

/** One case per rule of the Synchronizer. The test writes the statuses that validator 0 receives, and reads what it sends. */
class SynchronizerRulesTest {
    private static final Predicate<PeerMessage> IS_UNIT = UnitMessage.class::isInstance;
    private static final Predicate<PeerMessage> IS_BLOCK = BlockReply.class::isInstance;
    private static final Predicate<PeerMessage> IS_DATA = IS_UNIT.or(IS_BLOCK).or(SnapshotReply.class::isInstance);

    private final List<Delivery> sent = new ArrayList<>();
    private ScriptedCluster cluster;
    private long[] claimedHeights;
    private long claimedFirstHeight = 1;
    private int risingStepCount;
    /** Selects the messages that validator 0 does not receive. */
    private Predicate<PeerMessage> lossFilter = IS_UNIT;

    @Test
    void singleClaimCausesFewRequestsAndOnlyAfterAStall() {
        startCluster(4, 50, IS_DATA);
        runWithClaims(2000);

        claimedHeights[1] = 1000;
        runWithClaims(500);
        assertThat(listSent(BlockRequest.class)).isEmpty();
        lossFilter = IS_UNIT;
        runWithClaims(500);

        assertThat(getHeight()).isBetween(24L, 30L);
        assertThat(listSent(SnapshotRequest.class)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 200})
    void validatorThatAwaitsBlocksOrASnapshotFetchesNoUnits(int height) {
        startCluster(4, 50, IS_DATA);
        claimHeight(height, 300);
        sent.clear();

        lossFilter = IS_DATA.and(IS_UNIT.negate());
        runWithClaims(1000);

        assertThat(listSent(FetchRequest.class)).isEmpty();
    }

    @Test
    void stalledValidatorAttests() {
        startCluster(4, 50, IS_BLOCK.or(CheckpointShare.class::isInstance));
        claimHeight(10, 1000);
        assertThat(listSent(BlockRequest.class)).isNotEmpty();

        cluster.runLoad(0, 50, List.of(1, 2, 3));

        assertThat(listSent(Attestation.class)).isNotEmpty();
    }

    @Test
    void onlyRecentDownloadedBlocksAreSigned() {
        startCluster(4, 1000, IS_UNIT);
        cluster.runFor(5500);

        claimHeight(100, 1000);

        assertThat(listSent(CheckpointShare.class))
                .filteredOn(share -> share.height() > 10)
                .extracting(CheckpointShare::height)
                .contains(77L, 100L)
                .allMatch(height -> height >= 77);
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 100})
    void fullDiskStopsRequestsAndTheUseOfReplies(int height) {
        startCluster(4, 50, IS_UNIT);
        cluster.runFor(5500);
        long initialHeight = getHeight();
        cluster.delayDeliveries(delivery -> delivery.message().getType().isBulk() ? 500 : 0);
        claimHeight(height, 200);

        cluster.getValidator(0).getDisk().getData().setFull(true);
        runWithClaims(700);
        sent.clear();
        runWithClaims(500);
        sent.clear();
        runWithClaims(5000);

        assertThat(getHeight()).isEqualTo(initialHeight);
        assertThat(sent).noneMatch(delivery -> delivery.message().getType().isBulk());
    }

    /** The lowest claim limits downloads only if the own link is slow, and the claim exists and is near the others. */
    @ParameterizedTest
    @CsvSource({"60000, 40, 200, false", "90000000, 40, 200, true", "60000, 0, 200, true", "60000, 40, 400, true"})
    void nothingIsRequestedWhoseUnitsAreQueuedOnASlowLink(
            long bytesPerSecond, long lowestHeight, long clusterHeight, boolean isRequested) {
        startCluster(4, 50, IS_UNIT);
        cluster.runByteLoad(2500, 300, List.of(1, 2, 3));
        cluster.simulation.getNetwork().setReceiveRate(0, bytesPerSecond);
        pausePeers();
        Arrays.fill(claimedHeights, 40);
        claimedHeights[3] = lowestHeight;
        runWithClaims(4000);

        Arrays.fill(claimedHeights, 1, 3, clusterHeight);
        runWithRisingClaims(12_000);
        cluster.waitUntil("height=40", () -> {
            runWithRisingClaims(500);
            return isRequested || getHeight() >= 40;
        });
        runWithRisingClaims(1000);

        assertThat(listSent(SnapshotRequest.class).isEmpty()).isNotEqualTo(isRequested);
        assertThat(listSent(BlockRequest.class).stream()
                        .anyMatch(request -> request.firstHeight() > Math.max(40, claimedHeights[3])))
                .isEqualTo(isRequested);
    }

    /** A peer that lags or lies keeps the lowest claim, and a cluster that waits for validator 0 keeps the others. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "8, 0"})
    void slowLinkLimitEndsUnlessAllClaimsRise(int clusterIncrement, int lowestIncrement) {
        downloadOverASlowLink();

        Arrays.fill(claimedHeights, 1, 3, 70);
        for (int step = 0; step < 2; step++) {
            runWithClaims(2000);
            claimedHeights[1] += clusterIncrement;
            claimedHeights[2] += clusterIncrement;
            claimedHeights[3] += lowestIncrement;
        }

        assertThat(listSent(BlockRequest.class)).anyMatch(request -> request.firstHeight() + request.blockCount() > 50);
    }

    /** The limit lasts 2 s from the last rise of the cluster's claim, and 3 s from that of the lowest claim. */
    @ParameterizedTest
    @CsvSource({"0, 2000", "2, 3000"})
    void slowLinkLimitHoldsUntilAConstantClaimTimesOut(int clusterIncrement, int timeoutMillis) {
        downloadOverASlowLink();
        Arrays.fill(claimedHeights, 1, 3, 70);
        claimedHeights[3] = 41;
        Runnable runStep = () -> {
            runWithClaims(200);
            claimedHeights[1] += clusterIncrement;
            claimedHeights[2] += clusterIncrement;
        };

        IntStream.range(0, timeoutMillis / 200).forEach(_ -> runStep.run());
        assertThat(listSent(BlockRequest.class)).allMatch(request -> getLastHeight(request) <= 41);
        runStep.run();

        assertThat(listSent(BlockRequest.class)).anyMatch(request -> getLastHeight(request) > 41);
    }

    /** The peers lose their newest block in a crash. */
    @Test
    void downloadTargetFallsWithTheClaims() {
        startCluster(4, 1000, IS_UNIT);
        cluster.runFor(2000);
        pausePeers();
        long height = cluster.getReportedHeight();
        claimHeight(height + 1, 300);
        assertThat(getHeight()).isEqualTo(height);
        claimHeight(height, 1000);

        lossFilter = _ -> false;
        cluster.resumeRounds();
        runWithClaims(2000);

        assertThat(cluster.getStatus(0).decidedHeight()).isGreaterThan(height + 1);
    }

    @Test
    void validatorWhoseDownloadsFailDecidesFromUnitsWhileTheClusterWaits() {
        startCluster(4, 1000, IS_DATA);
        cluster.runFor(2000);
        cluster.limitRounds(3, 0);
        claimHeight(35, 200);

        lossFilter = IS_BLOCK;
        runWithClaims(4000);

        assertThat(cluster.getStatus(0).decidedHeight()).isGreaterThan(35);
    }

    @ParameterizedTest
    @CsvSource({"24, true", "100, false"})
    void slowReplyIsRequestedAgainOnlyIfTheClusterMayBeWaiting(long height, boolean isRepeated) {
        startCluster(13, 1000, IS_UNIT);
        cluster.runByteLoad(2000, 500, List.of(1, 2, 3));
        pausePeers();
        cluster.simulation.getNetwork().setReceiveRate(0, 170_000);

        claimHeight(height, 3000);

        List<BlockRequest> requests = listSent(BlockRequest.class);
        assertThat(requests.stream().map(BlockRequest::firstHeight).distinct().count() < requests.size())
                .isEqualTo(isRepeated);
    }

    @Test
    void replyStartsTheNextRequestAtOnce() {
        startCluster(4, 1000, IS_UNIT);
        cluster.runFor(10_500);

        Arrays.fill(claimedHeights, 200);
        IntStream.range(1, 4).forEach(this::sendClaim);
        cluster.waitUntil("a request", () -> !listSent(BlockRequest.class).isEmpty());
        cluster.runFor(25);

        assertThat(listSent(BlockRequest.class)).hasSizeGreaterThan(3);
    }

    @Test
    void backfillPausesWhileUnitsAreQueuedOnASlowLink() {
        startCluster(4, 100, IS_UNIT);
        cluster.runByteLoad(5500, 100, List.of(1, 2, 3));
        pausePeers();
        lossFilter = IS_UNIT.or(IS_BLOCK);
        claimHeight(100, 200);
        cluster.simulation.getNetwork().setReceiveRate(0, 20_000);
        runWithClaims(8000);
        sent.clear();

        Arrays.fill(claimedHeights, 1, 3, 120);
        lossFilter = IS_UNIT;
        runWithRisingClaims(8000);

        assertThat(cluster.getStatus(0).missingBlockHeight()).isPositive();
        assertThat(listSent(BlockRequest.class))
                .allMatch(request -> request.firstHeight() > 100 && getLastHeight(request) <= claimedHeights[3]);
    }

    /** After the snapshot, the validator is current or lags without a stall. */
    @ParameterizedTest
    @CsvSource({"100, 6", "110, 1"})
    void backfillYieldsToNewerBlocks(long height, int expectedCount) {
        startCluster(13, 100, IS_UNIT.or(IS_BLOCK));
        cluster.runFor(5500);
        pausePeers();
        claimHeight(100, 500);
        cluster.stopValidator(0);
        cluster.startValidator(0);
        cluster.runFor(200);
        sent.clear();

        lossFilter = IS_UNIT.or(SnapshotReply.class::isInstance).or(message -> isBlockUpTo(message, 100));
        claimHeight(height, 400);

        assertThat(listSent(BlockRequest.class))
                .filteredOn(request -> request.firstHeight() <= 100)
                .hasSize(expectedCount);
    }

    @Test
    void backfillRunsOneDownloadWhileTheDiskIsBehind() {
        startCluster(4, 100, IS_UNIT.or(message -> isBlockUpTo(message, 100)));
        cluster.runFor(5500);
        cluster.runByteLoad(2000, 6000, List.of(1, 2, 3));
        pausePeers();
        claimHeight(100, 200);
        cluster.getValidator(0).getDisk().getData().setExtraDelayMicros(1_000_000_000);
        sent.clear();

        claimHeight(cluster.getReportedHeight(), 5500);

        assertThat(listSent(BlockRequest.class))
                .filteredOn(request -> request.firstHeight() <= 100)
                .hasSize(1);
    }

    @Test
    void eightDownloadsRunAndOnlyTheNextBlockMayExceedThem() {
        startCluster(13, 1000, IS_DATA);

        claimHeight(500, 500);
        assertThat(listSent(BlockRequest.class)).hasSize(8);
        sent.clear();
        runWithClaims(500);

        assertThat(listSent(BlockRequest.class))
                .extracting(BlockRequest::firstHeight)
                .containsExactly(getHeight() + 1);
    }

    @Test
    void blocksThatWaitForALowerOneAreBounded() {
        startCluster(4, 1000, IS_UNIT);
        cluster.runByteLoad(11_000, 6000, List.of(1, 2, 3));
        pausePeers();
        long nextHeight = getHeight() + 1;
        lossFilter = IS_UNIT.or(message -> isBlockUpTo(message, nextHeight));

        claimHeight(cluster.getReportedHeight(), 20_000);

        // 48 MiB hold 160 blocks.
        assertThat(listSent(BlockRequest.class))
                .anyMatch(request -> request.firstHeight() > 140)
                .allMatch(request -> request.firstHeight() < 180);
    }

    @Test
    void removedBlocksAreNotRequested() {
        startCluster(4, 50, IS_DATA);
        claimedFirstHeight = 20;

        claimHeight(40, 500);

        assertThat(listSent(BlockRequest.class)).isEmpty();
        assertThat(listSent(SnapshotRequest.class)).hasSize(1);
    }

    @Test
    void onlyTheSuccessorOfTheOwnLogIsRequestedBesideTheFirstSnapshot() {
        startCluster(4, 50, IS_DATA);
        cluster.runFor(500);
        cluster.stopValidator(0);
        cluster.startValidator(0);
        cluster.runFor(200);

        claimHeight(200, 500);

        assertThat(listSent(BlockRequest.class))
                .extracting(BlockRequest::blockCount)
                .containsExactly(1);
    }

    @Test
    void newestSnapshotIsRequestedFromAPeerThatClaimsIt() {
        startCluster(4, 50, IS_DATA);
        Arrays.fill(claimedHeights, 55);
        claimedHeights[1] = 49;

        runWithClaims(500);

        assertThat(listSnapshotSources()).containsExactly(2);
    }

    @Test
    void snapshotRetriesRotateOverMoreThanFPeersWithoutEnd() {
        startCluster(4, 50, IS_DATA);

        claimHeight(55, 60_000);

        assertThat(listSnapshotSources()).hasSizeGreaterThan(4);
    }

    @Test
    void stallWithinTheLagThatUnitsCloseSkipsNoBlock() {
        startCluster(4, 30, message -> IS_BLOCK.test(message) || isUnitInRounds(message, 9, Long.MAX_VALUE));
        cluster.runFor(2000);
        assertThat(getHeight()).isEqualTo(6);

        claimHeight(30, 2000);

        assertThat(listSent(SnapshotRequest.class)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"35, 0", "48, 1"})
    void snapshotMustSkipFarMoreMissedBlocksThanHeldOnes(long lastMissedRound, int expectedCount) {
        startCluster(4, 50, message -> IS_BLOCK.test(message) || isUnitInRounds(message, 0, lastMissedRound));
        cluster.runFor(3000);

        claimHeight(55, 500);

        assertThat(listSent(SnapshotRequest.class)).hasSize(expectedCount);
    }

    @Test
    void validatorThatHoldsTheNextRoundsStillSkipsAWholeSnapshotInterval() {
        // The units of validator 6 are missing, so the others stay pending.
        startCluster(
                7,
                50,
                message -> message instanceof UnitMessage unit
                        && unit.unit().getHeader().creator() == 6);
        cluster.runFor(1000);

        claimHeight(200, 300);

        assertThat(listSent(BlockRequest.class)).isEmpty();
        assertThat(listSent(SnapshotRequest.class)).hasSize(1);
    }

    private void startCluster(int validatorCount, int snapshotInterval, Predicate<PeerMessage> initialLossFilter) {
        cluster = new ScriptedCluster(script -> {
            script.validatorCount = validatorCount;
            script.snapshotInterval = snapshotInterval;
        });
        claimedHeights = new long[validatorCount];
        lossFilter = initialLossFilter;
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0
                && (delivery.message() instanceof PeerStatus status
                        ? status.recipientRound() != ByteReader.MAX_COUNTER
                        : delivery.message() instanceof LagNotice || lossFilter.test(delivery.message())));
        cluster.observeDeliveries(delivery -> {
            if (delivery.sender() == 0) {
                sent.add(delivery);
            }
        });
    }

    private void downloadOverASlowLink() {
        startCluster(4, 1000, IS_UNIT);
        cluster.runByteLoad(4000, 300, List.of(1, 2, 3));
        cluster.simulation.getNetwork().setReceiveRate(0, 200_000);
        pausePeers();
        claimHeight(40, 5000);
        assertThat(getHeight()).isEqualTo(40);
    }

    private void pausePeers() {
        cluster.limitRounds(0);
        cluster.runFor(200);
    }

    private void claimHeight(long height, int millis) {
        Arrays.fill(claimedHeights, height);
        runWithClaims(millis);
    }

    private void runWithClaims(int millis) {
        for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 100) {
            IntStream.range(1, claimedHeights.length).forEach(this::sendClaim);
            cluster.runFor(100);
        }
    }

    /** Peers 1 and 2 gain four blocks per second. A positive claim of peer 3, which is queued, gains one in 2.5 s. */
    private void runWithRisingClaims(int millis) {
        for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 500) {
            claimedHeights[1] += 2;
            claimedHeights[2] += 2;
            claimedHeights[3] += claimedHeights[3] > 0 && risingStepCount++ % 5 == 0 ? 1 : 0;
            runWithClaims(500);
        }
    }

    private void sendClaim(int peer) {
        long height = claimedHeights[peer];
        PeerStatus status = new PeerStatus(height, height, claimedFirstHeight, ByteReader.MAX_COUNTER, new BitSet());
        cluster.simulation.getNetwork().createPort(peer).send(0, status);
    }

    private long getHeight() {
        return cluster.getStatus(0).certifiedHeight();
    }

    private <M extends PeerMessage> List<M> listSent(Class<M> type) {
        return sent.stream()
                .map(Delivery::message)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    private List<Integer> listSnapshotSources() {
        return sent.stream()
                .filter(delivery -> delivery.message() instanceof SnapshotRequest)
                .map(Delivery::recipient)
                .toList();
    }

    private static long getLastHeight(BlockRequest request) {
        return request.firstHeight() + request.blockCount() - 1;
    }

    private static boolean isBlockUpTo(PeerMessage message, long height) {
        return message instanceof BlockReply reply
                && reply.parts().stream()
                        .limit(1)
                        .allMatch(part -> part.checkpoint().header().height() <= height);
    }

    private static boolean isUnitInRounds(PeerMessage message, long firstRound, long lastRound) {
        return message instanceof UnitMessage unit
                && unit.unit().getHeader().round() >= firstRound
                && unit.unit().getHeader().round() <= lastRound;
    }
}
