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

/** Detects that validators refuse a key or a call, from the last error of each. One validator's error may be a lie; f + 1 equal codes include an honest one. */
public final class ErrorTally {
    /** Older errors belong to another incident. */
    private static final long MIN_ERROR_LIFETIME_MILLIS = 300_000;
    /** Enough to ask all validators in turn twice, if each of f liars takes 14 s. */
    private static final long ERROR_LIFETIME_MILLIS_PER_VALIDATOR = 10_000;

    private record Failure(ClientException error, long timeMillis, int epoch) {}

    private final Supplier<Committee> committee;
    private final LongSupplier clockMillis;
    private final Map<Integer, Failure> failures = new LinkedHashMap<>();
    private final Map<Integer, ClientException> errors = Maps.transformValues(failures, Failure::error);

    private boolean hasAuthenticated;

    public ErrorTally(Supplier<Committee> committee) {
        this(committee, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    public ErrorTally(Supplier<Committee> committee, LongSupplier clockMillis) {
        this.committee = committee;
        this.clockMillis = clockMillis;
    }

    public void addError(int validatorIndex, ClientException error) {
        long nowMillis = clockMillis.getAsLong();
        long lifetimeMillis = Math.max(
                MIN_ERROR_LIFETIME_MILLIS,
                ERROR_LIFETIME_MILLIS_PER_VALIDATOR * committee.get().getValidatorCount());
        failures.values().removeIf(failure -> nowMillis - failure.timeMillis() > lifetimeMillis);
        failures.put(
                validatorIndex, new Failure(error, nowMillis, committee.get().epoch()));
    }

    /** The validator has served a request. */
    public void removeError(int validatorIndex) {
        failures.remove(validatorIndex);
    }

    /** The validator has accepted the key, as one with a new disk does once it has caught up. */
    public void recordAuthentication(int validatorIndex) {
        hasAuthenticated = true;
        ClientException error = errors.get(validatorIndex);
        if (error != null && error.getCode() == ErrorCode.NOT_ENROLLED) {
            failures.remove(validatorIndex);
        }
    }

    public void clear() {
        failures.clear();
    }

    /**
     * Returns an error that makes further attempts pointless, or null. A validator that lags honestly reports NOT_ENROLLED,
     * so that needs a quorum, which includes an honest signer of every enrolment's block.
     */
    public @Nullable ClientException findConclusiveError() {
        Committee current = committee.get();
        return streamErrors()
                .filter(error -> switch (error.getCode()) {
                    case NOT_ENROLLED -> countErrors(error.getCode()) >= current.getQuorumSize();
                    case BAD_SIGNATURE -> countErrors(error.getCode()) > current.getFaultBound() && isGenesisInDoubt();
                    default -> !error.isRetryable() && countErrors(error.getCode()) > current.getFaultBound();
                })
                .findFirst()
                .orElse(null);
    }

    /**
     * Validators may have replaced their keys in an epoch that only the last one to answer reveals. Once one has accepted this
     * client, the genesis file is right, and a rejected certificate is a new host's or a proxy's, which may pass.
     */
    private boolean isGenesisInDoubt() {
        Committee current = committee.get();
        return !hasAuthenticated
                && current.listRecipients().stream()
                        .map(member -> failures.get(member.memberIndex()))
                        .allMatch(failure -> failure != null && failure.epoch() == current.epoch());
    }

    private long countErrors(ErrorCode code) {
        return streamErrors().filter(error -> error.getCode() == code).count();
    }

    /** The fault bound does not cover former members. */
    private Stream<ClientException> streamErrors() {
        Committee current = committee.get();
        return Maps.filterKeys(errors, index -> current.findMember(index) != null).values().stream();
    }

    /** The conclusive error if there is one, and otherwise UNAVAILABLE with message and the first validator's failure. */
    public ClientException createFailure(String message) {
        ClientException conclusive = findConclusiveError();
        if (conclusive != null) {
            return conclusive;
        }
        String detail = errors.values().stream()
                .filter(error -> error.getCode() != ErrorCode.PRUNED)
                .findFirst()
                .map(error -> " (" + error.getMessage() + ")")
                .orElse("");
        return new ClientException(ErrorCode.UNAVAILABLE, message + detail);
    }
}
