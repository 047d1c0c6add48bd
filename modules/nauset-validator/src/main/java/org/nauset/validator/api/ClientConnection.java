package org.nauset.validator.api;

import io.netty.channel.Channel;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.AuthenticationToken;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ApiError;

/** The authentication state of one TCP connection. Only its event loop calls it. */
final class ClientConnection {
    /** Time for the error that names the cause to reach the client. */
    private static final int CLOSE_DELAY_SECONDS = 1;

    private final Channel channel;
    private final KeyedCounter<Caller> connectionCounts;
    private final Runnable authenticationCallback;
    private final Map<Caller, Bytes> verifiedSignatures = new HashMap<>();
    private final AtomicBoolean isClosing = new AtomicBoolean();
    private int badSignatureCount;

    ClientConnection(Channel channel, KeyedCounter<Caller> connectionCounts, Runnable authenticationCallback) {
        this.channel = channel;
        this.connectionCounts = connectionCounts;
        this.authenticationCallback = authenticationCallback;
    }

    Executor getEventLoop() {
        return channel.eventLoop();
    }

    boolean hasVerifiedToken(AuthenticationToken token) {
        Bytes signature = verifiedSignatures.get(token.caller());
        return signature != null
                && MessageDigest.isEqual(
                        signature.toByteArray(), token.signature().toByteArray());
    }

    /** Returns the limit that one more caller would exceed, or null once the token is remembered. */
    @Nullable
    ApiError addVerifiedToken(AuthenticationToken token) {
        if (!verifiedSignatures.containsKey(token.caller())) {
            if (verifiedSignatures.size() == ApiLimits.MAX_CALLERS_PER_CONNECTION) {
                return ApiLimits.createLimitError("callersPerConnection", ApiLimits.MAX_CALLERS_PER_CONNECTION);
            }
            if (!connectionCounts.tryIncrement(token.caller())) {
                return ApiLimits.createLimitError("connectionsPerCaller", connectionCounts.getLimit());
            }
            var _ = channel.closeFuture().addListener(future -> connectionCounts.decrement(token.caller()));
        }
        verifiedSignatures.put(token.caller(), token.signature());
        authenticationCallback.run();
        return null;
    }

    void recordBadSignature() {
        if (++badSignatureCount == ApiLimits.MAX_BAD_SIGNATURES_PER_CONNECTION) {
            var _ = channel.eventLoop().schedule(() -> closeChannel(channel), CLOSE_DELAY_SECONDS, TimeUnit.SECONDS);
        }
    }

    /** Returns an error once the connection has used up its bad signatures; no signature is checked after that. */
    @Nullable
    ApiError findBadSignatureError() {
        return badSignatureCount < ApiLimits.MAX_BAD_SIGNATURES_PER_CONNECTION
                ? null
                : ServiceStatus.createUnavailableError("this connection closes after badSignatureCount="
                        + badSignatureCount + " invalid signatures or tokens of keys that are not enrolled");
    }

    /** Thread-safe. Returns false if it has been called before. */
    boolean tryClose() {
        if (isClosing.getAndSet(true)) {
            return false;
        }
        closeChannel(channel);
        return true;
    }

    /** Thread-safe. Closes below the pipeline, whose graceful shutdown would wait for the client. */
    static void closeChannel(Channel channel) {
        channel.eventLoop().execute(() -> channel.unsafe().close(channel.newPromise()));
    }
}
