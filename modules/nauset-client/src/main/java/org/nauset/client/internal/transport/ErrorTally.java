package org.nauset.client.internal.transport;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.grpc.ErrorCode;

/** The last error of each validator. One validator's error may be a lie; f + 1 equal codes include an honest one. */
public final class ErrorTally {
    private final Genesis genesis;
    private final Map<Integer, ClientException> errors = new LinkedHashMap<>();

    public ErrorTally(Genesis genesis) {
        this.genesis = genesis;
    }

    public void addError(int validatorIndex, ClientException error) {
        errors.put(validatorIndex, error);
    }

    /** Whether an honest validator is among those whose last error has this code. */
    public boolean isConfirmed(ErrorCode code) {
        return countErrors(code) > genesis.getFaultBound();
    }

    public void clear() {
        errors.clear();
    }

    /**
     * Returns an error that makes further attempts pointless, or null. A validator that lags or retains little honestly
     * reports NOT_ENROLLED or PRUNED, so those count only after every validator has failed. A quorum
     * includes an honest signer of every enrolment's block, so it suffices for NOT_ENROLLED.
     */
    public @Nullable ClientException findConclusiveError() {
        boolean hasTriedAll = errors.size() == genesis.getValidatorCount();
        boolean isUnknownToQuorum = countErrors(ErrorCode.NOT_ENROLLED) >= genesis.getQuorumSize();
        for (ClientException error : errors.values()) {
            ErrorCode code = error.getCode();
            boolean isCandidate = !error.isRetryable()
                    || (isUnknownToQuorum && code == ErrorCode.NOT_ENROLLED)
                    || (hasTriedAll && (code == ErrorCode.NOT_ENROLLED || code == ErrorCode.PRUNED));
            if (isCandidate && isConfirmed(code)) {
                return error;
            }
        }
        return null;
    }

    private long countErrors(ErrorCode code) {
        return errors.values().stream().filter(error -> error.getCode() == code).count();
    }

    /** The conclusive error if there is one, and otherwise UNAVAILABLE with message and the first validator's error. */
    public ClientException createFailure(String message) {
        ClientException conclusive = findConclusiveError();
        if (conclusive != null) {
            return conclusive;
        }
        String detail = errors.values().stream()
                .findFirst()
                .map(error -> " (" + error.getMessage() + ")")
                .orElse("");
        return new ClientException(ErrorCode.UNAVAILABLE, message + detail);
    }
}
