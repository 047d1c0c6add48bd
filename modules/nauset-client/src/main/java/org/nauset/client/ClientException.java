package org.nauset.client;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;

/** A call failed or an instruction was refused. */
public final class ClientException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private static final int MAX_REMOTE_MESSAGE_LENGTH = 300;

    /** Applications conclude from these that no such entry exists, or that an inbox has ended. One observer cannot show that. */
    private static final Set<ErrorCode> CLUSTER_WIDE_CODES =
            Set.of(ErrorCode.NOT_FOUND, ErrorCode.PRUNED, ErrorCode.REVOKED);

    private final ApiError error;
    private final boolean isPrunedAtQuorum;
    private final boolean isObserverClaim;

    public ClientException(ErrorCode code, String message) {
        this(ApiErrors.createError(code, message));
    }

    /** Has no stack trace, because an overloaded gateway refuses instructions at a high rate. */
    public ClientException(ApiError error) {
        this(error, error.getCode() == ErrorCode.PRUNED, false);
    }

    private ClientException(ApiError error, boolean isPrunedAtQuorum, boolean isObserverClaim) {
        super(error.getCode() + ": " + error.getMessage(), null, true, false);
        this.error = error;
        this.isPrunedAtQuorum = isPrunedAtQuorum;
        this.isObserverClaim = isObserverClaim;
    }

    /** An UNAVAILABLE for which {@link #isPrunedAtQuorum} holds. */
    public static ClientException createPrunedAtQuorum(String message) {
        return new ClientException(ApiErrors.createError(ErrorCode.UNAVAILABLE, message), true, false);
    }

    /** Names the validator, and reduces its untrusted text to one short printable line. */
    public static ClientException createForValidator(int validatorIndex, ApiError error) {
        String message = CharMatcher.inRange(' ', '~')
                .negate()
                .replaceFrom(Ascii.truncate(error.getMessage(), MAX_REMOTE_MESSAGE_LENGTH, "..."), '?');
        boolean isObserver = validatorIndex == Member.OBSERVER_INDEX;
        if (isObserver && CLUSTER_WIDE_CODES.contains(error.getCode())) {
            return new ClientException(
                    ApiErrors.createError(
                            ErrorCode.UNAVAILABLE,
                            "the observer answers %s, which only the validators can confirm: %s"
                                    .formatted(error.getCode(), message)),
                    false,
                    true);
        }
        return new ClientException(error.toBuilder()
                .setMessage((isObserver ? "observer" : "validatorIndex=" + validatorIndex) + ": " + message)
                .build());
    }

    /** The error for a reply that fails verification; another validator can serve the request. */
    public static ClientException createForInvalidReply(int validatorIndex, MalformedException cause) {
        return createForValidator(
                validatorIndex, ApiErrors.createError(ErrorCode.UNAVAILABLE, "invalid reply: " + cause.getMessage()));
    }

    /** Waits for a call, and throws its failure unwrapped. */
    public static <T> T joinCall(CompletableFuture<T> call) {
        try {
            return call.join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof ClientException cause ? cause : exception;
        }
    }

    public ErrorCode getCode() {
        return error.getCode();
    }

    /** The code with its details, such as the retry delay and the first retained position. */
    public ApiError getError() {
        return error;
    }

    /**
     * True for PRUNED, and for an UNAVAILABLE whose cause is that a quorum has deleted the data while the other validators have
     * not answered. One of those may still hold it, but f faulty validators can prolong that state for ever. A caller that can
     * safely do without the data therefore tests this instead of the code.
     */
    public boolean isPrunedAtQuorum() {
        return isPrunedAtQuorum;
    }

    /** True for an UNAVAILABLE whose cause is that the configured observer has answered NOT_FOUND, PRUNED or REVOKED. */
    public boolean isObserverClaim() {
        return isObserverClaim;
    }

    /** Returns the same error, with prefix before its message. */
    public ClientException withMessagePrefix(String prefix) {
        return new ClientException(
                error.toBuilder().setMessage(prefix + error.getMessage()).build(), isPrunedAtQuorum, isObserverClaim);
    }

    public boolean isRetryable() {
        return ApiErrors.isRetryable(getCode());
    }
}
