package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.validator.api.ApiFixture.READER;
import static org.nauset.validator.api.ApiFixture.getGateway;
import static org.nauset.validator.api.ApiFixture.getMember;
import static org.nauset.validator.api.ApiFixture.startCall;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.FindReceiptRequest;
import org.nauset.protocol.grpc.FindTimeRequest;
import org.nauset.protocol.grpc.GetGatewayRequest;
import org.nauset.protocol.grpc.GetReceiptRequest;
import org.nauset.protocol.grpc.NausetGrpc.NausetStub;
import org.nauset.protocol.grpc.NausetHistoryGrpc;
import org.nauset.protocol.grpc.NausetHistoryGrpc.NausetHistoryStub;
import org.nauset.protocol.grpc.ReadEntriesRequest;
import org.nauset.protocol.grpc.TimeBoundary;
import org.nauset.protocol.grpc.WatchReceiptsRequest;
import org.nauset.validator.api.ApiFixture.TestCaller;

final class HistoryServiceTest {
    @AutoClose
    private final ApiFixture fixture = new ApiFixture();

    @Test
    void memberGetsOnlyItsOwnReceiptsAndAReaderAll() throws Exception {
        CertifiedBlock block = fixture.appendBlock(2, getGateway(0), getGateway(1));
        FindReceiptRequest byPosition =
                FindReceiptRequest.newBuilder().setPosition(3).build();
        FindReceiptRequest bySequence = FindReceiptRequest.newBuilder()
                .setGatewayId(ApiMessages.toByteString(getGateway(1).getId().toBytes()))
                .setSequence(1)
                .build();
        for (FindReceiptRequest request : List.of(byPosition, bySequence)) {
            for (TestCaller caller : List.of(getMember(1), READER)) {
                assertThat(ApiMessages.decodeReceipts(startCall(connectAs(caller)::findReceipt, request)
                                .takeResponse()))
                        .containsExactly(block.createReceipt(3));
            }
            for (TestCaller caller : List.of(getMember(0), getGateway(1))) {
                assertError(startCall(connectAs(caller)::findReceipt, request), ErrorCode.FORBIDDEN);
            }
            NausetHistoryStub stub = connectAs(READER);
            assertError(
                    startCall(
                            stub::findReceipt,
                            request.toBuilder().setPosition(4).setSequence(2).build()),
                    ErrorCode.NOT_FOUND);
            assertError(
                    startCall(
                            stub::findReceipt,
                            request.toBuilder().setPosition(-1).setSequence(-1).build()),
                    ErrorCode.MALFORMED);
        }
    }

    @Test
    void findsTheBoundaryOfATimeUnlessItsBlocksAreMissing() throws Exception {
        List<CertifiedBlock> blocks = new ArrayList<>();
        for (long timestampMillis : List.of(10, 20, 20, 20, 30, 40, 50)) {
            fixture.ledger.timestampMillis = timestampMillis;
            blocks.add(
                    timestampMillis == 40
                            ? fixture.applyBlock(1, getGateway(0))
                            : fixture.appendBlock(1, getGateway(0)));
        }
        assertThat(findTime(10).takeResponse().getEarlierCheckpoint()).isEmpty();
        TimeBoundary boundary = findTime(20).takeResponse();
        assertThat(ApiMessages.decodeCheckpoint(boundary.getEarlierCheckpoint()))
                .isEqualTo(blocks.get(0).checkpoint());
        assertThat(ApiMessages.decodeCheckpoint(boundary.getLaterCheckpoint()))
                .isEqualTo(blocks.get(1).checkpoint());
        assertError(findTime(45), ErrorCode.UNAVAILABLE);
        assertError(findTime(51), ErrorCode.NOT_FOUND);
        fixture.ledger.deleteBlocksBelow(blocks.get(2));
        assertError(findTime(20), ErrorCode.PRUNED);
    }

    @Test
    void answersConclusivelyDespiteAGapThatNoPeerSupplies() throws Exception {
        List<CertifiedBlock> blocks = new ArrayList<>();
        for (int index = 0; index < 7; index++) {
            fixture.ledger.timestampMillis = 10L * index;
            blocks.add(index % 2 == 1 ? fixture.applyBlock(2, getGateway(0)) : fixture.appendBlock(2, getGateway(0)));
        }
        fixture.ledger.abandonedHeights = LongRanges.ofValues(
                LongStream.of(1, 3, 5).map(index -> blocks.get((int) index).getHeight()));
        NausetHistoryStub stub = connectAs(READER);

        for (long position : List.of(2, 7, 10)) {
            ApiError error = startCall(
                            stub::findReceipt,
                            FindReceiptRequest.newBuilder()
                                    .setPosition(position)
                                    .build())
                    .waitForError();
            assertThat(error.getCode()).isEqualTo(ErrorCode.PRUNED);
            assertThat(error.getFirstRetainedPosition()).isEqualTo(position / 2 * 2 + 2);
        }
        assertError(
                startCall(
                        fixture.connectAs(READER)::readEntries,
                        ReadEntriesRequest.newBuilder().setFromPosition(6).build()),
                ErrorCode.PRUNED);
        assertError(findTime(30), ErrorCode.PRUNED);
        FindReceiptRequest.Builder bySequence = FindReceiptRequest.newBuilder()
                .setGatewayId(ApiMessages.toByteString(getGateway(0).getId().toBytes()));
        assertError(startCall(stub::findReceipt, bySequence.setSequence(2).build()), ErrorCode.PRUNED);
        assertError(startCall(stub::findReceipt, bySequence.setSequence(5000).build()), ErrorCode.NOT_FOUND);

        fixture.ledger.abandonedHeights = LongRanges.of(blocks.get(1).getHeight());
        assertError(
                startCall(
                        stub::findReceipt,
                        FindReceiptRequest.newBuilder().setPosition(7).build()),
                ErrorCode.UNAVAILABLE);
        assertError(startCall(stub::findReceipt, bySequence.setSequence(6).build()), ErrorCode.UNAVAILABLE);
    }

