package org.nauset.client.member;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.client.internal.query.EndPositionQuery;
import org.nauset.client.internal.query.HedgedCaller;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.grpc.ErrorCode;

/** Enrols and revokes a member's gateways and readers. Calls block, and are safe to repeat. Thread-safe. */
public final class MemberClient {
    /** A shorter pass over the validators would only replace the known cause with a timeout. */
    private static final Duration MIN_PASS_TIME = Duration.ofMillis(500);

    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final ClientContext context;
    private final Credentials credentials;

    /** Calls fail with NOT_ENROLLED unless credentials hold the member key of the current epoch. */
    public MemberClient(ClientContext context, Credentials credentials) {
        credentials.checkRole(CallerRole.MEMBER);
        this.context = context;
        this.credentials = credentials;
    }

    /**
     * Returns the verified receipt of the first enrolment, or empty if the client is enrolled without one: the
     * genesis file lists it, or retention has deleted the receipt.
     *
     * @throws ClientException REVOKED or REGISTRY_FULL. After any other code the client may have access, and the message says whether
     *     that is known
     */
    public Optional<Receipt> enrolClient(ClientIdentity identity, Duration timeout) {
        checkIdentity(identity);
        CallbackGuard.checkMayBlock("A MemberClient call");
        long startNanos = System.nanoTime();
        Optional<Receipt> receipt = context.getGenesis().initialClients().contains(identity)
                ? Optional.empty()
                : submitEnrolment(identity, timeout);
        Optional<Receipt> revocation = receipt.filter(result -> result.leaf().kind() == EntryKind.REVOCATION)
                .or(() -> findRevocation(identity, receipt, timeout, startNanos));
        if (revocation.isPresent()) {
            throw new ClientException(
                    ErrorCode.REVOKED,
                    "clientId=%s was revoked at position=%s"
                            .formatted(
                                    identity.computeId(),
                                    revocation.get().leaf().position()));
        }
        return receipt;
    }

    /**
     * Returns the verified receipt of the first revocation.
     *
     * @throws ClientException for which isPrunedAtQuorum holds if the client is revoked, but no validator supplies the receipt;
     *     REGISTRY_FULL; or another UNAVAILABLE, after which it may still become final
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
        CallbackGuard.checkMayBlock("A MemberClient call");
        // The calls are repeated in each new epoch, which may need another format.
        Map<WireFormat, Envelope> envelopes = new ConcurrentHashMap<>();
        Supplier<Envelope> envelope = () -> envelopes.computeIfAbsent(
                context.getCommittee().getWireFormat(),
                format -> Envelope.signRegistration(
                        context.getSigningContext(), credentials.getKey(), format, kind, identity));
        return repeatWhileUnavailable(
                timeout,
                System.nanoTime(),
                (caller, remainingTime) -> caller.callAnyValidator(
                        connection -> new RegistrationAttempt(context, connection, envelope.get()).submitEnvelope(),
                        remainingTime,
                        "the %s may be final or become final, and is safe to repeat; no receipt arrived within timeoutMillis=%s"
                                .formatted(
                                        kind == EntryKind.ENROLMENT ? "enrolment" : "revocation", timeout.toMillis())));
    }

    private Optional<Receipt> submitEnrolment(ClientIdentity identity, Duration timeout) {
        return findUnless(
                ClientException::isPrunedAtQuorum, () -> registerClient(EntryKind.ENROLMENT, identity, timeout));
    }

    /** The enrolment is final by now, so an error must not suggest that it has failed. */
    private Optional<Receipt> findRevocation(
            ClientIdentity identity, Optional<Receipt> enrolment, Duration timeout, long startNanos) {
        try {
            return queryRevocation(identity, timeout, startNanos);
        } catch (ClientException error) {
            if (error.getCode() == ErrorCode.REVOKED) {
                throw error;
            }
            throw error.withMessagePrefix(
                    "clientId=%s is enrolled%s and has access, unless it was revoked, which could not be checked: "
                            .formatted(
                                    identity.computeId(),
                                    enrolment
                                            .map(receipt -> " at position="
                                                    + receipt.leaf().position())
                                            .orElse("")));
        }
    }

    /** The receipt of an enrolment may be old, and one validator may lag or hide a revocation. */
    private Optional<Receipt> queryRevocation(ClientIdentity identity, Duration timeout, long startNanos) {
        return findUnless(
                error -> error.getCode() == ErrorCode.NOT_FOUND,
                () -> repeatWhileUnavailable(
                        timeout,
                        startNanos,
                        (caller, remainingTime) -> caller.callAnyValidator(
                                EndPositionQuery.delayQuery(
                                        context,
                                        EndPositionQuery.findEnd(context, credentials, remainingTime),
                                        connection -> RegistrationAttempt.requestRevocation(
                                                context, connection, identity.computeId())),
                                timeout.minusNanos(System.nanoTime() - startNanos),
                                "too few validators confirm that the client is not revoked")));
    }

    private static Optional<Receipt> findUnless(Predicate<ClientException> isAbsence, Supplier<Receipt> query) {
        try {
            return Optional.of(query.get());
        } catch (ClientException error) {
            if (isAbsence.test(error)) {
                return Optional.empty();
            }
            throw error;
        }
    }

    private Receipt repeatWhileUnavailable(
            Duration timeout, long startNanos, BiFunction<HedgedCaller, Duration, Receipt> pass) {
        while (true) {
            try (HedgedCaller caller = new HedgedCaller(context, credentials)) {
                return pass.apply(caller, timeout.minusNanos(System.nanoTime() - startNanos));
            } catch (ClientException error) {
                Duration remainingTime = timeout.minusNanos(System.nanoTime() - startNanos);
                if (error.getCode() != ErrorCode.UNAVAILABLE
                        || error.isPrunedAtQuorum()
                        || remainingTime.compareTo(MIN_PASS_TIME) < 0
                        || Thread.currentThread().isInterrupted()) {
                    throw error;
                }
                // A pass over validators that refuse connections ends at once.
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }
}
