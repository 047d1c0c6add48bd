package org.nauset.validator.api;

import io.grpc.stub.StreamObserver;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.EntryChunk;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.ForkProofs;
import org.nauset.protocol.grpc.GatewayRegistration;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.GetForkProofsRequest;
import org.nauset.protocol.grpc.GetGatewayRequest;
import org.nauset.protocol.grpc.GetGatewayStatusRequest;
import org.nauset.protocol.grpc.GetReceiptRequest;
import org.nauset.protocol.grpc.GetStatusRequest;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.ReadEntriesRequest;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.nauset.protocol.grpc.WatchReceiptsRequest;
import org.nauset.validator.api.ClientDirectory.ClientState;
import org.nauset.validator.submission.VerificationBudget;

/** The calls of nauset.proto. Each starts on an event loop, after {@link AccessInterceptor} has authorized it. */
final class NausetService extends NausetGrpc.NausetImplBase implements AutoCloseable {
    /** Two, so that one slow disk read does not hold up every call. */
    private static final int THREADS_PER_POOL = 2;

    @FunctionalInterface
    private interface Query<T> {
        T computeResponse() throws RefusalException;
    }

    private final ApiContext context;
    private final BlockFeed feed;
    private final KeyedCounter<Integer> entryStreamCounts;
    private final KeyedCounter<Integer> queryCounts = new KeyedCounter<>(ApiLimits.MAX_QUERIES_PER_MEMBER);
    /** One per event loop. */
    private final Map<Executor, VerificationBudget> verificationBudgets = new ConcurrentHashMap<>();

    // Bulk reads have their own threads, so that readers never delay receipts.
    private final ScheduledExecutorService queryExecutor = createExecutor("nauset-query-");
    private final ScheduledExecutorService readerExecutor = createExecutor("nauset-archive-");

    NausetService(ApiContext context, BlockFeed feed) {
        this.context = context;
        this.feed = feed;
        entryStreamCounts = new KeyedCounter<>(
                ApiLimits.computeMaxEntryStreamsPerMember(context.genesis().getValidatorCount()));
    }

    @Override
    public StreamObserver<SubmitRequest> submit(StreamObserver<SubmitResponse> observer) {
        CallSession session = CallSession.getCurrent();
        VerificationBudget budget = verificationBudgets.computeIfAbsent(
                session.connection().getEventLoop(),
                eventLoop -> new VerificationBudget(
                        context.submissionQueue(), context.genesis().getValidatorCount(), eventLoop));
        SubmitCall call = new SubmitCall(context, session, new ResponseStream<>(observer), budget);
        call.startCall();
        return call;
    }

    @Override
    public void watchReceipts(WatchReceiptsRequest request, StreamObserver<ReceiptBatch> observer) {
        ResponseStream<ReceiptBatch> responses = new ResponseStream<>(observer);
        if (!checkCounter("fromOrdinal", request.getFromOrdinal(), responses)) {
            return;
        }
        ReceiptStream stream = new ReceiptStream(
                context, queryExecutor, feed, CallSession.getCurrent().clientId(), request.getFromOrdinal(), responses);
        responses.getObserver().setOnReadyHandler(stream::handleReady);
        feed.addReceiptStream(stream);
        CallSession.runAtEndOfCall(() -> feed.removeReceiptStream(stream));
        stream.resynchronizeStream();
    }

    @Override
    public void getReceipt(GetReceiptRequest request, StreamObserver<ReceiptBatch> observer) {
        ResponseStream<ReceiptBatch> responses = new ResponseStream<>(observer);
        if (checkCounter("sequence", request.getSequence(), responses) && acquireQueryPermit(responses)) {
            new ReceiptQuery(
                            context,
                            queryExecutor,
                            CallSession.getCurrent().clientId(),
                            request.getSequence(),
                            responses)
                    .requestStep();
        }
    }

    @Override
    public void getGatewayStatus(GetGatewayStatusRequest request, StreamObserver<GatewayStatus> observer) {
        ResponseStream<GatewayStatus> responses = new ResponseStream<>(observer);
        ApiError stalenessError = context.getStatus().findStalenessError();
        if (stalenessError != null) {
            responses.failCall(stalenessError);
            return;
        }
        ClientState gateway =
                context.clients().getClient(CallSession.getCurrent().clientId());
        responses.sendMessage(GatewayStatus.newBuilder()
                .setLowestOpenSequence(gateway.lowestOpenSequence())
                .setNextOrdinal(gateway.nextOrdinal())
                .setIsRevoked(gateway.isRevoked())
                .build());
        responses.completeCall();
    }