    @Test
    void distinguishesAnUnreadableBlockFromOneThatBackfillLacks() throws Exception {
        fixture.applyBlock(1, getGateway(0));
        fixture.appendBlock(1, getGateway(0));
        for (String expectedText : List.of("has not stored position=0 yet", "cannot read position=0: its archive")) {
            assertThat(startCall(fixture.connectAs(READER)::readEntries, ReadEntriesRequest.getDefaultInstance())
                            .waitForError()
                            .getMessage())
                    .contains(expectedText);
            fixture.ledger.hasUnreadableBlocks = true;
        }
    }

    @Test
    void namesAnObjectStoreThatHasNotConfirmedALoss() throws Exception {
        fixture.applyBlock(1, getGateway(0));
        fixture.appendBlock(1, getGateway(0));
        fixture.ledger.awaitsObjectListing = true;

        ApiError error = startCall(fixture.connectAs(READER)::readEntries, ReadEntriesRequest.getDefaultInstance())
                .waitForError();

        assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(error.getMessage()).contains("cannot tell whether position=0 is lost", "archive_url");
    }

    @Test
    void doesNotReportAnIndexedButUnreadableReceiptAsPruned() throws Exception {
        fixture.archiveBlock(1, getGateway(0));
        fixture.ledger.deleteBlocksBelow(fixture.archiveBlock(1, getGateway(0)));
        fixture.ledger.failsReads = true;
        NausetStub stub = fixture.connectAs(getGateway(0));

        for (int number = 0; number < 2; number++) {
            ErrorCode expectedCode = number == 0 ? ErrorCode.PRUNED : ErrorCode.UNAVAILABLE;
            assertError(
                    startCall(
                            stub::getReceipt,
                            GetReceiptRequest.newBuilder().setSequence(number).build()),
                    expectedCode);
            assertError(
                    startCall(
                            stub::watchReceipts,
                            WatchReceiptsRequest.newBuilder()
                                    .setFromOrdinal(number)
                                    .build()),
                    expectedCode);
        }
    }

    @Test
    void reportsARequiredRegistrationAsPrunedOnlyIfItIsDeleted() throws Exception {
        fixture.archiveBlock(1, getGateway(0));
        fixture.ledger.deleteBlocksBelow(fixture.archiveBlock(1, getGateway(0)));
        NausetStub stub = fixture.connectAs(getMember(1));
        GetGatewayRequest request = GetGatewayRequest.newBuilder()
                .setClientId(ApiMessages.toByteString(getGateway(1).getId().toBytes()))
                .setRequiresReceipt(true)
                .build();
        assertThat(startCall(stub::getGateway, request).takeResponse().hasEnrolment())
                .isFalse();

        CertifiedBlock revocation = fixture.ledger.applyBlock(
                EntryKind.REVOCATION, List.of(getGateway(1).getId()), 1, 0);
        fixture.ledger.uncertifiedEntryCount = 1;
        assertError(startCall(stub::getGateway, request), ErrorCode.UNAVAILABLE);
        fixture.ledger.uncertifiedEntryCount = 0;
        fixture.ledger.storeBlock(revocation);
        assertThat(startCall(stub::getGateway, request).takeResponse().hasRevocation())
                .isTrue();
        fixture.ledger.failsReads = true;
        assertError(startCall(stub::getGateway, request), ErrorCode.UNAVAILABLE);
        fixture.ledger.failsReads = false;
        fixture.ledger.deleteBlocksBelow(fixture.archiveBlock(1, getGateway(0)));
        assertError(startCall(stub::getGateway, request), ErrorCode.PRUNED);
    }

    @Test
    void findsNoTimeInArchivedBlocksAboveTheCertifiedHeight() throws Exception {
        fixture.appendBlock(1, getGateway(0));
        fixture.ledger.timestampMillis = 10;
        fixture.archiveBlock(1, getGateway(0));
        fixture.statusLagBlockCount = 1;

        assertError(findTime(10), ErrorCode.NOT_FOUND);
    }

    @Test
    void refusesAReaderThatIsRevokedDuringItsQuery() throws Exception {
        fixture.appendBlock(1, getGateway(0));
        fixture.ledger.readListener =
                () -> fixture.ledger.applyBlock(EntryKind.REVOCATION, List.of(READER.getId()), 1, 0);

        assertError(findTime(0), ErrorCode.REVOKED);
    }

    private ResponseRecorder<FindTimeRequest, TimeBoundary> findTime(long timestampMillis) throws Exception {
        return startCall(
                connectAs(READER)::findTime,
                FindTimeRequest.newBuilder().setTimestampMillis(timestampMillis).build());
    }

    private NausetHistoryStub connectAs(TestCaller caller) throws Exception {
        return NausetHistoryGrpc.newStub(fixture.connectAs(caller).getChannel());
    }

    private static void assertError(ResponseRecorder<?, ?> call, ErrorCode expectedCode) throws Exception {
        assertThat(call.waitForError().getCode()).isEqualTo(expectedCode);
    }
}
