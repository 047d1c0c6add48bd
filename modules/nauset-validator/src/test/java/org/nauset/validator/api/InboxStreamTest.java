package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.validator.api.ApiFixture.READER;
import static org.nauset.validator.api.ApiFixture.getGateway;
import static org.nauset.validator.api.ApiFixture.getMember;
import static org.nauset.validator.api.ApiFixture.startCall;
import static org.nauset.validator.api.ApiFixture.waitUntil;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.api.InboxAssembler;
import org.nauset.protocol.api.InboxMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.InboxHead;
import org.nauset.protocol.block.InboxProof;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.DirectoryPage;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.FindEntryRequest;
import org.nauset.protocol.grpc.GetDirectoryRequest;
import org.nauset.protocol.grpc.GetInboxHeadRequest;
import org.nauset.protocol.grpc.InboxChunk;
import org.nauset.protocol.grpc.InboxStatus;
import org.nauset.protocol.grpc.NausetGrpc.NausetStub;
import org.nauset.protocol.grpc.NausetHistoryGrpc;
import org.nauset.protocol.grpc.ProvenEntry;
import org.nauset.protocol.grpc.ReadEntriesRequest;
import org.nauset.protocol.grpc.ReadInboxRequest;
import org.nauset.validator.api.ApiFixture.TestCaller;

final class InboxStreamTest {
    @AutoClose
    private final ApiFixture fixture = new ApiFixture();

    private final TestCaller gateway = getGateway(0);

    @Test
    void streamsOnlyItsInboxFromTheStartOfTheRequestedBlock() throws Exception {
        appendBlock(10, 0);
        List<CertifiedBlock> expectedBlocks = new ArrayList<>();
        // The blocks span several chunks and exceed the flow-control window, so the stream pauses inside a block.
        for (int blockIndex = 0; blockIndex < 3; blockIndex++) {
            expectedBlocks.add(appendBlock(12_000, 0, 2));
            appendBlock(5, 1);
        }
        var stream = readInbox(fixture.connectAs(READER), 15);

        expectSlice(stream, 0, expectedBlocks.removeFirst());
        for (int blockIndex = 0; blockIndex < 20; blockIndex++) {
            expectedBlocks.add(appendBlock(5, 0));
            appendBlock(5);
        }
        for (CertifiedBlock expected : expectedBlocks) {
            expectSlice(stream, 0, expected);
        }
        waitUntil(() -> fixture.server.computeReaderLag(0) == 0);
    }

    @Test
    void readsNoBlockOfOtherInboxes() throws Exception {
        CertifiedBlock first = appendBlock(1, 0);
        IntStream.range(0, 100).forEach(_ -> appendBlock(10, 1));
        CertifiedBlock second = appendBlock(1, 0);
        appendBlock(1, 1);
        int previousReadCount = fixture.ledger.archiveReadCount.get();

        var stream = readInbox(fixture.connectAs(READER), 0);
        expectSlice(stream, 0, first);
        expectSlice(stream, 0, second);

        assertThat(fixture.ledger.archiveReadCount.get() - previousReadCount).isEqualTo(2);
    }

