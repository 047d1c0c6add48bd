package org.nauset.client.member;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.transport.ErrorTally;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayRegistration;
import org.nauset.protocol.grpc.GetGatewayRequest;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.protocol.grpc.SubmitRequest;

/** Enrols and revokes a member's gateways and readers. Calls block, and are safe to repeat. Thread-safe. */
public final class MemberClient {
    /** How long one validator gets to make a registration final; a few times the usual latency. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(4);

    private static final long POLL_INTERVAL_MILLIS = 100;

    private final ClientContext context;
    private final Credentials credentials;

    /** @throws IllegalArgumentException unless credentials hold the member key that the genesis lists */
    public MemberClient(ClientContext context, Credentials credentials) {
        credentials.checkRole(CallerRole.MEMBER);
        Caller caller = credentials.getCaller();
        if (!context.getGenesis()
                .members()
                .get(caller.memberIndex())
                .memberPublicKey()
                .equals(caller.publicKey())) {
            throw new IllegalArgumentException("the key is not the member key of memberIndex=" + caller.memberIndex());
        }
        this.context = context;
        this.credentials = credentials;
    }

    /**
     * Returns the verified receipt of the first enrolment, or empty if the genesis file lists the client.
     *
     * @throws ClientException REVOKED or REGISTRY_FULL; or UNAVAILABLE, after which it may still become final
     */
    public Optional<Receipt> enrolClient(ClientIdentity identity, Duration timeout) {
        checkIdentity(identity);
        if (context.getGenesis().initialClients().contains(identity)) {
            return Optional.empty();
        }
        Receipt receipt = registerClient(EntryKind.ENROLMENT, identity, timeout);
        if (receipt.leaf().kind() == EntryKind.REVOCATION) {
            throw new ClientException(
                    ErrorCode.REVOKED,
                    "clientId=%s was revoked at position=%s"
                            .formatted(identity.computeId(), receipt.leaf().position()));
        }
        return Optional.of(receipt);
    }

    /**
     * Returns the verified receipt of the first revocation.
     *
     * @throws ClientException REGISTRY_FULL; or UNAVAILABLE, after which it may still become final
     */
    public Receipt revokeClient(ClientIdentity identity, Duration timeout) {
        checkIdentity(identity);
        return registerClient(EntryKind.REVOCATION, identity, timeout);
    }

    private void checkIdentity(ClientIdentity identity) {
        int memberIndex = credentials.getCaller().memberIndex();
        if (identity.memberIndex() != memberIndex) {
            throw new IllegalArgumentException("the client belongs to memberIndex=" + identity.memberIndex()
                    + ", but the member key to memberIndex=" + memberIndex
                    + "; a member enrols and revokes only its own clients");
        }
        if (!Ed25519Keys.isAdmissibleKey(identity.publicKey().toByteArray())) {
            throw new IllegalArgumentException("publicKey is not an Ed25519 point of prime order");
        }
    }

    private Receipt registerClient(EntryKind kind, ClientIdentity identity, Duration timeout) {
        Envelope envelope =
                Envelope.signRegistration(context.getSigningContext(), credentials.getKey(), kind, identity);
        ErrorTally errors = new ErrorTally(context.getGenesis());
        List<Integer> validators = context.listValidators(credentials);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (int attemptIndex = 0;
                deadlineNanos - System.nanoTime() > 0 && errors.findConclusiveError() == null;
                attemptIndex++) {
            int validatorIndex = validators.get(attemptIndex % validators.size());
            long attemptNanos = Math.min(ATTEMPT_TIMEOUT.toNanos(), deadlineNanos - System.nanoTime());
            try (ValidatorConnection connection =
                    context.openConnection(credentials, validatorIndex, context.selectEventLoop())) {
                return submitAndPoll(connection, envelope, System.nanoTime() + attemptNanos);
            } catch (ClientException error) {
                errors.addError(validatorIndex, error);
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                break;
            }
        }
        throw errors.createFailure("no receipt within timeoutMillis=" + timeout.toMillis());
    }

    private Receipt submitAndPoll(ValidatorConnection connection, Envelope envelope, long deadlineNanos)
            throws InterruptedException {
        AtomicReference<@Nullable ClientException> rejection = new AtomicReference<>();
        int validatorIndex = connection.getValidatorIndex();
        connection
                .startStream(
                        NausetGrpc.getSubmitMethod(),
                        response -> response.getResultsList().stream()
                                .filter(EnvelopeResult::hasError)
                                .forEach(result -> rejection.set(
                                        ClientException.createForValidator(validatorIndex, result.getError()))),
                        error -> rejection.compareAndSet(null, error))
                .sendMessage(SubmitRequest.newBuilder()
                        .addEnvelopes(ApiMessages.toByteString(envelope.getEncoded()))
                        .build());
        while (deadlineNanos - System.nanoTime() > 0) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            ClientException error = rejection.get();
            Receipt receipt = findReceipt(connection, envelope);
            if (receipt != null) {
                return receipt;
            }
            if (error != null) {
                throw error;
            }
        }
        throw ClientException.createForValidator(
                validatorIndex, ApiErrors.createError(ErrorCode.UNAVAILABLE, "the registration is not final yet"));
    }

    /** Returns the receipt of the subject's revocation, or else that of the envelope; null if there is neither. */
    private @Nullable Receipt findReceipt(ValidatorConnection connection, Envelope envelope) {
        GetGatewayRequest request = GetGatewayRequest.newBuilder()
                .setClientId(ApiMessages.toByteString(envelope.getClientId().toBytes()))
                .build();
        GatewayRegistration reply;
        try {
            reply = ClientException.joinCall(
                    connection.callUnary(NausetGrpc.getGetGatewayMethod(), request, ATTEMPT_TIMEOUT));
        } catch (ClientException error) {
            if (error.getCode() == ErrorCode.NOT_FOUND) {
                return null;
            }
            throw error;
        }
        EntryKind kind = reply.hasRevocation() ? EntryKind.REVOCATION : envelope.getKind();
        ReceiptBatch batch = kind == EntryKind.REVOCATION ? reply.getRevocation() : reply.getEnrolment();
        if (batch.getProofsCount() == 0) {
            return null;
        }
        return ClientException.joinCall(connection.verifyReceipt(
                context, batch, leaf -> leaf.kind() == kind && leaf.clientId().equals(envelope.getClientId())));
    }
}
