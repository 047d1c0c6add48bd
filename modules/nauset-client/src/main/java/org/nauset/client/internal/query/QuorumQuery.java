package org.nauset.client.internal.query;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.transport.ErrorTally;
import org.nauset.client.internal.transport.PauseDetector;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * One question to the validators of one epoch: whom to ask and when, and what their answers prove. Deterministic, without I/O, and
 * for one thread.
 *
 * <p>Silence is never evidence. Honest validators differ in what they retain, and the one that does not answer may be the only
 * archive. So the result is Pruned only if every validator has answered. If a quorum has answered PRUNED, the others are asked
 * again over new connections for ANSWER_TIMEOUT_MILLIS. The result is then Unavailable, with {@link
 * ClientException#isPrunedAtQuorum}, which f faulty validators can neither cause nor prevent.
 */
public final class QuorumQuery<R, T> {
    /** The effects of a query. Neither method calls it back before it returns. */
    public interface Transport {
        /** Connects if necessary. Returns false if the validator is busy with other requests; the next step then tries again. */
        boolean trySendRequest(int validatorIndex);

        /** Closes the validator's silent connection, and discards the result of its request. */
        void abortRequest(int validatorIndex);
    }

    /** After a quorum has answered PRUNED, the time for another validator to make progress. */
    public static final long ANSWER_TIMEOUT_MILLIS = 10_000;

    /** Leaves a second connection as much time as the first. */
    public static final long RECONNECT_TIMEOUT_MILLIS = ANSWER_TIMEOUT_MILLIS / 2;

    private static final long INITIAL_RETRY_MILLIS = 125;
    private static final int MAX_RETRY_DOUBLINGS = 3;

    /** A liar could otherwise begin to deliver, and fail, without an end. */
    private static final int MAX_PARTIAL_REPLY_COUNT = 3;

    private static final class ValidatorState {
        final int index;
        boolean isSelected;
        boolean isRequestOpen;
        boolean hasEndedRequest;
        /** It has answered PRUNED or NOT_FOUND. */
        boolean lacksData;
        /** It has used up ANSWER_TIMEOUT_MILLIS in an earlier query of the same series. */
        boolean isKnownSilent;

        boolean hasTimedOut;
        boolean hasPartialReply;
        /** The requests that have failed after progress. */
        int partialReplyCount;
        /** Since its last reply. */
        int failureCount;

        long requestMillis;
        long nextRequestMillis;
        /** When it was selected, or last made progress. */
        long progressMillis;

        ValidatorState(int index) {
            this.index = index;
        }
    }

    private final Committee committee;
    private final CompletionRule<R, T> rule;
    private final QuerySchedule schedule;
    private final Transport transport;
    private final LongSupplier clockMillis;
    private final PauseDetector pauseDetector;
    private final ErrorTally errors;
    /** In order of preference. */
    private final Map<Integer, ValidatorState> validators = new LinkedHashMap<>();

    private final Map<Integer, ClientException> prunedAnswers = new LinkedHashMap<>();
    private int denialCount;
    private int selectedCount;
    private long hedgeMillis;
    private long prunedQuorumMillis;
    /** Found or Absent. */
    private @Nullable QueryResult<T> provenResult;

    /** @param validatorIndexes in order of preference. A member of committee that it omits prevents the result Pruned. */
    public QuorumQuery(
            Committee committee,
            List<Integer> validatorIndexes,
            CompletionRule<R, T> rule,
            QuerySchedule schedule,
            Transport transport,
            LongSupplier clockMillis) {
        this.committee = committee;
        this.rule = rule;
        this.schedule = schedule;
        this.transport = transport;
        this.clockMillis = clockMillis;
        pauseDetector = new PauseDetector(clockMillis);
        errors = new ErrorTally(() -> committee, clockMillis);
        validatorIndexes.forEach(index -> validators.put(index, new ValidatorState(index)));
        selectedCount = schedule.hedgeDelayMillis() == 0
                ? validators.size()
                : Math.min(rule.minReplyCount(), validators.size());
        hedgeMillis = clockMillis.getAsLong() + schedule.hedgeDelayMillis();
    }

    /**
     * For a series of queries, of which previous has found its data deleted at a quorum. This one asks all validators at once, and
     * does not wait again for those that were silent, so that the series takes one timeout.
     */
    public void continueSeries(QuorumQuery<?, ?> previous) {
        selectedCount = validators.size();
        for (ValidatorState validator : validators.values()) {
            ValidatorState earlier = previous.validators.get(validator.index);
            validator.isKnownSilent = earlier != null && !earlier.lacksData;
        }
    }

    /** Aborts the requests that have timed out, and sends those that are due. Returns when to call it again. */
    public long runStep() {
        long resumeMillis = pauseDetector.recordStep();
        long nowMillis = clockMillis.getAsLong();
        if (nowMillis >= hedgeMillis) {
            selectValidators(2 * selectedCount);
        }
        long dueMillis = nowMillis + PauseDetector.STEP_INTERVAL_MILLIS;
        int rank = 0;
        for (ValidatorState validator : validators.values()) {
            if (rank++ == selectedCount) {
                return Math.min(dueMillis, hedgeMillis);
            }
            if (!validator.isSelected) {
                validator.isSelected = true;
                validator.progressMillis = nowMillis;
                validator.nextRequestMillis = nowMillis;
            }
            dueMillis = Math.min(dueMillis, advanceRequest(validator, nowMillis, resumeMillis));
            long deadlineMillis = computeAnswerDeadline(validator, resumeMillis);
            if (deadlineMillis > nowMillis) {
                dueMillis = Math.min(dueMillis, deadlineMillis);
            }
        }
        return dueMillis;
    }

    /** @param reply verified, unless the rule does that */
    public void recordReply(int validatorIndex, R reply) {
        ValidatorState validator = validators.get(validatorIndex);
        if (validator == null) {
            return;
        }
        try {
            T value = rule.accumulator().addReply(validatorIndex, reply);
            if (value != null) {
                provenResult = new QueryResult.Found<>(value);
            }
        } catch (MalformedException exception) {
            recordError(validatorIndex, ClientException.createForInvalidReply(validatorIndex, exception));
            return;
        }
        errors.removeError(validatorIndex);
        validator.failureCount = 0;
        endRequest(validator, schedule.pollIntervalMillis());
    }

    /** Unless the validator's last request has failed, its next one is due within maxDelayMillis. */
    public void limitPollDelay(int validatorIndex, long maxDelayMillis) {
        ValidatorState validator = validators.get(validatorIndex);
        if (validator != null && validator.failureCount == 0) {
            validator.nextRequestMillis =
                    Math.min(validator.nextRequestMillis, clockMillis.getAsLong() + maxDelayMillis);
        }
    }

    /** A part of a reply has arrived. On a slow link, a whole one takes longer than any timeout. The caller limits the parts. */
    public void recordProgress(int validatorIndex) {
        ValidatorState validator = validators.get(validatorIndex);
        if (validator != null && validator.partialReplyCount < MAX_PARTIAL_REPLY_COUNT) {
            validator.hasPartialReply = true;
            validator.progressMillis = clockMillis.getAsLong();
        } else if (validator != null) {
            // The request may go on, but it no longer delays the result.
            validator.requestMillis = clockMillis.getAsLong();
        }
    }

    public void recordError(int validatorIndex, ClientException error) {
        ValidatorState validator = validators.get(validatorIndex);
        if (validator == null || validator.lacksData) {
            return;
        }
        errors.addError(validatorIndex, error);
        if (error.getCode() == ErrorCode.PRUNED) {
            validator.lacksData = true;
            prunedAnswers.put(validatorIndex, error);
            if (prunedAnswers.size() == committee.getQuorumSize()) {
                prunedQuorumMillis = clockMillis.getAsLong();
            }
        } else if (error.getCode() == ErrorCode.NOT_FOUND) {
            validator.lacksData = true;
            if (++denialCount >= rule.minDenialCount() && provenResult == null) {
                provenResult = new QueryResult.Absent<>(error);
            }
        }
        if (hasHonestPrunedAnswer()) {
            selectValidators(validators.size());
        } else if (!validator.hasEndedRequest) {
            selectValidators(selectedCount + 2);
        }
        failRequest(validator);
    }

    public boolean hasHonestPrunedAnswer() {
        return prunedAnswers.size() > committee.getFaultBound();
    }

    /** Returns null while further answers may decide the query. */
    public @Nullable QueryResult<T> findResult() {
        if (provenResult != null) {
            return provenResult;
        }
        ClientException refusal = errors.findConclusiveError();
        if (refusal != null) {
            return new QueryResult.Unavailable<>(refusal);
        }
        if (hasPrunedQuorum()) {
            return findRetentionResult();
        }
        return hasAskedAll() && countPossibleReplies() < rule.minReplyCount()
                ? new QueryResult.Unavailable<>(createFailure("too few validators have answered"))
                : null;
    }

    /** The error for a query that its owner ends without a value: a refusal, or UNAVAILABLE with message and the known cause. */
    public ClientException createFailure(String message) {
        return errors.createFailure(prunedAnswers.isEmpty() ? message : message + "; " + describeRetention());
    }

    private @Nullable QueryResult<T> findRetentionResult() {
        long resumeMillis = pauseDetector.recordStep();
        long nowMillis = clockMillis.getAsLong();
        List<ValidatorState> possibleHolders = listPossibleHolders();
        if (possibleHolders.stream().anyMatch(holder -> nowMillis < computeAnswerDeadline(holder, resumeMillis))) {
            return null;
        }
        // A caller that continues at the lowest retained position skips nothing that a validator has.
        ClientException pruned = prunedAnswers.values().stream()
                .min(Comparator.comparingLong(error -> error.getError().getFirstRetainedPosition()))
                .orElseThrow();
        return listUnansweredIndexes().isEmpty()
                ? new QueryResult.Pruned<>(pruned)
                : new QueryResult.Unavailable<>(ClientException.createPrunedAtQuorum(
                        describeRetention() + " (" + pruned.getError().getMessage() + ")"));
    }

    private String describeRetention() {
        return "%s validators have deleted the data, but validatorIndexes=%s have not answered and may still hold it"
                .formatted(prunedAnswers.size(), listUnansweredIndexes());
    }

    /** The members, asked or not, that have not denied having the data. */
    private List<Integer> listUnansweredIndexes() {
        return committee.listMemberIndexes().stream()
                .filter(index -> {
                    ValidatorState validator = validators.get(index);
                    return validator == null || !validator.lacksData;
                })
                .toList();
    }

    /** Returns when the request times out, or the next one is due. */
    private long advanceRequest(ValidatorState validator, long nowMillis, long resumeMillis) {
        if (validator.isRequestOpen && nowMillis >= computeRequestDeadline(validator, resumeMillis)) {
            validator.hasTimedOut = true;
            errors.addError(
                    validator.index,
                    ClientException.createForValidator(
                            validator.index, ApiErrors.createError(ErrorCode.UNAVAILABLE, "the request timed out")));
            failRequest(validator);
            transport.abortRequest(validator.index);
        }
        if (!validator.isRequestOpen && needsRequest(validator)) {
            if (nowMillis < validator.nextRequestMillis) {
                return validator.nextRequestMillis;
            }
            validator.requestMillis = nowMillis;
            validator.isRequestOpen = transport.trySendRequest(validator.index);
        }
        return validator.isRequestOpen ? computeRequestDeadline(validator, resumeMillis) : Long.MAX_VALUE;
    }

    private boolean needsRequest(ValidatorState validator) {
        return !validator.lacksData
                && (validator.failureCount == 0 || schedule.maxFailureCount() > 1 || hasPrunedQuorum());
    }

    private long computeRequestDeadline(ValidatorState validator, long resumeMillis) {
        long timeoutMillis = schedule.requestTimeoutMillis();
        if (hasHonestPrunedAnswer()) {
            timeoutMillis = validator.hasTimedOut ? ANSWER_TIMEOUT_MILLIS : RECONNECT_TIMEOUT_MILLIS;
        }
        return Math.max(Math.max(validator.requestMillis, validator.progressMillis), resumeMillis) + timeoutMillis;
    }

    /** When the query stops waiting for validator. A pause of this process, which ended at resumeMillis, is not its silence. */
    private long computeAnswerDeadline(ValidatorState validator, long resumeMillis) {
        if (!hasPrunedQuorum() || !validator.isSelected) {
            return Long.MAX_VALUE;
        }
        return validator.isKnownSilent
                ? prunedQuorumMillis
                : Math.max(Math.max(prunedQuorumMillis, validator.progressMillis), resumeMillis)
                        + ANSWER_TIMEOUT_MILLIS;
    }

    private void selectValidators(int count) {
        selectedCount = Math.min(count, validators.size());
        hedgeMillis = clockMillis.getAsLong() + schedule.hedgeDelayMillis();
    }

    private void failRequest(ValidatorState validator) {
        validator.partialReplyCount += validator.hasPartialReply ? 1 : 0;
        endRequest(validator, INITIAL_RETRY_MILLIS << Math.min(validator.failureCount++, MAX_RETRY_DOUBLINGS));
    }

    private void endRequest(ValidatorState validator, long delayMillis) {
        validator.isRequestOpen = false;
        validator.hasEndedRequest = true;
        validator.hasPartialReply = false;
        validator.nextRequestMillis = clockMillis.getAsLong() + delayMillis;
    }

    private boolean hasPrunedQuorum() {
        return prunedAnswers.size() >= committee.getQuorumSize();
    }

    private boolean hasAskedAll() {
        return validators.values().stream().allMatch(validator -> validator.hasEndedRequest);
    }

    private long countPossibleReplies() {
        return listPossibleHolders().stream()
                .filter(validator -> validator.failureCount < schedule.maxFailureCount())
                .count();
    }

    private List<ValidatorState> listPossibleHolders() {
        return validators.values().stream()
                .filter(validator -> !validator.lacksData)
                .toList();
    }
}
