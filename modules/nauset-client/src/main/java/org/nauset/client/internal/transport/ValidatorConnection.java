package org.nauset.client.internal.transport;

import com.google.common.base.Throwables;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ConnectivityState;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.EpochMetadata;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.EpochProofs;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GetEpochsRequest;
import org.nauset.protocol.grpc.GetReceiptRequest;
import org.nauset.protocol.grpc.GetStatusRequest;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.protocol.grpc.ValidatorStatus;

/** One authenticated connection to one validator. Thread-safe; callbacks run on its event loop. */
public final class ValidatorConnection implements AutoCloseable {
    /** Receives the epoch that a validator claims to be in. */
    @FunctionalInterface
    public interface EpochHandler {
        /** The result completes normally once the epoch is known, or the validator has failed to prove it. */
        CompletableFuture<?> handleEpoch(ValidatorConnection connection, int reportedEpoch, boolean isRefusal);
    }

    /** Half of an HTTP/2 frame, so that each full one is progress. */
    public static final int PROGRESS_BYTES = 8 << 10;

    private final int validatorIndex;
    private final ManagedChannel channel;
    private final CallHeaders callHeaders;
    private final EpochHandler epochHandler;

    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final Set<ClientCall<?, ?>> openCalls = ConcurrentHashMap.newKeySet();
    private volatile CompletableFuture<?> epochFetch = CompletableFuture.completedFuture(null);

    public ValidatorConnection(
            int validatorIndex, ManagedChannel channel, CallHeaders callHeaders, EpochHandler epochHandler) {
        this.validatorIndex = validatorIndex;
        this.channel = channel;
        this.callHeaders = callHeaders;
        this.epochHandler = epochHandler;
    }

    public int getValidatorIndex() {
        return validatorIndex;
    }

    /**
     * Starts a streaming call, and requests its first message; the caller requests each further one.
     *
     * @param endHandler receives the call's error; an end with status OK has the code REVOKED for a receipt
     *     stream, and otherwise UNAVAILABLE
     */
    public <Q, R> ClientCall<Q, R> startStream(
            MethodDescriptor<Q, R> method, Consumer<R> messageHandler, Consumer<ClientException> endHandler) {
        return startCall(method, CallOptions.DEFAULT, messageHandler, endHandler);
    }

