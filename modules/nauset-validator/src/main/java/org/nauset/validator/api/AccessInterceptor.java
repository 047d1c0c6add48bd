package org.nauset.validator.api;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.api.EpochMetadata;
import org.nauset.protocol.api.VersionMetadata;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.validator.api.fairness.Account;

/** Authenticates every call, checks the caller's role and revocation, and allocates its share of the calls. */
final class AccessInterceptor implements ServerInterceptor {
    /** @param needsMembership true if a validator that is joining or retired refuses the call */
    private record AccessRule(
            Set<CallerRole> roles, boolean allowsRevokedGateway, boolean needsMembership, ResourceKind resource) {}

    private static final AccessRule RECEIPT_QUERY =
            new AccessRule(EnumSet.of(CallerRole.GATEWAY), true, true, ResourceKind.QUERIES);
    private static final AccessRule STATUS_QUERY =
            new AccessRule(EnumSet.allOf(CallerRole.class), false, false, ResourceKind.QUERIES);
    private static final AccessRule HISTORY_QUERY =
            new AccessRule(EnumSet.of(CallerRole.READER, CallerRole.MEMBER), false, true, ResourceKind.QUERIES);
    private static final Map<String, AccessRule> RULES_BY_METHOD = Map.ofEntries(
            Map.entry(
                    "Submit",
                    new AccessRule(
                            EnumSet.of(CallerRole.GATEWAY, CallerRole.MEMBER), false, true, ResourceKind.STREAMS)),
            Map.entry(
                    "WatchReceipts", new AccessRule(EnumSet.of(CallerRole.GATEWAY), true, true, ResourceKind.STREAMS)),
            Map.entry("GetReceipt", RECEIPT_QUERY),
            Map.entry(
                    "ProveFreshness",
                    new AccessRule(EnumSet.of(CallerRole.GATEWAY), false, true, ResourceKind.QUERIES)),
            Map.entry("GetGatewayStatus", RECEIPT_QUERY),
            Map.entry(
                    "ReadEntries",
                    new AccessRule(EnumSet.of(CallerRole.READER), false, true, ResourceKind.ENTRY_STREAMS)),
            Map.entry(
                    "ReadInbox",
                    new AccessRule(EnumSet.of(CallerRole.READER), false, true, ResourceKind.ENTRY_STREAMS)),
            Map.entry(
                    "Synchronize",
                    new AccessRule(EnumSet.of(CallerRole.READER), false, true, ResourceKind.OBSERVER_STREAMS)),
            Map.entry("GetInboxHead", new AccessRule(EnumSet.of(CallerRole.READER), false, true, ResourceKind.QUERIES)),
            Map.entry("GetDirectory", STATUS_QUERY),
            Map.entry("GetGateway", HISTORY_QUERY),
            Map.entry("ListClients", HISTORY_QUERY),
            Map.entry("FindReceipt", HISTORY_QUERY),
            Map.entry("FindEntry", new AccessRule(EnumSet.of(CallerRole.READER), false, true, ResourceKind.QUERIES)),
            Map.entry("FindTime", HISTORY_QUERY),
            Map.entry("GetStatus", STATUS_QUERY),
            Map.entry("GetForkProofs", STATUS_QUERY),
            Map.entry("GetReconfiguration", STATUS_QUERY),
            // A revoked gateway needs the current validators' keys and addresses to fetch its last receipts.
            Map.entry("GetEpochs", new AccessRule(EnumSet.allOf(CallerRole.class), true, false, ResourceKind.QUERIES)),
            Map.entry(
                    "SubmitApprovals",
                    new AccessRule(EnumSet.of(CallerRole.MEMBER), false, true, ResourceKind.QUERIES)));

    /** What the readers of a removed member need to finish its inbox, and to disclose its entries. The first three check the cause of a revocation themselves. */
    private static final Set<String> INBOX_METHODS =
            Set.of("ReadInbox", "GetInboxHead", "FindEntry", "GetDirectory", "GetEpochs");

    /** The calls that the stored blocks can answer. */
    private static final Set<String> OBSERVER_METHODS = Set.of(
            "ReadEntries",
            "ReadInbox",
            "GetInboxHead",
            "GetDirectory",
            "GetGateway",
            "ListClients",
            "FindReceipt",
            "FindEntry",
            "FindTime",
            "WatchReceipts",
            "GetReceipt",
            "GetStatus",
            "GetEpochs");

    private final CallerAuthenticator authenticator;
    private final ApiContext context;
    private final ConnectionTable connections;
    private final ApiResources resources;
    private final TrafficCounters counters;

