package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.validator.api.ApiFixture.getGateway;
import static org.nauset.validator.api.ApiFixture.startCall;
import static org.nauset.validator.api.ApiFixture.waitUntil;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.GetGatewayStatusRequest;
import org.nauset.protocol.grpc.GetReceiptRequest;
import org.nauset.protocol.grpc.GetStatusRequest;
import org.nauset.protocol.grpc.NausetGrpc.NausetStub;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.protocol.grpc.WatchReceiptsRequest;
import org.nauset.validator.api.ApiFixture.TestCaller;

final class ReceiptStreamTest {
    @AutoClose
    private final ApiFixture fixture = new ApiFixture();

    private final TestCaller gateway = getGateway(0);

    @Test
    void handsOverFromHistoryToLiveBlocksWithoutGapOrRepeat() throws Exception {
        TestCaller other = getGateway(1);
        NausetStub stub = fixture.connectAs(gateway);
        Random random = new Random(7);
        List<ResponseRecorder<WatchReceiptsRequest, ReceiptBatch>> streams = new ArrayList<>();
        CertifiedBlock unstored = fixture.appendBlock(3, gateway, other);
        for (int blockIndex = 1; blockIndex < 200; blockIndex++) {
            if (blockIndex % 10 == 0) {
                streams.add(watchReceipts(stub, streams.size()));
                streams.getLast().getRequestStream().request(Integer.MAX_VALUE / 2);
            }
            // The archive stays one block behind the listener.
            fixture.ledger.storeBlock(unstored);
            unstored = fixture.applyBlock(3, gateway, other);
            fixture.server.handleCertifiedBlock(unstored);
            Thread.sleep(random.nextInt(3));
        }
        fixture.ledger.storeBlock(unstored);
        fixture.revokeClient(gateway);
        for (int fromOrdinal = 0; fromOrdinal < streams.size(); fromOrdinal++) {
            expectOrdinals(streams.get(fromOrdinal), fromOrdinal, 601);
            assertThat(streams.get(fromOrdinal).waitForResult()).isEmpty();
        }
        waitUntil(() -> fixture.server.getReceiptStreamCount() == 0);
    }

