package org.nauset.validator.api;

import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.AuthenticationToken;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.api.TokenAudience;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.GenesisMember;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.validator.api.fairness.Account;

/** Authenticates every call, checks the caller's role and revocation, and allocates its share of the calls. */
final class AccessInterceptor implements ServerInterceptor {
    private record AccessRule(Set<CallerRole> roles, boolean allowsRevoked, ResourceKind resource) {}

    private static final Set<CallerRole> GATEWAY_ONLY = EnumSet.of(CallerRole.GATEWAY);
    private static final Set<CallerRole> ANY_ROLE = EnumSet.allOf(CallerRole.class);
    private static final Map<String, AccessRule> RULES_BY_METHOD = Map.of(
            NausetGrpc.getSubmitMethod().getFullMethodName(),
            new AccessRule(EnumSet.of(CallerRole.GATEWAY, CallerRole.MEMBER), false, ResourceKind.STREAMS),
            NausetGrpc.getWatchReceiptsMethod().getFullMethodName(),
            new AccessRule(GATEWAY_ONLY, true, ResourceKind.STREAMS),
            NausetGrpc.getGetReceiptMethod().getFullMethodName(),
            new AccessRule(GATEWAY_ONLY, true, ResourceKind.QUERIES),
            NausetGrpc.getGetGatewayStatusMethod().getFullMethodName(),
            new AccessRule(GATEWAY_ONLY, true, ResourceKind.QUERIES),
            NausetGrpc.getReadEntriesMethod().getFullMethodName(),
            new AccessRule(EnumSet.of(CallerRole.READER), false, ResourceKind.ENTRY_STREAMS),
            NausetGrpc.getGetGatewayMethod().getFullMethodName(),
            new AccessRule(EnumSet.of(CallerRole.READER, CallerRole.MEMBER), false, ResourceKind.QUERIES),
            NausetGrpc.getGetStatusMethod().getFullMethodName(),
            new AccessRule(ANY_ROLE, false, ResourceKind.QUERIES),
            NausetGrpc.getGetForkProofsMethod().getFullMethodName(),
            new AccessRule(ANY_ROLE, false, ResourceKind.QUERIES));

    private final ApiContext context;
    private final ConnectionTable connections;
    private final ApiResources resources;
    private final TrafficCounters counters;

    AccessInterceptor(
            ApiContext context, ConnectionTable connections, ApiResources resources, TrafficCounters counters) {
        this.resources = resources;
        this.counters = counters;
        this.context = context;
        this.connections = connections;
    }

    @Override
    public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
            ServerCall<RequestT, ResponseT> call, Metadata headers, ServerCallHandler<RequestT, ResponseT> next) {
        CallSession session = null;
        try {
            session = authenticateCaller(call.getAttributes(), headers);
            authorizeCall(session, call.getMethodDescriptor().getFullMethodName());
        } catch (RefusalException refusal) {
            counters.recordRefusal(
                    session == null
                            ? Account.UNAUTHENTICATED
                            : session.account().memberIndex(),
                    refusal.getError());
            call.close(ApiErrors.toStatus(refusal.getError()), ApiErrors.toTrailers(refusal.getError()));
            return new ServerCall.Listener<>() {};
        }
        return Contexts.interceptCall(
                Context.current().withValue(CallSession.CONTEXT_KEY, session), call, headers, next);
    }

    private CallSession authenticateCaller(Attributes callAttributes, Metadata headers) throws RefusalException {
        ClientConnection connection = connections.findConnection(callAttributes);
        if (connection == null) {
            throw new RefusalException(ErrorCode.UNAVAILABLE, "the connection has closed");
        }
        connection.recordCall();
        RefusalException.throwIfPresent(connection.findBadSignatureError());
        AuthenticationToken token = decodeToken(headers);
        Caller caller = token.caller();
        Digest clientId = caller.role() == CallerRole.MEMBER
                ? Digest.ZERO
                : caller.toIdentity().computeId();
        Account account = new Account(caller.memberIndex(), clientId);
        if (!connection.hasVerifiedToken(token)) {
            // The signature comes first, so that only the key's holder learns whether it is enrolled.
            VerifyingKey key = Ed25519Keys.decodeVerifyingKey(caller.publicKey().toByteArray());
            if (!token.verifySignature(
                    context.signingContext(), new TokenAudience(context.validatorIndex(), Bytes.EMPTY), key)) {
                connection.recordBadSignature();
                throw new RefusalException(
                        ErrorCode.BAD_SIGNATURE,
                        "the token's signature is invalid for validatorIndex=" + context.validatorIndex()
                                + " of clusterId=" + context.signingContext().clusterId());
            }
            checkEnrolment(caller, clientId, connection);
            connection.addVerifiedToken(token, account);
        }
        return new CallSession(caller, account, connection, counters);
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

    private void checkEnrolment(Caller caller, Digest clientId, ClientConnection connection) throws RefusalException {
        List<GenesisMember> members = context.genesis().members();
        boolean isEnrolled = caller.role() == CallerRole.MEMBER
                ? caller.memberIndex() < members.size()
                        && members.get(caller.memberIndex()).memberPublicKey().equals(caller.publicKey())
                : context.clients().findClient(clientId) != null;
        if (!isEnrolled) {
            // Anyone can sign with a key of their own, so such checks are limited like failed ones.
            connection.recordBadSignature();
            throw new RefusalException(ApiErrors.createError(
                    ErrorCode.NOT_ENROLLED,
                    "this validator knows no key with role=" + caller.role() + ", memberIndex=" + caller.memberIndex()
                            + " and publicKey=" + caller.publicKey().toHex() + "; its member must enrol it first",
                    1_000));
        }
    }

    private void authorizeCall(CallSession session, String methodName) throws RefusalException {
        AccessRule rule = Objects.requireNonNull(RULES_BY_METHOD.get(methodName), methodName);
        CallerRole role = session.caller().role();
        if (!rule.roles().contains(role)) {
            throw new RefusalException(
                    ErrorCode.FORBIDDEN, "role=" + role + " for method=" + methodName + "; expected " + rule.roles());
        }
        if (role != CallerRole.MEMBER
                && !rule.allowsRevoked()
                && context.clients().getClient(session.getClientId()).isRevoked()) {
            throw new RefusalException(session.createRevokedError());
        }
        CallSession.runAtEndOfCall(
                resources.allocateSlot(rule.resource(), session.account(), session.connection())::release);
    }
}
