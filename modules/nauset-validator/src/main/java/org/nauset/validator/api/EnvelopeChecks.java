package org.nauset.validator.api;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.validator.api.ClientDirectory.ClientState;

/** The answers of Submit that follow from the epoch's rules and the ledger's state. The simulator gives them too. */
public record EnvelopeChecks(ClientDirectory clients, Committee committee) {
    static final ApiError BAD_SIGNATURE_ERROR =
            ApiErrors.createError(ErrorCode.BAD_SIGNATURE, "the envelope's signature or key is invalid");

    static ApiError createMalformedError(MalformedException exception) {
        return ApiErrors.createError(ErrorCode.MALFORMED, "the envelope is malformed: " + exception.getMessage());
    }

    /** Returns null if a unit of the epoch may hold the envelope. */
    public @Nullable ApiError findEncodingError(Envelope envelope) {
        if (envelope.getFormat().compareTo(committee.getWireFormat()) > 0) {
            // The client may have verified an activation that this validator has yet to reach.
            return ServiceStatus.createUnavailableError("envelopeFormat=" + envelope.getFormat()
                    + " is not active at this validator, which is in protocolVersion=" + committee.protocolVersion());
        }
        try {
            envelope.checkLimits(committee.parameters(), committee.protocolVersion());
            return null;
        } catch (MalformedException exception) {
            return createMalformedError(exception);
        }
    }

    /** Returns null if the state of the envelope's gateway, which must be registered, gives no reason to refuse it. */
    public @Nullable ApiError findGatewayError(Envelope envelope) {
        if (envelope.getKind().isSignedByMember()) {
            return null;
        }
        ClientState gateway = clients.getClient(envelope.getClientId());
        long sequenceSpan = envelope.getEndSequence() - gateway.lowestOpenSequence();
        if (envelope.isSupersededBy(gateway.sessionId())) {
            // Another session may have used or freed its sequence numbers, so it must not count as final.
            return createSkipError(
                    envelope, gateway.isRevoked() ? EnvelopeOutcome.REVOKED : EnvelopeOutcome.WRONG_SESSION);
        } else if (sequenceSpan <= 0 && envelope.getKind().usesGatewaySequence()) {
            return null;
        } else if (gateway.isRevoked()) {
            return createSkipError(envelope, EnvelopeOutcome.REVOKED);
        }
        return sequenceSpan > committee.parameters().sequenceWindow()
                ? createSkipError(envelope, EnvelopeOutcome.BEYOND_WINDOW)
                : null;
    }

    /** True if the envelope is accepted without being queued, unless {@link #findGatewayError} refuses it. */
    public boolean isAlreadyFinal(Envelope envelope) {
        return envelope.getKind().usesGatewaySequence()
                && envelope.getEndSequence()
                        <= clients.getClient(envelope.getClientId()).lowestOpenSequence();
    }

    public ApiError createSkipError(Envelope envelope, EnvelopeOutcome outcome) {
        String subject = "clientId=" + envelope.getClientId();
        return switch (outcome) {
            case OUT_OF_ORDER ->
                envelope.getKind() == EntryKind.ENCRYPTION_KEY
                        ? ApiErrors.createError(
                                ErrorCode.OUT_OF_ORDER,
                                "sequence=" + envelope.getFirstSequence()
                                        + " exceeds the number of the member's published keys")
                        : createGapError(ErrorCode.OUT_OF_ORDER, envelope);
            case BEYOND_WINDOW -> createGapError(ErrorCode.BEYOND_WINDOW, envelope);
            case NOT_ORDERED ->
                ApiErrors.createError(
                        ErrorCode.UNAVAILABLE, "the units of this validator arrive too late to be ordered");
            case NOT_ENROLLED -> ApiErrors.createError(ErrorCode.NOT_ENROLLED, subject + " is not enrolled");
            case REVOKED -> ApiErrors.createError(ErrorCode.REVOKED, subject + " is revoked");
            case BAD_SIGNATURE -> BAD_SIGNATURE_ERROR;
            case REGISTRY_FULL ->
                ApiErrors.createError(
                        ErrorCode.REGISTRY_FULL,
                        "memberIndex=" + envelope.decodeSigningMember()
                                + (envelope.getKind() == EntryKind.ENCRYPTION_KEY
                                        ? " has published as many keys as one epoch allows; any reconfiguration, also one that changes nothing, permits further ones"
                                        : " has registered as many IDs as the genesis allows"));
            case WRONG_SESSION -> createSessionError(envelope);
            case MALFORMED ->
                ApiErrors.createError(
                        ErrorCode.MALFORMED,
                        "the cluster has activated a protocol version that skips envelopeFormat="
                                + envelope.getFormat());
            case FINAL, UNKNOWN -> throw new IllegalStateException("outcome=" + outcome + " is not a skip");
        };
    }

    private ApiError createSessionError(Envelope envelope) {
        SessionId currentId = clients.getClient(envelope.getClientId()).sessionId();
        return ApiError.newBuilder()
                .setCode(ErrorCode.WRONG_SESSION)
                .setMessage("the envelope has " + envelope.getSessionId() + "; expected " + currentId)
                .setSessionNumber(currentId.number())
                .setSessionNonce(currentId.nonce())
                .build();
    }

    private ApiError createGapError(ErrorCode code, Envelope envelope) {
        long lowestOpenSequence = clients.getClient(envelope.getClientId()).lowestOpenSequence();
        String cause = code == ErrorCode.OUT_OF_ORDER
                ? "was ordered before a lower sequence number"
                : "exceeds sequenceWindow=" + committee.parameters().sequenceWindow()
                        + " or the limit on sequence gaps";
        return ApiError.newBuilder()
                .setCode(code)
                .setMessage("envelope at firstSequence=" + envelope.getFirstSequence() + " " + cause
                        + "; submit or cancel lowestOpenSequence=" + lowestOpenSequence + " first")
                .setLowestOpenSequence(lowestOpenSequence)
                .build();
    }
}