    @Test
    void servesBlocksAndHeadsFromBeforeItsStart() throws Exception {
        NausetStub stub = fixture.connectAs(READER);
        assertThat(requestHead(stub, 0).waitForError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        fixture.ledger.recipients = List.of(0);
        CertifiedBlock replayed = fixture.archiveBlock(4, gateway);

        expectSlice(readInbox(stub, 0), 0, replayed);
        assertThat(InboxMessages.decodeProof(requestHead(stub, 0).takeResponse().getHead(), 0))
                .isEqualTo(replayed.createInboxProof(0));
    }

    @Test
    void provesTheHeadOfAnIdleInboxOnlyAboveTheKnownHeight() throws Exception {
        appendBlock(3, 0);
        CertifiedBlock newest = appendBlock(2, 1);
        NausetStub stub = fixture.connectAs(READER);

        InboxProof proof =
                InboxMessages.decodeProof(requestHead(stub, 1).takeResponse().getHead(), 0);
        assertThat(proof.checkpoint()).isEqualTo(newest.checkpoint());
        assertThat(proof.head()).isEqualTo(new InboxHead(0, 3, Digest.ZERO));
        assertThat(requestHead(stub, 2).takeResponse())
                .isEqualTo(InboxStatus.newBuilder().setEndOrdinal(3).build());
    }

    @Test
    void distinguishesMissingFromDeletedOrdinals() throws Exception {
        fixture.ledger.recipients = List.of(0);
        fixture.applyBlock(4, gateway);
        CertifiedBlock retained = appendBlock(7, 1);
        CertifiedBlock next = appendBlock(1, 0);
        NausetStub stub = fixture.connectAs(READER);
        assertThat(readInbox(stub, 0).waitForError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);

        fixture.ledger.deleteBlocksBelow(retained);

        ApiError error = readInbox(stub, 3).waitForError();
        assertThat(error.getCode()).isEqualTo(ErrorCode.PRUNED);
        assertThat(error.getFirstRetainedOrdinal()).isEqualTo(4);
        expectSlice(readInbox(stub, 4), 0, next);
    }

    @Test
    void endsAStreamAtAGapThatNoPeerFills() throws Exception {
        CertifiedBlock first = appendBlock(2, 0);
        fixture.ledger.abandonedHeights =
                LongRanges.of(fixture.applyBlock(3, gateway).getHeight());
        appendBlock(1, 0);
        var stream = readInbox(fixture.connectAs(READER), 0);

        expectSlice(stream, 0, first);
        ApiError error = stream.waitForError();
        assertThat(error.getCode()).isEqualTo(ErrorCode.PRUNED);
        assertThat(error.getFirstRetainedOrdinal()).isEqualTo(5);
    }

    @Test
    void refusesOtherRolesAndARevokedReader() throws Exception {
        for (TestCaller caller : List.of(gateway, getMember(0))) {
            assertThat(readInbox(fixture.connectAs(caller), 0).waitForError().getCode())
                    .isEqualTo(ErrorCode.FORBIDDEN);
            assertThat(requestHead(fixture.connectAs(caller), 0).waitForError().getCode())
                    .isEqualTo(ErrorCode.FORBIDDEN);
        }
        NausetStub stub = fixture.connectAs(READER);
        assertThat(readInbox(stub, -1).waitForError().getCode()).isEqualTo(ErrorCode.MALFORMED);
        var stream = readInbox(stub, 0);
        expectSlice(stream, 0, appendBlock(1, 0));

        fixture.revokeClient(READER);
        appendBlock(1, 0);

        assertThat(stream.waitForError().getCode()).isEqualTo(ErrorCode.REVOKED);
        assertThat(requestHead(stub, 0).waitForError().getCode()).isEqualTo(ErrorCode.REVOKED);
    }

    @Test
    void sharesTheLimitOfEntryStreams() throws Exception {
        NausetStub stub = fixture.connectAs(READER);
        IntStream.range(0, ApiLimits.MAX_STREAMS_PER_CALLER).forEach(_ -> readInbox(stub, 0));
        waitUntil(() -> fixture.server.getEntryStreamCount() == ApiLimits.MAX_STREAMS_PER_CALLER);

        assertThat(readInbox(stub, 0).waitForError().getMessage()).contains("resource=entry_streams");
    }

    @Test
    void letsARemovedMemberFinishItsInboxExceptWithAKeyThatItHasRevoked() throws Exception {
        TestCaller reader = enrolReader(1, 0);
        TestCaller stolen = enrolReader(1, 1);
        fixture.revokeClient(stolen);
        CertifiedBlock last = appendBlock(3, 1);
        fixture.startEpoch(change -> change.removeMember(1).putMember(SampleChange.createMember(4)));
        long removalHeight = fixture.ledger.height;
        fixture.revokeClient(reader);
        appendBlock(1, 0);
        NausetStub stub = fixture.connectAs(reader);

        var stream = readInbox(stub, 0);
        expectSlice(stream, 1, last);
        // grpc-js discards a call's unread messages at an error, so only a call without messages gets the error.
        assertThat(stream.waitForResult()).isEmpty();
        assertThat(readInbox(stub, 3).waitForError().getMessage())
                .isEqualTo("memberIndex=1 is removed, and its inbox has no entry from ordinal=3 on");
        InboxProof proof =
                InboxMessages.decodeProof(requestHead(stub, 0).takeResponse().getHead(), 1);
        assertThat(proof.checkpoint().header().height()).isEqualTo(removalHeight);
        assertThat(requestDirectory(stub, 0).takeResponse().getCheckpoint()).isNotEmpty();
        assertThat(List.of(
                        startCall(stub::readEntries, ReadEntriesRequest.getDefaultInstance())
                                .waitForError(),
                        readInbox(fixture.connectAs(stolen), 0).waitForError(),
                        requestHead(fixture.connectAs(stolen), 0).waitForError()))
                .extracting(ApiError::getCode)
                .containsOnly(ErrorCode.REVOKED);
    }

    @Test
    void givesARemovedMemberOnlyTheEntriesThatItHasSentOrReceived() throws Exception {
        TestCaller reader = enrolReader(1, 0);
        TestCaller stolen = enrolReader(1, 1);
        fixture.revokeClient(stolen);
        fixture.ledger.recipients = List.of(1);
        CertifiedBlock received = fixture.appendBlock(1, ApiFixture.getGateway(2));
        fixture.ledger.recipients = List.of(3);
        CertifiedBlock sent = fixture.appendBlock(1, ApiFixture.getGateway(1));
        CertifiedBlock foreign = fixture.appendBlock(1, ApiFixture.getGateway(2));
        fixture.startEpoch(change -> change.removeMember(1).putMember(SampleChange.createMember(4)));
        fixture.revokeClient(reader);
        CertifiedBlock later = appendBlock(1, 0);

        for (CertifiedBlock block : List.of(received, sent)) {
            ProvenEntry entry = findEntry(reader, block).takeResponse();
            assertThat(ApiMessages.decodeReceipts(entry.getReceipt())).containsExactly(block.createReceipt(0));
            assertThat(ApiMessages.toBytes(entry.getPayload()))
                    .isEqualTo(block.entries().getFirst().payload());
            assertThat(findEntry(stolen, block).waitForError().getCode()).isEqualTo(ErrorCode.REVOKED);
        }
        for (CertifiedBlock block : List.of(foreign, later)) {
            assertThat(findEntry(reader, block).waitForError().getCode()).isEqualTo(ErrorCode.FORBIDDEN);
            assertThat(findEntry(ApiFixture.READER, block).takeResponse().hasReceipt())
                    .isTrue();
        }
    }

    /** REVOKED from f + 1 validators tells the reader that it has read the whole inbox. */
    @Test
    void reportsTheDeletedInboxOfARemovedMemberAsPruned() throws Exception {
        TestCaller reader = enrolReader(1, 0);
        appendBlock(3, 1);
        fixture.startEpoch(change -> change.removeMember(1).putMember(SampleChange.createMember(4)));
        fixture.revokeClient(reader);
        fixture.ledger.deleteBlocksBelow(appendBlock(1, 0));

        NausetStub stub = fixture.connectAs(reader);

        assertThat(readInbox(stub, 0).waitForError().getCode()).isEqualTo(ErrorCode.PRUNED);
        assertThat(requestHead(stub, 0).waitForError().getCode()).isEqualTo(ErrorCode.PRUNED);
    }

    @Test
    void namesTheEndOfADeletedInboxWhoseLastBlockIsTheNewest() {
        CertifiedBlock last = appendBlock(3, 1);
        fixture.ledger.deleteBlocksBelow(appendBlock(1, 0));

        ApiError error = new InboxLookup(fixture.ledger, 1, last.getHeader()).findPrunedError(last, 0);

        assertThat(error.getFirstRetainedOrdinal()).isEqualTo(3);
    }

    @Test
    void doesNotEndTheInboxOfARemovedMemberBeforeTheRevocationIsIndexed() throws Exception {
        TestCaller reader = enrolReader(1, 0);
        appendBlock(3, 1);
        fixture.startEpoch(change -> change.removeMember(1).putMember(SampleChange.createMember(4)));
        fixture.statusLagBlockCount = 1;
        fixture.ledger.applyBlock(EntryKind.REVOCATION, List.of(reader.getId()), 1, 0);

        assertThat(readInbox(fixture.connectAs(reader), 0).waitForError().getCode())
                .isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void startsTheInboxOfAnAddedMemberAtOrdinalZero() throws Exception {
        appendBlock(2, 0);
        fixture.startEpoch(change -> change.putMember(SampleChange.createMember(4)));
        var stream = readInbox(fixture.connectAs(enrolReader(4, 0)), 0);
        waitUntil(() -> fixture.server.getEntryStreamCount() == 1);

        CertifiedBlock block = appendBlock(2, 4);

        assertThat(block.inboxes().getFirstOrdinal(4)).isZero();
        expectSlice(stream, 4, block);
    }

    @Test
    void servesTheDirectoryOfItsNewestCheckpointToEveryRole() throws Exception {
        assertThat(requestDirectory(fixture.connectAs(gateway), 0).takeResponse())
                .isEqualTo(DirectoryPage.getDefaultInstance());
        List<KeyPublication> keys = IntStream.range(0, 3)
                .mapToObj(index ->
                        new KeyPublication(index, Bytes.wrap(new byte[KeyPublication.PUBLIC_KEY_BYTES]), false))
                .toList();
        fixture.ledger.publications.addAll(keys.subList(0, 2));
        CertifiedBlock block = appendBlock(0);
        // The ledger is ahead of the checkpoints.
        fixture.ledger.publications.add(keys.get(2));

        for (TestCaller caller : List.of(gateway, READER, getMember(0))) {
            DirectoryPage page = requestDirectory(fixture.connectAs(caller), 1).takeResponse();
            assertThat(ApiMessages.decodeCheckpoint(page.getCheckpoint())).isEqualTo(block.checkpoint());
            assertThat(page.getVersion()).isEqualTo(2);
            assertThat(ApiMessages.toBytes(page.getPublications()))
                    .isEqualTo(keys.get(1).encode());
        }
        assertThat(requestDirectory(fixture.connectAs(gateway), -1)
                        .takeResponse()
                        .getPublications())
                .isEmpty();
    }

    private CertifiedBlock appendBlock(int entryCount, Integer... recipients) {
        fixture.ledger.recipients = List.of(recipients);
        return fixture.appendBlock(entryCount, gateway);
    }

    private ResponseRecorder<FindEntryRequest, ProvenEntry> findEntry(TestCaller reader, CertifiedBlock block)
            throws Exception {
        return startCall(
                NausetHistoryGrpc.newStub(fixture.connectAs(reader).getChannel())::findEntry,
                FindEntryRequest.newBuilder()
                        .setPosition(block.getHeader().firstPosition())
                        .build());
    }

    private TestCaller enrolReader(int memberIndex, int seedIndex) {
        TestCaller reader = TestCaller.create(
                CallerRole.READER, memberIndex, ApiFixture.CLUSTER.clientSeeds().get(seedIndex));
        fixture.ledger.enrolClient(reader.caller().toIdentity());
        return reader;
    }

    private static ResponseRecorder<ReadInboxRequest, InboxChunk> readInbox(NausetStub stub, long fromOrdinal) {
        return startCall(
                stub::readInbox,
                ReadInboxRequest.newBuilder().setFromOrdinal(fromOrdinal).build());
    }

    private static ResponseRecorder<GetInboxHeadRequest, InboxStatus> requestHead(NausetStub stub, long knownHeight) {
        return startCall(
                stub::getInboxHead,
                GetInboxHeadRequest.newBuilder().setKnownHeight(knownHeight).build());
    }

    private static ResponseRecorder<GetDirectoryRequest, DirectoryPage> requestDirectory(
            NausetStub stub, int knownVersion) {
        return startCall(
                stub::getDirectory,
                GetDirectoryRequest.newBuilder().setKnownVersion(knownVersion).build());
    }

    /** Every entry of expected is addressed to the member. */
    private static void expectSlice(ResponseRecorder<?, InboxChunk> stream, int memberIndex, CertifiedBlock expected)
            throws Exception {
        InboxAssembler assembler =
                new InboxAssembler(memberIndex, expected.inboxes().getFirstOrdinal(memberIndex));
        InboxSlice slice = null;
        while (slice == null) {
            slice = assembler.addChunk(stream.takeResponse());
        }
        slice.verifyContent();
        assertThat(slice.proof().checkpoint()).isEqualTo(expected.checkpoint());
        assertThat(slice.entries()).isEqualTo(expected.entries());
    }
}
