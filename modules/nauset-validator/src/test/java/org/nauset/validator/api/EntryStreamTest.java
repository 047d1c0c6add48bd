package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.validator.api.ApiFixture.READER;
import static org.nauset.validator.api.ApiFixture.getGateway;
import static org.nauset.validator.api.ApiFixture.startCall;
import static org.nauset.validator.api.ApiFixture.waitUntil;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.EntryChunk;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.NausetGrpc.NausetStub;
import org.nauset.protocol.grpc.ReadEntriesRequest;
import org.nauset.validator.api.ApiFixture.TestCaller;

final class EntryStreamTest {
    @AutoClose
    private final ApiFixture fixture = new ApiFixture();

    private final TestCaller gateway = getGateway(0);

    @Test
    void streamsHistoryThenLiveBlocksFromStartOfRequestedBlock() throws Exception {
        fixture.appendBlock(10, gateway);
        List<CertifiedBlock> expectedBlocks = new ArrayList<>();
        // The blocks span several chunks and exceed the flow-control window, so the stream pauses inside a block.
        for (int blockIndex = 0; blockIndex < 3; blockIndex++) {
            expectedBlocks.add(fixture.appendBlock(12_000, gateway));
            fixture.appendBlock(0, gateway);
        }
        var stream = readEntries(fixture.connectAs(READER), 15);
        expectBlock(stream, expectedBlocks.removeFirst());
        for (int blockIndex = 0; blockIndex < 50; blockIndex++) {
            expectedBlocks.add(fixture.appendBlock(5, gateway));
        }
        for (CertifiedBlock expected : expectedBlocks) {
            expectBlock(stream, expected);
        }
        CertifiedBlock unstored = fixture.applyBlock(1, gateway);
        fixture.server.handleCertifiedBlock(unstored);
        expectBlock(stream, unstored);
    }

    @Test
    void servesBlocksReplayedAtStartAndWaitsForFuturePosition() throws Exception {
        CertifiedBlock replayed = fixture.applyBlock(4, gateway);
        fixture.ledger.storeBlock(replayed);
        NausetStub stub = fixture.connectAs(READER);
        expectBlock(readEntries(stub, 0), replayed);
        var stream = readEntries(stub, 8);
        waitUntil(() -> fixture.server.getEntryStreamCount() == 2);
        fixture.appendBlock(4, gateway);
        expectBlock(stream, fixture.appendBlock(4, gateway));
    }

    @Test
    void distinguishesMissingFromDeletedHistory() throws Exception {
        fixture.applyBlock(4, gateway);
        CertifiedBlock stored = fixture.appendBlock(4, gateway);
        NausetStub stub = fixture.connectAs(READER);
        assertThat(readEntries(stub, 0).waitForError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        fixture.ledger.deleteBlocksBelow(stored);
        ApiError error = readEntries(stub, 3).waitForError();
        assertThat(error.getCode()).isEqualTo(ErrorCode.PRUNED);
        assertThat(error.getFirstRetainedPosition()).isEqualTo(4);
    }

    @Test
    void revokedReaderLosesOpenStream() throws Exception {
        NausetStub stub = fixture.connectAs(READER);
        var stream = readEntries(stub, 0);
        expectBlock(stream, fixture.appendBlock(1, gateway));
        fixture.revokeClient(READER);
        fixture.appendBlock(1, gateway);
        assertThat(stream.waitForError().getCode()).isEqualTo(ErrorCode.REVOKED);
        assertThat(readEntries(stub, 0).waitForError().getCode()).isEqualTo(ErrorCode.REVOKED);
    }

    @Test
    void refusesAnEntryStreamAboveTheKeysLimitAtOnce() throws Exception {
        NausetStub stub = fixture.connectAs(READER);
        int limit = ApiLimits.MAX_STREAMS_PER_CALLER;
        IntStream.range(0, limit).forEach(_ -> readEntries(stub, 0));
        waitUntil(() -> fixture.server.getEntryStreamCount() == limit);
        assertThat(readEntries(stub, 0).waitForError().getMessage()).contains("resource=entry_streams", "limit=64");
    }

    @Test
    void refusesTheMemberThatHoldsAllEntryStreamsAndServesAnother() throws Exception {
        CertifiedBlock block = fixture.appendBlock(1, gateway);
        List<NausetStub> stubs = new ArrayList<>();
        for (int keyIndex = 0; keyIndex < 5; keyIndex++) {
            TestCaller reader = TestCaller.create(
                    CallerRole.READER,
                    keyIndex / 4,
                    ApiFixture.CLUSTER.clientSeeds().get(keyIndex));
            fixture.ledger.enrolClient(reader.caller().toIdentity());
            stubs.add(fixture.connectAs(reader));
        }
        for (int streamIndex = 0; streamIndex < 128; streamIndex++) {
            expectBlock(readEntries(stubs.get(streamIndex % 4), 0), block);
        }

        ApiError error = readEntries(stubs.getFirst(), 0).waitForError();
        assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(error.getMessage()).contains("amount=128 of capacity=128");
        expectBlock(readEntries(stubs.getLast(), 0), block);
    }

    @Test
    void reportsTheLagOfAReaderUntilItHasReadEverything() throws Exception {
        List<CertifiedBlock> blocks =
                List.of(fixture.appendBlock(12_000, gateway), fixture.appendBlock(12_000, gateway));
        var stream = readEntries(fixture.connectAs(READER), 0);
        waitUntil(() -> fixture.server.getEntryStreamCount() == 1);
        assertThat(fixture.server.computeReaderLag(0)).isBetween(12_000L, 24_000L);
        assertThat(fixture.server.computeReaderLag(1)).isZero();

        for (CertifiedBlock block : blocks) {
            expectBlock(stream, block);
        }
        waitUntil(() -> fixture.server.computeReaderLag(0) == 0);
    }

    private static ResponseRecorder<ReadEntriesRequest, EntryChunk> readEntries(NausetStub stub, long fromPosition) {
        return startCall(
                stub::readEntries,
                ReadEntriesRequest.newBuilder().setFromPosition(fromPosition).build());
    }

    private static void expectBlock(ResponseRecorder<?, EntryChunk> stream, CertifiedBlock expected) throws Exception {
        List<Entry> entries = new ArrayList<>();
        while (entries.size() < expected.entries().size()) {
            EntryChunk chunk = stream.takeResponse();
            assertThat(ApiMessages.toBytes(chunk.getCheckpoint()))
                    .isEqualTo(entries.isEmpty() ? expected.checkpoint().encode() : Bytes.EMPTY);
            entries.addAll(ApiMessages.decodeEntries(chunk, expected.getHeader().firstPosition() + entries.size()));
        }
        assertThat(entries).isEqualTo(expected.entries());
    }
}
