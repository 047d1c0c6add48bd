package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.EpochFrame;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.Ping;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.NausetObserverGrpc;
import org.nauset.protocol.grpc.SyncChunk;
import org.nauset.protocol.grpc.SyncRequest;
import org.nauset.validator.api.ApiFixture.TestCaller;
import org.nauset.validator.api.fairness.Account;
import org.nauset.validator.api.fairness.CpuBudget;
import org.nauset.validator.api.fairness.FairExecutor;

class SyncCallTest {
    private final ApiFixture fixture = new ApiFixture();

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void readerGetsStatusesAndABlockOfSeveralChunks() throws Exception {
        ResponseRecorder<SyncRequest, SyncChunk> call = startCall(ApiFixture.READER);
        assertThat(takeMessage(call, PeerStatus.class).certifiedHeight()).isZero();

        CertifiedBlock block = fixture.appendBlock(1000, ApiFixture.getGateway(0));
        long announcedHeight;
        do {
            announcedHeight = takeMessage(call, PeerStatus.class).certifiedHeight();
        } while (announcedHeight < block.getHeight());
        sendFrame(call, new BlockRequest(7, block.getHeight(), 0, 1).encode());
        sendFrame(call, new BlockRequest(8, block.getHeight() + 1, 0, 1).encode());

        assertThat(takeMessage(call, BlockReply.class).encode())
                .isEqualTo(new BlockReply(7, List.of(new BlockReply.Part(block))).encode());
        assertThat(takeMessage(call, BlockReply.class)).isEqualTo(new BlockReply(8, List.of()));
    }

