package org.nauset.validator.api;

import io.grpc.stub.StreamObserver;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.EpochFrame;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.message.StoredHeights;
import org.nauset.consensus.sync.SnapshotLeases;
import org.nauset.consensus.sync.SyncServer;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.SyncChunk;
import org.nauset.protocol.grpc.SyncRequest;
import org.nauset.validator.api.fairness.SharedResource;

/**
 * One Synchronize call. It reads the next request only after it has sent the previous reply, so it holds at most one of each.
 * Each step sends one chunk, within the {@link ObserverBudget}.
 */
final class SyncCall implements StreamObserver<SyncRequest> {
    private static final int CHUNK_BYTES = 64 << 10;

    /** Above both request types, so that no other message is worth decoding. */
    private static final int MAX_REQUEST_BYTES = 32;

    private static final long STATUS_INTERVAL_MILLIS = 500;

    /** Blocks this recent are in the log, not only in the archive. */
    private static final int MAX_LIVE_LAG_BLOCKS = 100;

    private final ApiContext context;
    private final ObserverBudget budget;
    private final BlockFeed feed;
    private final SnapshotLeases snapshotLeases;
    private final int callIndex;
    private final ResponseStream<SyncChunk> responses;
    /** While a request is served: its reply, and the flow-control window, which the client can then fill unobserved. */
    private final SharedResource.Allocation bufferedBytes;

    private final CallStep sendStep;
    private final CallStep archiveStep;

    private final AtomicBoolean isStatusDue = new AtomicBoolean();
    private final AtomicBoolean isReportDue = new AtomicBoolean();
    /** For sendStep to answer. */
    private final AtomicReference<@Nullable PeerMessage> liveRequest = new AtomicReference<>();
    /** For archiveStep to answer. */
    private final AtomicReference<@Nullable BlockRequest> archiveRequest = new AtomicReference<>();

    private final AtomicReference<@Nullable Bytes> archiveReply = new AtomicReference<>();

    // Only sendStep uses these fields.
    private Bytes unsentBytes = Bytes.EMPTY;
    private boolean isSendingReply;

    /** Must be called while gRPC starts the call. */
    SyncCall(
            ApiContext context,
            ServiceExecutors executors,
            BlockFeed feed,
            SnapshotLeases snapshotLeases,
            int callIndex,
            SharedResource.Allocation bufferedBytes,
            ResponseStream<SyncChunk> responses) {
        this.bufferedBytes = bufferedBytes;
        this.context = context;
        this.feed = feed;
        this.snapshotLeases = snapshotLeases;
        this.callIndex = callIndex;
        this.responses = responses;
        budget = executors.getObserverBudget();
        sendStep = new CallStep(context, executors.getLiveObserverExecutor(), responses, this::sendNextChunk);
        archiveStep = new CallStep(context, executors.getObserverExecutor(), responses, this::readOldBlocks);
    }

    void startCall() {
        responses.getObserver().disableAutoRequest();
        responses.getObserver().setOnReadyThreshold(4 * CHUNK_BYTES);
        responses.getObserver().setOnReadyHandler(sendStep::requestStep);
        responses.getObserver().request(1);
        feed.addSyncCall(this);
        CallSession.runAtEndOfCall(() -> feed.removeSyncCall(this));
        repeatStatus(true);
    }

    /** Thread-safe. */
    void announceBlock(long height) {
        if (PeerStatus.isAnnouncer(context.getCommittee(), context.validatorIndex(), getMemberIndex(), height)) {
            isStatusDue.set(true);
            sendStep.requestStep();
        }
    }

    @Override
    public void onNext(SyncRequest request) {
        bufferedBytes.setAmount(ApiLimits.FLOW_CONTROL_WINDOW_BYTES);
        try {
            MalformedException.checkRange("frameBytes", request.getFrame().size(), 1, MAX_REQUEST_BYTES);
            switch (PeerMessage.decode(ApiMessages.toBytes(request.getFrame()))) {
                case BlockRequest blocks
                when blocks.firstHeight() < feed.getCertifiedHeight() - MAX_LIVE_LAG_BLOCKS -> {
                    archiveRequest.set(blocks);
                    archiveStep.requestStep();
                }
                case PeerMessage message
                when message instanceof BlockRequest || message instanceof SnapshotRequest -> {
                    liveRequest.set(message);
                    sendStep.requestStep();
                }
                default -> throw new MalformedException("expected a block request or a snapshot request");
            }
        } catch (MalformedException exception) {
            responses.failCall(ApiErrors.createError(ErrorCode.MALFORMED, String.valueOf(exception.getMessage())));
        }
    }

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onCompleted() {
        responses.completeCall();
    }

