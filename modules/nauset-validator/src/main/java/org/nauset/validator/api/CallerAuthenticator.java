package org.nauset.validator.api;

import io.grpc.Metadata;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.AuthenticationToken;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.api.EpochMetadata;
import org.nauset.protocol.api.TokenAudience;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.validator.api.fairness.Account;

/** Checks a call's token, and that its key is enrolled. */
final class CallerAuthenticator {
    private final ApiContext context;
    private final StalenessCheck staleness;
    private final TrafficCounters counters;

    CallerAuthenticator(ApiContext context, StalenessCheck staleness, TrafficCounters counters) {
        this.staleness = staleness;
        this.counters = counters;
        this.context = context;
    }

    /** @param allowsReplacedKey true if a token for one of this validator's earlier keys suffices */
    CallSession authenticateCaller(ClientConnection connection, Metadata headers, boolean allowsReplacedKey)
            throws RefusalException {
        AuthenticationToken token = decodeToken(headers);
        Caller caller = token.caller();
        Digest clientId = caller.role() == CallerRole.MEMBER
                ? Digest.ZERO
                : caller.toIdentity().computeId();
        CallSession session =
                new CallSession(caller, new Account(caller.memberIndex(), clientId), connection, counters);
        if (connection.hasVerifiedToken(token)) {
            // A member key can be replaced or removed.
            checkEnrolment(session);
            return session;
        }
        // The signature comes first, so that only the key's holder learns whether it is enrolled.
        TokenAudience audience = verifySignature(token, EpochMetadata.readEpoch(headers), connection);
        checkEnrolment(session);
        if (audience.validatorIndex() == Member.OBSERVER_INDEX
                || audience.equals(findAudience(context.getNewestEpoch()))) {
            connection.addVerifiedToken(token, session.account());
        } else if (caller.role() == CallerRole.READER
                && context.isRevoked(session)
                && !context.isReaderOfRemovedMember(session)) {
            // It gets no proofs, so it could never make a current token.
            throw new RefusalException(session.createRevokedError());
        } else if (!allowsReplacedKey) {
            throw new RefusalException(ServiceStatus.createUnavailableError(
                    "the token is for a validator key that has been replaced; the client needs the proof of epoch="
                            + context.getNewestEpoch()));
        }
        return session;
    }

    /** Refuses the call if this validator is joining or retired. */
    void checkMembership() throws RefusalException {
        ServiceStatus status = context.getStatus();
        EpochStatus.Role role = status.epoch().role();
        if (role == EpochStatus.Role.JOINING || role == EpochStatus.Role.RETIRED) {
            RefusalException.throwIfPresent(status.findRoleError());
        }
    }

    private TokenAudience verifySignature(AuthenticationToken token, int callerEpoch, ClientConnection connection)
            throws RefusalException {
        TokenAudience audience = findAudience(callerEpoch);
        VerifyingKey key =
                Ed25519Keys.decodeVerifyingKey(token.caller().publicKey().toByteArray());
        if (audience != null && token.verifySignature(context.signingContext(), audience, key)) {
            return audience;
        }
        if (context.observerPublicKey() != null) {
            TokenAudience observer = new TokenAudience(Member.OBSERVER_INDEX, context.observerPublicKey());
            if (token.verifySignature(context.signingContext(), observer, key)) {
                return observer;
            }
        }
        connection.recordBadSignature();
        throw callerEpoch > context.getNewestEpoch()
                ? new RefusalException(
                        ServiceStatus.createUnavailableError("this validator has not reached epoch=" + callerEpoch))
                : new RefusalException(
                        ErrorCode.BAD_SIGNATURE,
                        "the token's signature is invalid for validatorIndex=" + context.validatorIndex()
                                + " of clusterId=" + context.signingContext().clusterId());
    }

    /** Returns null if this validator was no member up to epoch. */
    private @Nullable TokenAudience findAudience(int epoch) {

        Member member = context.epochs().getEpochChain().findMember(context.validatorIndex(), epoch);
        return member == null
                ? null
                : TokenAudience.create(context.genesis(), member.memberIndex(), member.validatorPublicKey());
    }

    private static AuthenticationToken decodeToken(Metadata headers) throws RefusalException {
        byte[] encoded = headers.get(AuthenticationToken.METADATA_KEY);
        if (encoded == null) {
            throw new RefusalException(
                    ErrorCode.BAD_SIGNATURE, "metadata " + AuthenticationToken.METADATA_KEY.name() + " is missing");
        }
        try {
            return AuthenticationToken.decode(encoded);
        } catch (MalformedException exception) {
            throw new RefusalException(ErrorCode.BAD_SIGNATURE, "the token is malformed: " + exception.getMessage());
        }
    }

    private void checkEnrolment(CallSession session) throws RefusalException {
        Caller caller = session.caller();
        boolean isMember = caller.role() == CallerRole.MEMBER;
        if (isMember ? isMemberKey(caller) : context.clients().findClient(session.getClientId()) != null) {
            return;
        }
        // Anyone can sign with a key of their own, so such checks are limited like failed ones.
        session.connection().recordBadSignature();
        // A validator outside the committee misses enrolments.
        checkMembership();
        String description = "this validator knows no key with role=" + caller.role() + ", memberIndex="
                + caller.memberIndex() + " and publicKey=" + caller.publicKey().toHex();
        if (staleness.findError() != null) {
            throw new RefusalException(ServiceStatus.createUnavailableError(
                    description + ", but it is not up to date, and may lack the enrolment"));
        }
        throw new RefusalException(ApiErrors.createError(
                ErrorCode.NOT_ENROLLED,
                description
                        + (isMember
                                ? " in epoch=" + context.getCommittee().epoch()
                                : "; its member must enrol it first"),
                1_000));
    }

    private boolean isMemberKey(Caller caller) {
        Member member = context.getCommittee().findMember(caller.memberIndex());
        return member != null && member.memberPublicKey().equals(caller.publicKey());
    }
}