    /** Also calls progressHandler whenever at least PROGRESS_BYTES more of the requested messages have arrived, complete or not. */
    public <Q, R> ClientCall<Q, R> startStream(
            MethodDescriptor<Q, R> method,
            Consumer<R> messageHandler,
            Consumer<ClientException> endHandler,
            Runnable progressHandler) {
        ClientStreamTracer tracer = new ClientStreamTracer() {
            private long receivedBytes;

            @Override
            public void inboundWireSize(long sizeBytes) {
                receivedBytes += sizeBytes;
                if (receivedBytes >= PROGRESS_BYTES) {
                    receivedBytes = 0;
                    progressHandler.run();
                }
            }
        };
        CallOptions options = CallOptions.DEFAULT.withStreamTracerFactory(new ClientStreamTracer.Factory() {
            @Override
            public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
                return tracer;
            }
        });
        return startCall(method, options, messageHandler, endHandler);
    }

    /**
     * The result fails with a ClientException after timeout. If the validator reports a new epoch, the result is delayed
     * until that has been fetched, so the caller judges it by the current committee.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback passes the failure on.
    public <Q, R> CompletableFuture<R> callUnary(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        CompletableFuture<R> delayedReply = new CompletableFuture<>();
        callUnaryWithoutDelay(method, request, timeout).whenComplete((reply, failure) -> {
            epochFetch.thenRun(() -> {
                if (failure == null) {
                    delayedReply.complete(reply);
                } else {
                    delayedReply.completeExceptionally(failure);
                }
            });
        });
        return delayedReply;
    }

    /** The reply is not verified. */
    public CompletableFuture<EpochProofs> requestEpochs(int knownEpoch, Duration timeout) {
        GetEpochsRequest request =
                GetEpochsRequest.newBuilder().setKnownEpoch(knownEpoch).build();
        return callUnaryWithoutDelay(NausetGrpc.getGetEpochsMethod(), request, timeout);
    }

    <Q, R> CompletableFuture<R> callUnaryWithoutDelay(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeout.toNanos(), TimeUnit.NANOSECONDS);
        Consumer<R> replyHandler = message -> {
            if (!reply.complete(message)) {
                close();
            }
        };
        ClientCall<Q, R> call = startCall(method, options, replyHandler, reply::completeExceptionally);
        // A second response would otherwise stay unread, and keep its memory after the call's end.
        call.request(1);
        call.sendMessage(request);
        call.halfClose();
        return reply;
    }

    /** Fetches the proofs up to epoch, unless it is known. */
    public void reportEpoch(int epoch, boolean isRefusal) {
        if (epoch > 0) {
            epochFetch = epochHandler.handleEpoch(this, epoch, isRefusal);
        }
    }

    public CompletableFuture<ValidatorStatus> requestStatus(Duration timeout) {
        return callUnary(NausetGrpc.getGetStatusMethod(), GetStatusRequest.getDefaultInstance(), timeout);
    }

    /** Completes with the verified receipt of this gateway's sequence number, or fails with a ClientException. */
    public CompletableFuture<Receipt> requestReceipt(
            ClientContext context, Digest gatewayId, long sequence, Duration timeout) {
        GetReceiptRequest request =
                GetReceiptRequest.newBuilder().setSequence(sequence).build();
        return callUnary(NausetGrpc.getGetReceiptMethod(), request, timeout)
                .thenCompose(batch -> verifyReceipt(
                        context,
                        batch,
                        leaf -> leaf.clientId().equals(gatewayId)
                                && leaf.sequence() == sequence
                                && leaf.kind().usesGatewaySequence()));
    }

    /** Completes with the batch's first receipt if it is valid and expected, or fails with a ClientException. */
    public CompletableFuture<Receipt> verifyReceipt(
            ClientContext context, ReceiptBatch batch, Predicate<EntryLeaf> isExpected) {
        Receipt receipt;
        try {
            receipt = ApiMessages.decodeReceipts(batch).get(0);
            receipt.verifyPath();
        } catch (MalformedException exception) {
            return CompletableFuture.failedFuture(ClientException.createForInvalidReply(validatorIndex, exception));
        }
        return context.verifyCheckpoint(receipt.checkpoint()).thenApply(isValid -> {
            if (!isValid || !isExpected.test(receipt.leaf())) {
                throw ClientException.createForInvalidReply(
                        validatorIndex, new MalformedException("the receipt is forged or belongs to another entry"));
            }
            return receipt;
        });
    }

    /** Runs action once the TLS handshake has finished, unless the connection is closed before. */
    public void runWhenConnected(Runnable action) {
        ConnectivityState state = channel.getState(true);
        if (state == ConnectivityState.READY) {
            action.run();
        } else if (state != ConnectivityState.SHUTDOWN) {
            channel.notifyWhenStateChanged(state, () -> runWhenConnected(action));
        }
    }

    public boolean isConnected() {
        return channel.getState(false) == ConnectivityState.READY;
    }

    /** Runs action on the event loop when the established connection is lost or closed, even if no call is open. */
    public void runWhenDisconnected(Runnable action) {
        channel.notifyWhenStateChanged(ConnectivityState.READY, action);
    }

    /** Ends all calls, and discards their unread messages. */
    @Override
    public void close() {
        if (!isClosed.getAndSet(true)) {
            channel.shutdownNow();

            openCalls.forEach(ValidatorConnection::discardMessages);
        }
    }

    /**
     * A call that the validator or the network has ended keeps its unread messages, up to a flow-control window of direct
     * memory, until they are requested. Shutting the channel down does not release them.
     */
    static void discardMessages(ClientCall<?, ?> call) {
        try {
            call.request(Integer.MAX_VALUE);
        } catch (RejectedExecutionException exception) {
            // The context was closed first, and its event loops with it.
        }
    }

    private static ApiError readError(MethodDescriptor<?, ?> method, Status status, Metadata trailers) {
        if (status.isOk() && method.equals(NausetGrpc.getWatchReceiptsMethod())) {
            return ApiErrors.createError(ErrorCode.REVOKED, "the gateway is revoked, and has no further receipt");
        }
        Throwable cause = status.getCause();
        if (cause != null && Throwables.getRootCause(cause) instanceof CertificateException rejection) {
            return ApiErrors.createError(ErrorCode.BAD_SIGNATURE, String.valueOf(rejection.getMessage()));
        }
        return ApiErrors.readError(status, trailers);
    }

    private <Q, R> ClientCall<Q, R> startCall(
            MethodDescriptor<Q, R> method,
            CallOptions options,
            Consumer<R> messageHandler,
            Consumer<ClientException> endHandler) {
        Metadata headers = new Metadata();
        headers.merge(callHeaders.metadata());
        // A client inside a gRPC server must not inherit the deadline and cancellation of the call that it serves.
        Context callerContext = Context.ROOT.attach();
        ClientCall<Q, R> call;
        try {
            call = channel.newCall(
                    ResponseMarshaller.wrapMethod(method),
                    options.withCallCredentials(callHeaders.lateToken())
                            .withMaxInboundMessageSize(ResponseMarshaller.getMaxResponseBytes(method)));
        } finally {
            Context.ROOT.detach(callerContext);
        }
        AtomicBoolean hasEnded = new AtomicBoolean();
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onHeaders(Metadata responseHeaders) {
                        reportEpoch(EpochMetadata.readEpoch(responseHeaders), false);
                    }

                    @Override
                    public void onMessage(R message) {
                        if (!isClosed.get()) {
                            messageHandler.accept(message);
                        }
                    }

                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        hasEnded.set(true);
                        reportEpoch(EpochMetadata.readEpoch(trailers), !status.isOk());
                        openCalls.remove(call);
                        endHandler.accept(ClientException.createForValidator(
                                validatorIndex, readError(method, status, trailers)));
                    }
                },
                headers);
        // Only a started call accepts requests, and it may have ended on the event loop already.
        openCalls.add(call);
        if (hasEnded.get()) {
            openCalls.remove(call);
        }
        call.request(isClosed.get() ? Integer.MAX_VALUE : 1);
        return call;
    }
}