    @Override
    public void readEntries(ReadEntriesRequest request, StreamObserver<EntryChunk> observer) {
        ResponseStream<EntryChunk> responses = new ResponseStream<>(observer);
        CallSession session = CallSession.getCurrent();
        int memberIndex = session.caller().memberIndex();
        if (!checkCounter("fromPosition", request.getFromPosition(), responses)) {
            return;
        }
        if (!entryStreamCounts.tryIncrement(memberIndex)) {
            responses.failCall(ApiLimits.createLimitError("entryStreamsPerMember", entryStreamCounts.getLimit()));
            return;
        }
        EntryStream stream =
                new EntryStream(context, readerExecutor, session, feed, request.getFromPosition(), responses);
        responses.getObserver().setOnReadyThreshold(EntryStream.READY_THRESHOLD_BYTES);
        responses.getObserver().setOnReadyHandler(stream::requestStep);
        feed.addEntryStream(stream);
        CallSession.runAtEndOfCall(() -> {
            feed.removeEntryStream(stream);
            entryStreamCounts.decrement(memberIndex);
        });
        stream.requestStep();
    }

    @Override
    public void getGateway(GetGatewayRequest request, StreamObserver<GatewayRegistration> observer) {
        runQuery(observer, () -> {
            if (request.getClientId().size() != Digest.SIZE_BYTES) {
                throw new RefusalException(
                        ErrorCode.MALFORMED,
                        "clientIdBytes=" + request.getClientId().size() + "; expected " + Digest.SIZE_BYTES);
            }
            return ArchiveQueries.readRegistration(context, Digest.decode(ApiMessages.toBytes(request.getClientId())));
        });
    }

    @Override
    public void getStatus(GetStatusRequest request, StreamObserver<ValidatorStatus> observer) {
        runQuery(observer, () -> {
            ServiceStatus status = context.getStatus();
            ValidatorStatus.Builder message = status.toMessage()
                    .setValidatorIndex(context.validatorIndex())
                    .setClusterId(ApiMessages.toByteString(
                            context.signingContext().clusterId().toBytes()))
                    .setHasDealerKeys(context.genesis().hasDealerKeys())
                    .setFirstRetainedPosition(context.archive().getFirstRetainedPosition());
            CertifiedBlock block = feed.getNewestBlock();
            if (block == null && status.core().certifiedHeight() > 0) {
                block = context.archive().readBlock(status.core().certifiedHeight());
            }
            if (block != null) {
                message.setCheckpoint(
                        ApiMessages.toByteString(block.checkpoint().encode()));
            }
            return message.build();
        });
    }

    @Override
    public void getForkProofs(GetForkProofsRequest request, StreamObserver<ForkProofs> observer) {
        runQuery(observer, () -> {
            ForkProofs.Builder proofs = ForkProofs.newBuilder();
            context.forkProofSupplier().get().forEach(proof -> proofs.addProofs(ApiMessages.encodeValue(proof::write)));
            return proofs.build();
        });
    }

    /** Waits for running reads instead of interrupting them, because an interrupt would close the store's files. */
    @Override
    public void close() {
        queryExecutor.close();
        readerExecutor.close();
    }

    private <T> void runQuery(StreamObserver<T> observer, Query<T> query) {
        ResponseStream<T> responses = new ResponseStream<>(observer);
        if (acquireQueryPermit(responses)) {
            new ArchiveTask(context, queryExecutor, responses) {
                @Override
                void runStep() throws RefusalException {
                    responses.sendMessage(query.computeResponse());
                    responses.completeCall();
                }
            }.requestStep();
        }
    }

    private boolean acquireQueryPermit(ResponseStream<?> responses) {
        int memberIndex = CallSession.getCurrent().caller().memberIndex();
        if (!queryCounts.tryIncrement(memberIndex)) {
            responses.failCall(ApiLimits.createLimitError("queriesPerMember", queryCounts.getLimit()));
            return false;
        }
        CallSession.runAtEndOfCall(() -> queryCounts.decrement(memberIndex));
        return true;
    }

    private static boolean checkCounter(String name, long value, ResponseStream<?> responses) {
        if (value < 0 || value > ByteReader.MAX_COUNTER) {
            responses.failCall(ApiErrors.createError(
                    ErrorCode.MALFORMED,
                    name + "=" + Long.toUnsignedString(value) + "; expected at most " + ByteReader.MAX_COUNTER));
            return false;
        }
        return true;
    }

    private static ScheduledExecutorService createExecutor(String namePrefix) {
        ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
                THREADS_PER_POOL,
                Thread.ofPlatform().name(namePrefix, 0).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        return executor;
    }
}
