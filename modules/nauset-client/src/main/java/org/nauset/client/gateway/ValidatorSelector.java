package org.nauset.client.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.internal.routing.Penalty;
import org.nauset.client.internal.routing.ValidatorHealth;

/** Chooses validators for one gateway, from the process's shared knowledge and the gateway's own failures. */
final class ValidatorSelector {
    /** No link is added to relieve a backlog if its validator has reported one within this time. */
    private static final long BACKLOG_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ClientContext context;
    private final Credentials credentials;
    private final Map<Integer, Penalty> penalties = new HashMap<>();

    ValidatorSelector(ClientContext context, Credentials credentials) {
        this.context = context;
        this.credentials = credentials;
    }

    int getMemberIndex() {
        return credentials.getCaller().memberIndex();
    }

    int getHomeValidator() {
        return context.getDirectory().getHomeValidator(getMemberIndex());
    }

    void avoidValidator(int validatorIndex, long nowNanos) {
        penalties
                .computeIfAbsent(
                        validatorIndex, index -> new Penalty(Duration.ofSeconds(20), Duration.ofMinutes(10), nowNanos))
                .recordFailure(nowNanos);
    }

    /** A backlog concerns one member: a validator serves the members within their share first. */
    void recordBacklog(int validatorIndex, long nowNanos) {
        context.getDirectory().getHealth(validatorIndex).recordBacklog(getMemberIndex(), nowNanos);
    }

    boolean hasBacklogSince(int validatorIndex, long startNanos) {
        return context.getDirectory().getHealth(validatorIndex).hasBacklogSince(getMemberIndex(), startNanos);
    }

    boolean isAvailable(int validatorIndex, long nowNanos) {
        return !hasOwnPenalty(validatorIndex, nowNanos)
                && !context.getDirectory().getHealth(validatorIndex).hasPenalty(nowNanos);
    }

    /** The validators without a penalty, nearest first. */
    List<Integer> listAvailable(long nowNanos) {
        return filterAvailable(context.listValidators(credentials), nowNanos);
    }

    /** A censor never has a backlog, so a validator that was faulty is left out even when its penalty has ended. */
    List<Integer> filterWithoutBacklog(List<Integer> validators, long nowNanos) {
        return validators.stream()
                .filter(validatorIndex ->
                        !context.getDirectory().getHealth(validatorIndex).wasRecentlyFaulty(nowNanos))
                .filter(validatorIndex -> !hasBacklogSince(validatorIndex, nowNanos - BACKLOG_MEMORY_NANOS))
                .toList();
    }

    /** Whether candidateCount is 0, or that many validators and those with a penalty are at most f together. */
    boolean mayAllBeFaulty(int candidateCount, int availableCount) {
        int penalizedCount = context.getGenesis().getValidatorCount() - availableCount;
        return candidateCount <= Math.max(0, context.getGenesis().getFaultBound() - penalizedCount);
    }

    /**
     * Returns up to maxCount validators to use in parallel, or one of them if it is serving another gateway of this
     * process. After a crash, looking further for such a one would send all gateways to the same few. If all have a
     * penalty, the choice is random, so that it eventually includes an honest one.
     *
     * @param includesDistant if true, a race includes a validator that is not among the f nearest, because those
     *     may have failed together
     */
    List<Integer> selectReplacements(int maxCount, boolean includesDistant, long nowNanos) {
        List<Integer> validators = context.listValidators(credentials);
        List<Integer> available = filterAvailable(validators, nowNanos);
        if (available.isEmpty()) {
            return preferServing(selectRandom(validators, maxCount), nowNanos);
        }
        List<Integer> nearest = preferServing(available.subList(0, Math.min(maxCount, available.size())), nowNanos);
        if (!includesDistant || nearest.size() == 1) {
            return nearest;
        }
        int faultBound = context.getGenesis().getFaultBound();
        List<Integer> near = validators.subList(0, faultBound);
        // A race can end at a censor, which delivers the receipt of what another validator included. So a validator
        // that
        // has included an envelope sent after the late one is preferred to a nearer one without that evidence.
        long lateSendNanos = nowNanos - context.getProgress().getTimeoutNanos() * 7 / 8;
        for (int validatorIndex : filterAvailable(near, nowNanos)) {
            if (context.getDirectory().getHealth(validatorIndex).hasServedSince(lateSendNanos)) {
                return List.of(validatorIndex);
            }
        }
        List<Integer> distant = filterAvailable(validators.subList(faultBound, 2 * faultBound + 1), nowNanos);
        if (distant.isEmpty()) {
            return nearest;
        }
        if (near.stream()
                        .filter(validatorIndex -> isSuspect(validatorIndex, nowNanos))
                        .count()
                >= 2) {
            return preferServing(selectRandom(distant, maxCount), nowNanos);
        }
        return Stream.of(nearest.subList(0, nearest.size() - 1), selectRandom(distant, 1), nearest)
                .flatMap(List::stream)
                .distinct()
                .limit(maxCount)
                .toList();
    }

    private boolean isSuspect(int validatorIndex, long nowNanos) {
        return hasOwnPenalty(validatorIndex, nowNanos)
                || context.getDirectory().getHealth(validatorIndex).isFaulty(nowNanos);
    }

    private boolean hasOwnPenalty(int validatorIndex, long nowNanos) {
        Penalty penalty = penalties.get(validatorIndex);
        return penalty != null && penalty.isActive(nowNanos);
    }

    private List<Integer> filterAvailable(List<Integer> validators, long nowNanos) {
        return validators.stream()
                .filter(validatorIndex -> isAvailable(validatorIndex, nowNanos))
                .toList();
    }

    private List<Integer> preferServing(List<Integer> candidates, long nowNanos) {
        long recentNanos = nowNanos - context.getProgress().getTimeoutNanos() / 4;
        for (int validatorIndex : candidates) {
            ValidatorHealth health = context.getDirectory().getHealth(validatorIndex);
            if ((validatorIndex == getHomeValidator() && isAvailable(validatorIndex, nowNanos))
                    || (health.hasIncludedSince(recentNanos) && health.hasDeliveredSince(recentNanos))) {
                return List.of(validatorIndex);
            }
        }
        return candidates;
    }

    private static List<Integer> selectRandom(List<Integer> validators, int maxCount) {
        List<Integer> shuffled = new ArrayList<>(validators);
        Collections.shuffle(shuffled, ThreadLocalRandom.current());
        return shuffled.subList(0, Math.min(maxCount, shuffled.size()));
    }
}