    @Test
    void replaysToSeveralGatewaysFromDifferentOrdinalsWithoutGapOrRepeat() throws Exception {
        TestCaller other = getGateway(1);
        // The first 200 blocks are only in the archive.
        int blockCount = 200 + RecentBlocks.MAX_BLOCK_COUNT;
        for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
            fixture.appendBlock(3, gateway, other);
        }
        List<NausetStub> stubs = List.of(fixture.connectAs(gateway), fixture.connectAs(other));
        List<ResponseRecorder<WatchReceiptsRequest, ReceiptBatch>> streams = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            streams.add(watchReceipts(stubs.get(index % 2), 7L * index));
        }
        for (int index = 0; index < 8; index++) {
            expectOrdinals(index % 2 == 0 ? gateway : other, streams.get(index), 7L * index, 3L * blockCount);
        }
        // Replay is charged to the members' shares of the CPU budget.
        assertThat(fixture.server.getServiceCpuNanos(0)).isPositive();
        assertThat(fixture.server.getServiceCpuNanos(2)).isZero();
    }

    @Test
    void servesRecentAndUncertifiedOrdinalsWithoutReadingTheArchive() throws Exception {
        TestCaller idleGateway = getGateway(2);
        fixture.archiveBlock(5, gateway, idleGateway);
        var markerStream = watchReceipts(fixture.connectAs(getGateway(1)), 0);
        waitUntil(() -> fixture.server.getReceiptStreamCount() == 1);
        for (int blockIndex = 0; blockIndex < RecentBlocks.MAX_BLOCK_COUNT; blockIndex++) {
            fixture.appendBlock(2, gateway, getGateway(1));
            markerStream.takeResponse();
        }
        fixture.ledger.archiveReadCount.set(0);

        NausetStub stub = fixture.connectAs(gateway);
        expectOrdinals(watchReceipts(stub, 6), 6, 5 + 2 * RecentBlocks.MAX_BLOCK_COUNT);
        expectOrdinals(getReceipt(stub, 5), 5, 6);
        fixture.ledger.uncertifiedEntryCount = 1;
        CertifiedBlock uncertified = fixture.applyBlock(1, idleGateway);
        NausetStub idleStub = fixture.connectAs(idleGateway);
        var idleStream = watchReceipts(idleStub, 5);
        // One connection's calls take their turns in order.
        startCall(idleStub::getStatus, GetStatusRequest.getDefaultInstance()).takeResponse();
        fixture.publishBlock(uncertified);
        expectOrdinals(idleGateway, idleStream, 5, 6);

        assertThat(fixture.ledger.archiveReadCount).hasValue(0);
    }

    @Test
    void waitsForFutureOrdinalAndSendsOneMessagePerBlock() throws Exception {
        var stream = watchReceipts(fixture.connectAs(gateway), 7);
        waitUntil(() -> fixture.server.getReceiptStreamCount() == 1);
        for (int blockIndex = 0; blockIndex < 3; blockIndex++) {
            fixture.appendBlock(5, gateway);
        }
        assertThat(expectOrdinals(stream, 7, 15)).isEqualTo(2);
    }

    @Test
    void slowConsumerResumesFromArchiveAndDelaysNoOtherGateway() throws Exception {
        var slowStream = watchReceipts(fixture.connectAs(gateway), 0);
        var otherStream = watchReceipts(fixture.connectAs(getGateway(1)), 0);
        waitUntil(() -> fixture.server.getReceiptStreamCount() == 2);
        for (int blockIndex = 0; blockIndex < 20; blockIndex++) {
            fixture.appendBlock(1_500, gateway, getGateway(1));
            otherStream.takeResponse();
            otherStream.takeResponse();
        }
        expectOrdinals(slowStream, 0, 30_000);
    }

    @Test
    void doesNotBufferLiveReceiptsForStalledConsumer() throws Exception {
        var stream = watchReceipts(fixture.connectAs(gateway), 0);
        waitUntil(() -> fixture.server.getReceiptStreamCount() == 1);
        // 8 MB of receipts that the archive never gets: only what the validator buffered can arrive.
        for (int blockIndex = 0; blockIndex < 20; blockIndex++) {
            fixture.server.handleCertifiedBlock(fixture.applyBlock(1_000, gateway));
        }
        var markerStream = watchReceipts(fixture.connectAs(getGateway(1)), 0);
        waitUntil(() -> fixture.server.getReceiptStreamCount() == 2);
        // A jump in heights removes the recent blocks from memory.
        fixture.applyBlock(0, gateway);
        fixture.server.handleCertifiedBlock(fixture.applyBlock(1, getGateway(1)));
        markerStream.takeResponse();
        assertThat(stream.drainResponses()).hasSizeLessThan(8);
        assertThat(stream.waitForError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void readsSkippedHeightsFromArchiveAfterSnapshot() throws Exception {
        var stream = watchReceipts(fixture.connectAs(gateway), 0);
        fixture.appendBlock(1, gateway);
        expectOrdinals(stream, 0, 1);
        fixture.ledger.storeBlock(fixture.applyBlock(2, gateway));
        fixture.appendBlock(1, getGateway(1));
        expectOrdinals(stream, 1, 3);
    }

    @Test
    void reportsAFreedGapAsNotFoundOnlyWithTheWholeHistory() throws Exception {
        CertifiedBlock first = fixture.applyBlock(2, gateway);
        fixture.ledger.startSession(gateway.getId(), new SessionId(1, 11), 5);
        CertifiedBlock second = fixture.appendBlock(1, gateway);
        NausetStub stub = fixture.connectAs(gateway);
        assertThat(getReceipt(stub, 3).waitForError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);

        fixture.ledger.storeBlock(first);
        assertThat(getReceipt(stub, 3).waitForError().getCode()).isEqualTo(ErrorCode.NOT_FOUND);

        CertifiedBlock uncertified = fixture.applyBlock(1, gateway);
        assertThat(getReceipt(stub, 6).waitForError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);

        fixture.publishBlock(uncertified);
        fixture.ledger.deleteBlocksBelow(second);
        assertThat(getReceipt(stub, 3).waitForError().getCode()).isEqualTo(ErrorCode.PRUNED);
    }

    @Test
    void reportsMissingHistoryAsUnavailable() throws Exception {
        fixture.applyBlock(2, gateway);
        fixture.appendBlock(2, gateway);
        NausetStub stub = fixture.connectAs(gateway);
        var stream = watchReceipts(stub, 0);
        var finalQuery = getReceipt(stub, 0);
        for (ApiError error : List.of(stream.waitForError(), finalQuery.waitForError())) {
            assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(error.getMessage()).contains("missingHeight=1");
        }
        expectOrdinals(watchReceipts(stub, 2), 2, 4);
    }

    @Test
    void answersNotFoundBeforeBackfillHasEnded() throws Exception {
        fixture.applyBlock(2, gateway);
        fixture.appendBlock(2, gateway);

        assertThat(getReceipt(fixture.connectAs(gateway), 4).waitForError().getCode())
                .isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void reportsDeletedHistoryWithFirstRetainedPosition() throws Exception {
        fixture.archiveBlock(2, gateway);
        fixture.ledger.timestampMillis = 5000;
        fixture.ledger.deleteBlocksBelow(fixture.appendBlock(2, gateway));
        NausetStub stub = fixture.connectAs(gateway);
        var stream = watchReceipts(stub, 0);
        for (ApiError error : List.of(getReceipt(stub, 1).waitForError(), stream.waitForError())) {
            assertThat(error.getCode()).isEqualTo(ErrorCode.PRUNED);
            assertThat(error.getFirstRetainedPosition()).isEqualTo(2);
        }
        assertThat(stream.waitForError().getPrunedEndMillis()).isEqualTo(5000);
    }

    @Test
    void answersNotFoundOnlyWhenCurrent() throws Exception {
        fixture.appendBlock(3, gateway, getGateway(1));
        NausetStub stub = fixture.connectAs(gateway);
        assertThat(ApiMessages.decodeReceipts(getReceipt(stub, 2).takeResponse())
                        .getFirst()
                        .leaf()
                        .position())
                .isEqualTo(4);
        assertThat(getReceipt(stub, 3).waitForError().getCode()).isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(getReceipt(stub, -1).waitForError().getCode()).isEqualTo(ErrorCode.MALFORMED);
        fixture.phase = CoreStatus.Phase.CATCHING_UP;
        assertThat(getReceipt(stub, 3).waitForError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void revokedGatewayReadsRemainingReceipts() throws Exception {
        fixture.appendBlock(2, gateway);
        fixture.revokeClient(gateway);
        NausetStub stub = fixture.connectAs(gateway);
        var stream = watchReceipts(stub, 0);
        expectOrdinals(stream, 0, 3);
        assertThat(stream.waitForResult()).isEmpty();
        assertThat(watchReceipts(stub, 3).waitForResult()).isEmpty();
        assertThat(startCall(stub::getGatewayStatus, GetGatewayStatusRequest.getDefaultInstance())
                        .takeResponse())
                .isEqualTo(GatewayStatus.newBuilder()
                        .setLowestOpenSequence(2)
                        .setNextOrdinal(3)
                        .setIsRevoked(true)
                        .build());
        assertThat(startCall(stub::getStatus, GetStatusRequest.getDefaultInstance())
                        .waitForError()
                        .getCode())
                .isEqualTo(ErrorCode.REVOKED);
    }

    private static ResponseRecorder<WatchReceiptsRequest, ReceiptBatch> watchReceipts(
            NausetStub stub, long fromOrdinal) {
        return startCall(
                stub::watchReceipts,
                WatchReceiptsRequest.newBuilder().setFromOrdinal(fromOrdinal).build());
    }

    private static ResponseRecorder<GetReceiptRequest, ReceiptBatch> getReceipt(NausetStub stub, long sequence) {
        return startCall(
                stub::getReceipt,
                GetReceiptRequest.newBuilder().setSequence(sequence).build());
    }

    /** Returns the number of messages that held the receipts. */
    private int expectOrdinals(ResponseRecorder<?, ReceiptBatch> stream, long fromOrdinal, long endOrdinal)
            throws Exception {
        return expectOrdinals(gateway, stream, fromOrdinal, endOrdinal);
    }

    private int expectOrdinals(
            TestCaller owner, ResponseRecorder<?, ReceiptBatch> stream, long fromOrdinal, long endOrdinal)
            throws Exception {
        Digest gatewayId = owner.getId();
        int messageCount = 0;
        for (long expectedOrdinal = fromOrdinal; expectedOrdinal < endOrdinal; messageCount++) {
            for (Receipt receipt : ApiMessages.decodeReceipts(stream.takeResponse())) {
                receipt.verifyPath();
                assertThat(receipt.leaf().clientId()).isEqualTo(gatewayId);
                assertThat(receipt.leaf().ordinal()).isEqualTo(expectedOrdinal++);
            }
        }
        return messageCount;
    }
}
