package org.nauset.client.member;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayRegistration;
import org.nauset.protocol.grpc.GetGatewayRequest;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.protocol.grpc.SubmitRequest;

/** Submits an enrolment or revocation to one validator, and polls it for the receipt. */
final class RegistrationAttempt {
    /** How long one validator gets to make a registration final; a few times the usual latency. */
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    private static final long POLL_INTERVAL_MILLIS = 100;
    /** A validator shows a registration a few milliseconds before its receipt. */
    private static final int MAX_POLLS_WITHOUT_RECEIPT = 5;

    private final ClientContext context;
    private final ValidatorConnection connection;
    private final Envelope envelope;
    private final long startNanos = System.nanoTime();
    private final AtomicReference<@Nullable ClientException> rejection = new AtomicReference<>();
    private int pollsWithoutReceipt;

    RegistrationAttempt(ClientContext context, ValidatorConnection connection, Envelope envelope) {
        this.context = context;
        this.connection = connection;
        this.envelope = envelope;
    }

    /**
     * Completes with the receipt of the subject's revocation, or else that of the envelope. Fails with a ClientException,
     * whose code is PRUNED if the registration is final but retention has deleted the receipt.
     */
    CompletableFuture<Receipt> submitEnvelope() {
        connection
                .startStream(
                        NausetGrpc.getSubmitMethod(),
                        response -> response.getResultsList().stream()
                                .filter(EnvelopeResult::hasError)
                                .forEach(result -> rejection.set(ClientException.createForValidator(
                                        connection.getValidatorIndex(), result.getError()))),
                        error -> rejection.compareAndSet(null, error))
                .sendMessage(SubmitRequest.newBuilder()
                        .addEnvelopes(ApiMessages.toByteString(envelope.getEncoded()))
                        .build());
        return pollRegistration();
    }

    /** Completes with the verified receipt. Fails with NOT_FOUND if the validator knows no revocation, or REVOKED if it lacks the receipt. */
    static CompletableFuture<Receipt> requestRevocation(
            ClientContext context, ValidatorConnection connection, Digest clientId) {
        return callGetGateway(connection, clientId, false).thenCompose(reply -> {
            if (reply.hasRevocation()) {
                return connection.verifyReceipt(
                        context,
                        reply.getRevocation(),
                        leaf -> leaf.kind() == EntryKind.REVOCATION
                                && leaf.clientId().equals(clientId));
            }
            throw ClientException.createForValidator(
                    connection.getValidatorIndex(),
                    reply.getIsRevoked()
                            ? ApiErrors.createError(ErrorCode.REVOKED, "clientId=" + clientId + " is revoked")
                            : ApiErrors.createError(ErrorCode.NOT_FOUND, "clientId=" + clientId + " is not revoked"));
        });
    }

    private static CompletableFuture<GatewayRegistration> callGetGateway(
            ValidatorConnection connection, Digest clientId, boolean requiresReceipt) {
        GetGatewayRequest request = GetGatewayRequest.newBuilder()
                .setRequiresReceipt(requiresReceipt)
                .setClientId(ApiMessages.toByteString(clientId.toBytes()))
                .build();
        return connection.callUnary(NausetGrpc.getGetGatewayMethod(), request, TIMEOUT);
    }

    private CompletableFuture<Receipt> pollRegistration() {
        return CompletableFuture.runAsync(
                        () -> {},
                        CompletableFuture.delayedExecutor(
                                POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, context.selectEventLoop()))
                .thenCompose(elapsed -> requestRegistration());
    }

    private CompletableFuture<Receipt> requestRegistration() {
        return callGetGateway(connection, envelope.getClientId(), false)
                .exceptionallyCompose(
                        failure -> failure instanceof ClientException error && error.getCode() == ErrorCode.NOT_FOUND
                                ? CompletableFuture.completedFuture(GatewayRegistration.getDefaultInstance())
                                : CompletableFuture.failedFuture(failure))
                .thenCompose(this::handleRegistration);
    }

    private CompletableFuture<Receipt> handleRegistration(GatewayRegistration reply) {
        boolean isRevoked = reply.getIsRevoked() || reply.hasRevocation();
        EntryKind kind = isRevoked ? EntryKind.REVOCATION : envelope.getKind();
        ReceiptBatch batch = kind == EntryKind.REVOCATION ? reply.getRevocation() : reply.getEnrolment();
        if (batch.getProofsCount() > 0) {
            return connection.verifyReceipt(
                    context,
                    batch,
                    leaf -> leaf.kind() == kind && leaf.clientId().equals(envelope.getClientId()));
        }
        if (isRevoked || (kind == EntryKind.ENROLMENT && !reply.getIdentity().isEmpty())) {
            return ++pollsWithoutReceipt < MAX_POLLS_WITHOUT_RECEIPT ? pollRegistration() : requestMissingReceipt(kind);
        }
        ClientException error = rejection.get();
        if (error != null) {
            throw error;
        }
        if (System.nanoTime() - startNanos >= TIMEOUT.toNanos()) {
            throw createError(ErrorCode.UNAVAILABLE, "the registration is not final yet");
        }
        return pollRegistration();
    }

    /** Only the validator can tell a deleted receipt from one that is uncertified or unreadable. */
    private CompletableFuture<Receipt> requestMissingReceipt(EntryKind finalKind) {
        String state = "clientId=" + envelope.getClientId()
                + (finalKind == EntryKind.REVOCATION ? " is revoked" : " is enrolled");
        if (finalKind != envelope.getKind()) {
            throw createError(ErrorCode.REVOKED, state);
        }
        if (pollsWithoutReceipt > MAX_POLLS_WITHOUT_RECEIPT) {
            throw createError(ErrorCode.UNAVAILABLE, state + ", but this validator does not supply the receipt");
        }
        return callGetGateway(connection, envelope.getClientId(), true)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof ClientException error
                                ? error.withMessagePrefix(state + ", but its receipt is missing: ")
                                : failure))
                .thenCompose(this::handleRegistration);
    }

    private ClientException createError(ErrorCode code, String message) {
        return ClientException.createForValidator(connection.getValidatorIndex(), ApiErrors.createError(code, message));
    }
}