    /** Every second status is followed by the stored heights. */
    private void repeatStatus(boolean includesReport) {
        if (!responses.isClosed()) {
            isStatusDue.set(true);
            isReportDue.compareAndSet(false, includesReport);
            sendStep.requestStep();
            responses
                    .getSession()
                    .connection()
                    .scheduleTask(() -> repeatStatus(!includesReport), STATUS_INTERVAL_MILLIS);
        }
    }

    private void readOldBlocks() {
        BlockRequest request = archiveRequest.getAndSet(null);
        if (request != null) {
            archiveReply.set(chargeReply(readBlocks(request)));
            sendStep.requestStep();
        }
    }

    /** After a restore, the archive has blocks above the certified height, whose revocations the registry lacks. */
    private Bytes readBlocks(BlockRequest request) {
        SyncServer.Reply reply =
                SyncServer.readBlocks(context.archive(), request.limitHeight(feed.getCertifiedHeight()));
        if (reply.message() instanceof BlockReply blocks && !blocks.parts().isEmpty()) {
            responses
                    .getSession()
                    .recordRead(
                            "height",
                            request.firstHeight(),
                            request.firstHeight() + blocks.parts().size());
        }
        return reply.encoded();
    }

    private void sendNextChunk() throws RefusalException {
        snapshotLeases.expireLeases(getNowMillis());
        if (unsentBytes.getLength() == 0 && responses.isReady()) {
            unsentBytes = createNextFrame();
        }
        // After the read, so that the check covers every block in the frame.
        if (context.isRevoked(responses.getSession())) {
            throw new RefusalException(responses.getSession().createRevokedError());
        }
        if (unsentBytes.getLength() == 0 || !responses.isReady()) {
            return;
        }
        int chunkBytes = Math.min(CHUNK_BYTES, unsentBytes.getLength());
        int remainingBytes = unsentBytes.getLength() - chunkBytes;
        responses.sendMessage(SyncChunk.newBuilder()
                .setContent(ApiMessages.toByteString(unsentBytes.slice(0, chunkBytes)))
                .setRemainingBytes(remainingBytes)
                .build());
        budget.chargeBytes(chunkBytes);
        unsentBytes = remainingBytes == 0 ? Bytes.EMPTY : unsentBytes.slice(chunkBytes, remainingBytes);
        if (remainingBytes == 0 && isSendingReply) {
            isSendingReply = false;
            bufferedBytes.setAmount(0);
            responses.getObserver().request(1);
        }
        sendStep.requestStep();
    }

    /** Empty if there is nothing to send. */
    private Bytes createNextFrame() {
        if (isStatusDue.getAndSet(false)) {
            return new EpochFrame(context.getNewestEpoch(), createStatus().encode()).encode();
        }
        if (isReportDue.getAndSet(false)) {
            return StoredHeights.createBounded(context.archive().getStoredHeights())
                    .encode();
        }
        Bytes reply = switch (liveRequest.getAndSet(null)) {
            case BlockRequest request -> readBlocks(request);
            case SnapshotRequest request ->
                snapshotLeases.serveChunk(callIndex, request, getNowMillis()).encode();
            case null, default -> Objects.requireNonNullElse(archiveReply.getAndSet(null), Bytes.EMPTY);
        };
        isSendingReply = reply.getLength() > 0;
        return isSendingReply ? chargeReply(reply) : reply;
    }

    private Bytes chargeReply(Bytes reply) {
        bufferedBytes.setAmount((long) ApiLimits.FLOW_CONTROL_WINDOW_BYTES + reply.getLength());
        return reply;
    }

    private PeerStatus createStatus() {
        Snapshot snapshot = context.archive().readNewestSnapshot();
        return new PeerStatus(
                feed.getCertifiedHeight(),
                snapshot == null ? 0 : snapshot.getHeight(),
                context.archive().getFirstRetainedHeight(),
                0,
                new BitSet());
    }

    private int getMemberIndex() {
        return responses.getSession().caller().memberIndex();
    }

    private static long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