    @Test
    void onlyEnrolledReadersMayObserve() throws Exception {
        TestCaller stranger =
                TestCaller.create(CallerRole.READER, 0, Bytes.wrap(new byte[Ed25519Keys.SEED_SIZE_BYTES]));
        assertThat(startCall(stranger).waitForError().getCode()).isEqualTo(ErrorCode.NOT_ENROLLED);
        assertThat(startCall(ApiFixture.getGateway(0)).waitForError().getCode()).isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(startCall(ApiFixture.getMember(0)).waitForError().getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    }

    @Test
    void revocationEndsTheCallBeforeAnyLaterBlockIsSent() throws Exception {
        ResponseRecorder<SyncRequest, SyncChunk> call = startCall(ApiFixture.READER);
        takeMessage(call, PeerStatus.class);

        fixture.revokeClient(ApiFixture.READER);
        CertifiedBlock later = fixture.appendBlock(1000, ApiFixture.getGateway(0));
        sendFrame(call, new BlockRequest(7, later.getHeight(), 0, 1).encode());

        assertThat(call.drainResponses()).allMatch(chunk -> chunk.getRemainingBytes() == 0);
        assertThat(call.waitForError().getCode()).isEqualTo(ErrorCode.REVOKED);
        assertThat(startCall(ApiFixture.READER).waitForError().getCode()).isEqualTo(ErrorCode.REVOKED);
    }

    /** The blocks above the certified height of a restored validator may revoke the reader. */
    @Test
    void servesNoArchivedBlockAboveTheCertifiedHeight() throws Exception {
        CertifiedBlock certified = fixture.appendBlock(1, ApiFixture.getGateway(0));
        CertifiedBlock archived = fixture.archiveBlock(1, ApiFixture.getGateway(0));
        fixture.statusLagBlockCount = 1;
        ResponseRecorder<SyncRequest, SyncChunk> call = startCall(ApiFixture.READER);

        sendFrame(call, new BlockRequest(7, certified.getHeight(), 0, 2).encode());
        sendFrame(call, new BlockRequest(8, archived.getHeight(), 0, 1).encode());

        assertThat(takeMessage(call, BlockReply.class).parts()).hasSize(1);
        assertThat(takeMessage(call, BlockReply.class).parts()).isEmpty();
    }

    @Test
    void unreadReplyIsChargedUntilItIsRead() throws Exception {
        CertifiedBlock block = fixture.appendBlock(10_000, ApiFixture.getGateway(0));
        ResponseRecorder<SyncRequest, SyncChunk> call = startCall(ApiFixture.READER);

        sendFrame(call, new BlockRequest(7, block.getHeight(), 0, 1).encode());

        ApiFixture.waitUntil(
                () -> fixture.getBufferedBytes(0) > ApiLimits.FLOW_CONTROL_WINDOW_BYTES + PeerMessage.SYNC_REPLY_BYTES);
        assertThat(fixture.server.getResources().getAmount(ResourceKind.ENTRY_STREAMS, 0))
                .isZero();
        takeMessage(call, BlockReply.class);
        ApiFixture.waitUntil(() -> fixture.getBufferedBytes(0) == 0);
    }

    @Test
    void anyOtherFrameEndsTheCall() throws Exception {
        for (Bytes frame : List.of(
                Bytes.EMPTY, new Ping(1).encode(), Bytes.wrap(new byte[1 << 16]), Bytes.wrap(new byte[] {12, 1}))) {
            ResponseRecorder<SyncRequest, SyncChunk> call = startCall(ApiFixture.READER);
            sendFrame(call, frame);
            call.drainResponses();
            assertThat(call.waitForError().getCode()).isEqualTo(ErrorCode.MALFORMED);
        }
        ApiFixture.waitUntil(() -> fixture.server.getObserverStreamCount() == 0);
    }

    @Test
    void sentBytesStayWithinTheBudgetAndMembersShareItEqually() {
        long[] nowNanos = {0};
        Queue<Runnable> slices = new ArrayDeque<>();
        ObserverBudget budget = new ObserverBudget(new CpuBudget.Clocks(() -> nowNanos[0], () -> 0));
        FairExecutor executor = new FairExecutor(
                (slice, delayNanos) -> slices.add(() -> {
                    nowNanos[0] += delayNanos;
                    slice.run();
                }),
                budget.getCpuBudget(),
                0);
        // As in a validator, where the second one reads the archive.
        var _ = new FairExecutor((_, _) -> {}, budget.getCpuBudget(), 0);
        long[] sentBytes = new long[2];
        // Member 0 has 20 streams, and member 1 has one.
        for (int streamIndex = 0; streamIndex <= 20; streamIndex++) {
            Account account = new Account(streamIndex / 20, Digest.ZERO);
            executor.submitTask(account, new Runnable() {
                @Override
                public void run() {
                    budget.chargeBytes(64 << 10);
                    sentBytes[account.memberIndex()] += 64 << 10;
                    executor.submitTask(account, this);
                }
            });
        }

        while (nowNanos[0] < TimeUnit.SECONDS.toNanos(10)) {
            slices.remove().run();
        }

        assertThat(budget.getSentBytes() / 10.0 / ObserverBudget.MAX_BYTES_PER_SECOND)
                .isBetween(0.95, 1.05);
        assertThat((double) sentBytes[1] / (double) budget.getSentBytes()).isBetween(0.45, 0.55);
    }

    private ResponseRecorder<SyncRequest, SyncChunk> startCall(TestCaller caller) throws SSLException {
        ResponseRecorder<SyncRequest, SyncChunk> call = new ResponseRecorder<>();
        NausetObserverGrpc.newStub(fixture.connectAs(caller).getChannel()).synchronize(call);
        return call;
    }

    private static void sendFrame(ResponseRecorder<SyncRequest, SyncChunk> call, Bytes frame) {
        call.getRequestStream()
                .onNext(SyncRequest.newBuilder()
                        .setFrame(ApiMessages.toByteString(frame))
                        .build());
    }

    /** Skips the messages of other types. */
    private static <T> T takeMessage(ResponseRecorder<SyncRequest, SyncChunk> call, Class<T> type)
            throws InterruptedException {
        while (true) {
            ByteString frame = ByteString.EMPTY;
            SyncChunk chunk;
            do {
                chunk = call.takeResponse();
                frame = frame.concat(chunk.getContent());
            } while (chunk.getRemainingBytes() > 0);
            PeerMessage message = PeerMessage.decode(
                    EpochFrame.decode(ApiMessages.toBytes(frame)).message());
            if (type.isInstance(message)) {
                return type.cast(message);
            }
        }
    }
}
