package org.nauset.client.gateway;

import io.grpc.ClientCall;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.routing.ValidatorHealth;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.protocol.grpc.WatchReceiptsRequest;

/** A gateway's connection to one validator, with its Submit stream and optional receipt stream. Event loop only. */
@SuppressWarnings("FutureReturnValueIgnored") // Neither the timer nor a signature verdict can fail.
final class ValidatorLink {
    /** Never called after the link is closed. */
    interface Listener {
        /** @param receipts verified, for this gateway, with ordinals that continue this link's stream */
        void handleReceipts(ValidatorLink link, List<Receipt> receipts);

        void handleResponse(ValidatorLink link, SubmitResponse response);

        /** @param isInvalidReply true if the validator has sent something that an honest one never does */
        void handleFailure(ValidatorLink link, ClientException error, boolean isInvalidReply);
    }

    /** A validator that does not answer stops counting against the process's handshake limit after this time. */
    private static final long HANDSHAKE_SLOT_MILLIS = 500;

    /** From this many receipts, about 0.2 ms of hashing, a message is verified on a worker thread. */
    private static final int WORKER_RECEIPT_COUNT = 32;

    private final ClientContext context;
    private final ValidatorConnection connection;
    private final EventLoop eventLoop;
    private final Digest gatewayId;
    private final Listener listener;
    private final SendWindow window;
    private final ClientCall<SubmitRequest, SubmitResponse> submitCall;
    private @Nullable ReceiptStream receiptStream;
    private long deliveryNanos;
    /** When the link was opened, and later when its handshake finished. */
    private long startNanos;

    private boolean isConnected;
    private boolean hasHandshakeSlot = true;
    private boolean isClosed;

    ValidatorLink(
            ClientContext context,
            Credentials credentials,
            int validatorIndex,
            EventLoop eventLoop,
            Listener listener) {
        this.context = context;
        this.eventLoop = eventLoop;
        this.listener = listener;
        gatewayId = credentials.getClientId();
        deliveryNanos = System.nanoTime();
        startNanos = deliveryNanos;
        window = new SendWindow(startNanos - TimeUnit.SECONDS.toNanos(1));
        connection = context.openConnection(credentials, validatorIndex, eventLoop);
        submitCall = connection.startStream(NausetGrpc.getSubmitMethod(), this::handleResponse, this::handleSubmitEnd);
        context.getConnectionBudget().addHandshakes(1);
        eventLoop.schedule(this::releaseHandshakeSlot, HANDSHAKE_SLOT_MILLIS, TimeUnit.MILLISECONDS);
        connection.runWhenConnected(() -> {
            isConnected = true;
            startNanos = System.nanoTime();
            releaseHandshakeSlot();
        });
    }

    boolean isConnected() {
        return isConnected;
    }

    long getStartNanos() {
        return startNanos;
    }

    int getValidatorIndex() {
        return connection.getValidatorIndex();
    }

    ValidatorConnection getConnection() {
        return connection;
    }

    ValidatorHealth getHealth() {
        return context.getDirectory().getHealth(getValidatorIndex());
    }

    SendWindow getWindow() {
        return window;
    }

    boolean isClosed() {
        return isClosed;
    }

    void sendRequest(SubmitRequest request) {
        submitCall.sendMessage(request);
    }

    void startWatching(long fromOrdinal) {
        if (receiptStream == null) {
            receiptStream = new ReceiptStream(fromOrdinal);
            deliveryNanos = System.nanoTime();
        }
    }

    void stopWatching() {
        if (receiptStream != null) {
            receiptStream.call.cancel("the gateway has another receipt source", null);
            receiptStream = null;
        }
    }

    /** Whether a receipt arrived, or watching began, after sinceNanos. */
    boolean hasDeliveredSince(long sinceNanos) {
        return deliveryNanos - sinceNanos > 0;
    }

    void close() {
        isClosed = true;
        receiptStream = null;
        connection.close();
        releaseHandshakeSlot();
    }

    @Override
    public String toString() {
        return "validator " + getValidatorIndex() + (isConnected ? "" : " connecting")
                + (receiptStream == null ? "" : " at ordinal " + receiptStream.nextOrdinal);
    }