    AccessInterceptor(
            ApiContext context,
            StalenessCheck staleness,
            ConnectionTable connections,
            ApiResources resources,
            TrafficCounters counters) {
        authenticator = new CallerAuthenticator(context, staleness, counters);
        this.resources = resources;
        this.counters = counters;
        this.context = context;
        this.connections = connections;
    }

    @Override
    public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
            ServerCall<RequestT, ResponseT> plainCall, Metadata headers, ServerCallHandler<RequestT, ResponseT> next) {
        ClientConnection connection = connections.findConnection(plainCall.getAttributes());
        ServerCall<RequestT, ResponseT> call = addEpochMetadata(
                connection == null ? plainCall : BufferBudget.chargeUnsentFailure(plainCall, resources, connection));
        CallSession session = null;
        try {
            session = authenticateCaller(connection, call, headers);
            authorizeCall(session, call.getMethodDescriptor());
        } catch (RefusalException refusal) {
            counters.recordRefusal(
                    session == null
                            ? Account.UNAUTHENTICATED
                            : session.account().memberIndex(),
                    refusal.getError());
            call.close(ApiErrors.toStatus(refusal.getError()), ApiErrors.toTrailers(refusal.getError()));
            return new ServerCall.Listener<>() {};
        }
        recordVersion(session.account(), headers);
        return Contexts.interceptCall(
                Context.current().withValue(CallSession.CONTEXT_KEY, session), call, headers, next);
    }

    private void recordVersion(Account client, Metadata headers) {
        OutdatedClients outdatedClients = counters.getOutdatedClients();
        if (VersionMetadata.isOutdated(headers)) {
            outdatedClients.recordOutdatedCall(client);
            CallSession.runAtEndOfCall(() -> outdatedClients.recordEndOfOutdatedCall(client));
        } else {
            outdatedClients.recordCurrentCall(client);
        }
    }

    private <RequestT, ResponseT> ServerCall<RequestT, ResponseT> addEpochMetadata(
            ServerCall<RequestT, ResponseT> call) {
        return new SimpleForwardingServerCall<>(call) {
            @Override
            public void sendHeaders(Metadata headers) {
                EpochMetadata.writeEpoch(headers, context.getNewestEpoch());
                super.sendHeaders(headers);
            }

            @Override
            public void close(Status status, Metadata trailers) {
                EpochMetadata.writeEpoch(trailers, context.getNewestEpoch());
                super.close(status, trailers);
            }
        };
    }

    private CallSession authenticateCaller(
            @Nullable ClientConnection connection, ServerCall<?, ?> call, Metadata headers) throws RefusalException {
        if (connection == null) {
            throw new RefusalException(ErrorCode.UNAVAILABLE, "the connection has closed");
        }
        connection.recordCall(BufferBudget.chargesResponses(call.getMethodDescriptor()));
        RefusalException.throwIfPresent(connection.findBadSignatureError());
        boolean isEpochQuery = call.getMethodDescriptor()
                .getFullMethodName()
                .equals(NausetGrpc.getGetEpochsMethod().getFullMethodName());
        return authenticator.authenticateCaller(connection, headers, isEpochQuery);
    }

    private void authorizeCall(CallSession session, MethodDescriptor<?, ?> method) throws RefusalException {
        AccessRule rule = Objects.requireNonNull(RULES_BY_METHOD.get(method.getBareMethodName()));
        if (context.isObserver() && !OBSERVER_METHODS.contains(method.getBareMethodName())) {
            throw new RefusalException(
                    ErrorCode.FORBIDDEN,
                    "method=" + method.getFullMethodName() + " needs a validator, and this is an observer");
        }
        CallerRole role = session.caller().role();
        if (!rule.roles().contains(role)) {
            throw new RefusalException(
                    ErrorCode.FORBIDDEN,
                    "role=" + role + " for method=" + method.getFullMethodName() + "; expected " + rule.roles());
        }
        boolean allowsRevoked = (role == CallerRole.GATEWAY && rule.allowsRevokedGateway())
                || (INBOX_METHODS.contains(method.getBareMethodName()) && context.isReaderOfRemovedMember(session));
        if (role != CallerRole.MEMBER && !allowsRevoked && context.isRevoked(session)) {
            throw new RefusalException(session.createRevokedError());
        }
        if (rule.needsMembership()) {
            authenticator.checkMembership();
        }
        CallSession.runAtEndOfCall(
                resources.allocateSlot(rule.resource(), session.account(), session.connection())::release);
    }
}
