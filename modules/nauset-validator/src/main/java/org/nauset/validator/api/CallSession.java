package org.nauset.validator.api;

import io.grpc.Context;
import java.util.Objects;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.validator.api.fairness.Account;

/** The authenticated caller of one call. */
record CallSession(Caller caller, Account account, ClientConnection connection, TrafficCounters counters) {
    static final Context.Key<CallSession> CONTEXT_KEY = Context.key("nauset-session");

    /** The session of the call that gRPC is starting on this thread. */
    static CallSession getCurrent() {
        return Objects.requireNonNull(CONTEXT_KEY.get(), "the call did not pass AccessInterceptor");
    }

    /** Runs action once when the call that gRPC is starting on this thread ends, however it ends. */
    static void runAtEndOfCall(Runnable action) {
        Context.current().addListener(ended -> action.run(), Runnable::run);
    }

    /** The gateway or reader ID; zero for a member. */
    Digest getClientId() {
        return account.keyId();
    }

    void recordRefusal(ApiError error) {
        counters.recordRefusal(account.memberIndex(), error);
    }

    /** See {@link ReadLog}. */
    void recordRead(String cursorName, long first, long end) {
        counters.getReadLog()
                .recordRead(new ReadLog.Reader(account.memberIndex(), getClientId(), cursorName), first, end);
    }

    ApiError createRevokedError() {
        return ApiErrors.createError(ErrorCode.REVOKED, "clientId=" + getClientId() + " is revoked");
    }
}
