package org.nauset.client.internal.transport;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;

/** The last error of each validator. One validator's error may be a lie; f + 1 equal codes include an honest one. */
public final class ErrorTally {
    /** Older errors belong to another incident. */
    private static final long MIN_ERROR_LIFETIME_MILLIS = 300_000;
    /** Enough to ask all validators in turn twice, if each of f liars takes 14 s. */
    private static final long ERROR_LIFETIME_MILLIS_PER_VALIDATOR = 10_000;
    /** A liar could otherwise begin to deliver, and fail, without an end. */
    private static final int MAX_LATE_STREAM_FAILURE_COUNT = 2;
    /** After a quorum has answered PRUNED, the time for another validator to deliver. The remaining ones may all be faulty. */
    public static final long ANSWER_TIMEOUT_MILLIS = 10_000;

    private record Failure(ClientException error, long timeMillis) {}

    private final Supplier<Committee> committee;
    private final LongSupplier clockMillis;
    private final Map<Integer, Failure> failures = new LinkedHashMap<>();
    private final Map<Integer, ClientException> errors = Maps.transformValues(failures, Failure::error);
    private final IntToLongFunction silenceMillis;
    private final PauseDetector pauseDetector;
    /** A validator's index for each of its streams that has failed since answerDeadlineMillis. */
    private final Multiset<Integer> lateStreamFailures = HashMultiset.create();

    /** While a quorum's last errors are PRUNED, ANSWER_TIMEOUT_MILLIS after that began. */
    private long answerDeadlineMillis = Long.MAX_VALUE;

    public ErrorTally(Supplier<Committee> committee) {
        this(committee, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    public ErrorTally(Supplier<Committee> committee, LongSupplier clockMillis) {
        this(committee, clockMillis, validatorIndex -> -1);
    }

    /** @param silenceMillis by validator index, how long its open stream has delivered nothing, or -1 if it has none */
    public ErrorTally(Supplier<Committee> committee, LongSupplier clockMillis, IntToLongFunction silenceMillis) {
        this.committee = committee;
        this.clockMillis = clockMillis;
        this.silenceMillis = silenceMillis;
        pauseDetector = new PauseDetector(clockMillis);
    }

    /** Restarts ANSWER_TIMEOUT_MILLIS after a pause. An owner that calls it follows {@link PauseDetector#STEP_INTERVAL_MILLIS}. */
    public void recordStep() {
        long deadlineMillis = pauseDetector.recordStep() + ANSWER_TIMEOUT_MILLIS;
        if (deadlineMillis > answerDeadlineMillis) {
            answerDeadlineMillis = deadlineMillis;
            lateStreamFailures.clear();
        }
    }

    public void addError(int validatorIndex, ClientException error) {
        long nowMillis = clockMillis.getAsLong();
        removeExpiredErrors();
        if (!hasPrunedQuorum()) {
            lateStreamFailures.clear();
            answerDeadlineMillis = nowMillis + ANSWER_TIMEOUT_MILLIS;
        }
        failures.put(validatorIndex, new Failure(error, nowMillis));
    }

    public void removeExpiredErrors() {
        long nowMillis = clockMillis.getAsLong();
        long lifetimeMillis = Math.max(
                MIN_ERROR_LIFETIME_MILLIS,
                ERROR_LIFETIME_MILLIS_PER_VALIDATOR * committee.get().getValidatorCount());
        // Otherwise slow liars could delay the result until the quorum's answers expire, again and again.
        boolean keepsPruned = hasPrunedQuorum();
        failures.values()
                .removeIf(failure -> nowMillis - failure.timeMillis() > lifetimeMillis
                        && !(keepsPruned && failure.error().getCode() == ErrorCode.PRUNED));
    }

    /** Once a quorum has answered PRUNED, a validator fails by showing that it lags, or by a stream that delivers nothing. */
    public void recordMissingData(int validatorIndex, boolean isLagging) {
        if (hasPrunedQuorum()
                && !hasPrunedAnswer(validatorIndex)
                && (isLagging || silenceMillis.applyAsLong(validatorIndex) >= ANSWER_TIMEOUT_MILLIS)) {
            addError(
                    validatorIndex,
                    new ClientException(
                            ErrorCode.UNAVAILABLE, "validatorIndex=" + validatorIndex + " delivers nothing"));
        }
    }

    /** The validator's stream has ended without the data, or with invalid data. */
    public void recordStreamFailure(int validatorIndex) {
        if (hasPrunedQuorum() && clockMillis.getAsLong() >= answerDeadlineMillis) {
            lateStreamFailures.add(validatorIndex);
        }
    }

    /** The validator has served a request. */
    public void removeError(int validatorIndex) {
        failures.remove(validatorIndex);
    }

    /** The validator has accepted the key, as one with a new disk does once it has caught up. */
    public void recordAuthentication(int validatorIndex) {
        ClientException error = errors.get(validatorIndex);
        if (error != null && error.getCode() == ErrorCode.NOT_ENROLLED) {
            failures.remove(validatorIndex);
        }
    }

    public boolean hasPrunedAnswer(int validatorIndex) {
        ClientException error = errors.get(validatorIndex);
        return error != null && error.getCode() == ErrorCode.PRUNED;
    }

    /** If true, asking the other validators again will yield the data or {@link #findPrunedError}. */
    public boolean hasPrunedQuorum() {
        return countErrors(ErrorCode.PRUNED) >= committee.get().getQuorumSize();
    }

    /** Whether an honest validator has answered PRUNED. */
    public boolean hasHonestPrunedAnswer() {
        return countErrors(ErrorCode.PRUNED) > committee.get().getFaultBound();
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
                .filter(error -> error.getCode() == ErrorCode.NOT_ENROLLED
                        ? countErrors(error.getCode()) >= current.getQuorumSize()
                        : !error.isRetryable() && countErrors(error.getCode()) > current.getFaultBound())
                .findFirst()
                .orElseGet(this::findPrunedError);
    }

    /**
     * The library's only rule for PRUNED. Honest validators differ in what they retain, so a quorum must have answered it, and each
     * other validator must have been asked and still fail, or deliver nothing, ANSWER_TIMEOUT_MILLIS later.
     */
    public @Nullable ClientException findPrunedError() {
        if (!hasPrunedQuorum()
                || !committee.get().listRecipients().stream().allMatch(member -> lacksData(member.memberIndex()))) {
            return null;
        }
        return streamErrors()
                .filter(error -> error.getCode() == ErrorCode.PRUNED)
                .findFirst()
                .orElseThrow();
    }

    /** Whether {@link #findPrunedError} needs no further answer from the validator. */
    public boolean lacksData(int validatorIndex) {
        if (hasPrunedAnswer(validatorIndex)
                || lateStreamFailures.count(validatorIndex) >= MAX_LATE_STREAM_FAILURE_COUNT) {
            return true;
        }
        long streamSilenceMillis = silenceMillis.applyAsLong(validatorIndex);
        if (streamSilenceMillis >= 0) {
            return streamSilenceMillis >= ANSWER_TIMEOUT_MILLIS && clockMillis.getAsLong() >= answerDeadlineMillis;
        }
        Failure failure = failures.get(validatorIndex);
        return failure != null && failure.timeMillis() >= answerDeadlineMillis;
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
