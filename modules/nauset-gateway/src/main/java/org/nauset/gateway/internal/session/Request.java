package org.nauset.gateway.internal.session;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.concurrent.GuardedFuture;
import org.nauset.gateway.DurableSubmission;
import org.nauset.gateway.internal.port.RequestDigest;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * One call that waits for the state machine. Only a submission has a payload and a deadline.
 *
 * @param requestDigest for another kind, only its key digest counts
 */
public record Request(
        Kind kind,
        String key,
        RequestDigest requestDigest,
        Bytes payload,
        @Nullable Instant deadline,
        CompletableFuture<DurableSubmission> reply) {
    public enum Kind {
        SUBMIT,
        FIND,
        CANCEL
    }

    public static Request create(
            Kind kind, String key, Bytes payload, @Nullable Instant deadline, RequestSecret secret) {
        return new Request(
                kind, key, secret.computeRequestDigest(key, payload), payload, deadline, new GuardedFuture<>());
    }

    /** Asks the caller to repeat the call, unless it has a reply. */
    public void refuseAsUnavailable(String message) {
        reply.completeExceptionally(new ClientException(ErrorCode.UNAVAILABLE, message));
    }

    Bytes getKeyDigest() {
        return requestDigest.getKeyDigest();
    }

    /** Whether this submits other content than that of knownDigest. */
    boolean conflictsWith(RequestDigest knownDigest) {
        return kind == Kind.SUBMIT && !requestDigest.equals(knownDigest);
    }
}
