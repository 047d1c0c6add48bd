package org.nauset.client.internal.transport;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;

/** The last error of each validator. One validator's error may be a lie; f + 1 equal codes include an honest one. */
public final class ErrorTally {
    /** Enough to ask 150 validators in turn. Older errors belong to another incident. */
    private static final long ERROR_LIFETIME_MILLIS = 300_000;

    /** After a quorum has failed, the time for one more validator to answer. The remaining ones may all be faulty. */
    private static final long ANSWER_TIMEOUT_MILLIS = 10_000;

    private record Failure(ClientException error, long timeMillis) {}

    private final Supplier<Committee> committee;
    private final LongSupplier clockMillis;
    private final Map<Integer, Failure> failures = new LinkedHashMap<>();
    private final Map<Integer, ClientException> errors = Maps.transformValues(failures, Failure::error);
    /** When the set of failed validators last grew. */
    private long growthMillis;

    public ErrorTally(Supplier<Committee> committee) {
        this(committee, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    public ErrorTally(Supplier<Committee> committee, LongSupplier clockMillis) {
        this.committee = committee;
        this.clockMillis = clockMillis;
    }

    public void addError(int validatorIndex, ClientException error) {
        long nowMillis = clockMillis.getAsLong();
        failures.values().removeIf(failure -> nowMillis - failure.timeMillis() > ERROR_LIFETIME_MILLIS);
        if (failures.put(validatorIndex, new Failure(error, nowMillis)) == null) {
            growthMillis = nowMillis;
        }
    }

    /** The validator has accepted the key, as one with a new disk does once it has caught up. */
    public void recordAuthentication(int validatorIndex) {
        ClientException error = errors.get(validatorIndex);
        if (error != null && error.getCode() == ErrorCode.NOT_ENROLLED) {
            failures.remove(validatorIndex);
        }
    }

    /** Whether an honest validator is among those whose last error has this code. */
    public boolean isConfirmed(ErrorCode code) {
        return countErrors(code) > committee.get().getFaultBound();
    }

    public void clear() {
        failures.clear();
    }

    /**
     * Returns an error that makes further attempts pointless, or null. A validator that lags or retains little honestly
     * reports NOT_ENROLLED or PRUNED, so those count only after every validator has failed or timed out. A quorum
     * includes an honest signer of every enrolment's block, so it suffices for NOT_ENROLLED.
     */
    public @Nullable ClientException findConclusiveError() {
        Committee current = committee.get();
        long failedCount = streamErrors().count();
        boolean hasTriedAll = failedCount >= current.listRecipients().size()
                || (failedCount >= current.getQuorumSize()
                        && clockMillis.getAsLong() - growthMillis >= ANSWER_TIMEOUT_MILLIS);
        boolean isUnknownToQuorum = countErrors(ErrorCode.NOT_ENROLLED) >= current.getQuorumSize();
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
        return streamErrors().filter(error -> error.getCode() == code).count();
    }

    /** The fault bound does not cover former members. */
    private Stream<ClientException> streamErrors() {
        Committee current = committee.get();
        return Maps.filterKeys(errors, index -> current.findMember(index) != null).values().stream();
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