    private void releaseHandshakeSlot() {
        if (hasHandshakeSlot) {
            hasHandshakeSlot = false;
            context.getConnectionBudget().addHandshakes(-1);
        }
    }

    private void handleResponse(SubmitResponse response) {
        if (!isClosed) {
            submitCall.request(1);
            listener.handleResponse(this, response);
        }
    }

    private void handleSubmitEnd(ClientException error) {
        // After a real revocation the receipt stream delivers the proof; after a false one the receipts become late.
        if (!isClosed && error.getCode() != ErrorCode.REVOKED) {
            listener.handleFailure(this, error, false);
        }
    }

    /** Requests one message at a time, which keeps the order while it is verified on another thread. */
    private final class ReceiptStream {
        private final ClientCall<WatchReceiptsRequest, ReceiptBatch> call;
        private long nextOrdinal;
        private boolean isVerifying;
        private @Nullable ClientException endError;

        ReceiptStream(long fromOrdinal) {
            nextOrdinal = fromOrdinal;
            call = connection.startStream(NausetGrpc.getWatchReceiptsMethod(), this::handleBatch, this::handleEnd);
            call.sendMessage(WatchReceiptsRequest.newBuilder()
                    .setFromOrdinal(fromOrdinal)
                    .build());
            call.halfClose();
        }

        private void handleBatch(ReceiptBatch batch) {
            if (!equals(receiptStream)) {
                return;
            }
            Executor executor =
                    batch.getProofsCount() < WORKER_RECEIPT_COUNT ? Runnable::run : context.getWorkerExecutor();
            CompletableFuture<List<Receipt>> verdict = CompletableFuture.supplyAsync(
                            () -> decodeReceipts(batch), executor)
                    .thenCompose(this::verifyCheckpoint);
            isVerifying = true;
            if (verdict.isDone()) {
                handleVerdict(verdict);
            } else {
                verdict.whenComplete((receipts, failure) -> eventLoop.execute(() -> handleVerdict(verdict)));
            }
        }

        private List<Receipt> decodeReceipts(ReceiptBatch batch) {
            List<Receipt> receipts = ApiMessages.decodeReceipts(batch);
            receipts.forEach(this::verifyLeaf);
            return receipts;
        }

        private CompletableFuture<List<Receipt>> verifyCheckpoint(List<Receipt> receipts) {
            return context.verifyCheckpoint(receipts.get(0).checkpoint()).thenApply(isValid -> {
                if (!isValid) {
                    throw new MalformedException("the checkpoint's signature is invalid");
                }
                return receipts;
            });
        }

        private void verifyLeaf(Receipt receipt) {
            EntryLeaf leaf = receipt.leaf();
            if (!leaf.clientId().equals(gatewayId)) {
                throw new MalformedException("clientId=" + leaf.clientId() + "; expected " + gatewayId);
            }
            MalformedException.checkRange("ordinal", leaf.ordinal(), nextOrdinal, nextOrdinal);
            receipt.verifyPath();
            nextOrdinal++;
        }

        private void handleVerdict(CompletableFuture<List<Receipt>> verdict) {
            isVerifying = false;
            if (!equals(receiptStream)) {
                return;
            }
            List<Receipt> receipts;
            try {
                receipts = verdict.join();
            } catch (CompletionException exception) {
                if (!(exception.getCause() instanceof MalformedException cause)) {
                    throw exception;
                }
                reportInvalidReply(cause);
                return;
            }
            deliveryNanos = System.nanoTime();
            listener.handleReceipts(ValidatorLink.this, receipts);
            if (endError != null) {
                handleEnd(endError);
            } else {
                call.request(1);
            }
        }

        /** The end can overtake the last message, which may be the revocation, while that is being verified. */
        private void handleEnd(ClientException error) {
            endError = error;
            if (equals(receiptStream) && !isVerifying) {
                listener.handleFailure(ValidatorLink.this, error, false);
            }
        }

        private void reportInvalidReply(MalformedException cause) {
            listener.handleFailure(
                    ValidatorLink.this, ClientException.createForInvalidReply(getValidatorIndex(), cause), true);
        }
    }
}
