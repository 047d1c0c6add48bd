package org.nauset.client.internal.routing;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The health of every validator, and their order of preference. Thread-safe. */
public final class ValidatorDirectory {
    /** Validators whose round trips differ by less than about this are equally near, so clients spread over them. */
    private static final long ROUND_TRIP_JITTER_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** The gateways of failed validators spread over at least n / SPREAD_DIVISOR, since one survivor cannot carry a site. */
    private static final int SPREAD_DIVISOR = 10;

    private final List<ValidatorHealth> healths;
    private final List<Integer> preferredValidators;

    public ValidatorDirectory(int validatorCount, List<Integer> preferredValidators, long nowNanos) {
        healths = Stream.generate(() -> new ValidatorHealth(nowNanos))
                .limit(validatorCount)
                .toList();
        this.preferredValidators = preferredValidators.stream().distinct().toList();
    }

    public ValidatorHealth getHealth(int validatorIndex) {
        return healths.get(validatorIndex);
    }

    public long countFaulty(long nowNanos) {
        return healths.stream().filter(health -> health.isFaulty(nowNanos)).count();
    }

    /** Call when an outage has ended: its failures say nothing about single validators. */
    public void clearUnreachable(long nowNanos) {
        healths.forEach(health -> health.clearUnreachable(nowNanos));
    }

    /** How many validators at the start of every list are fixed by the configuration. */
    public int getPreferredCount() {
        return Math.max(1, preferredValidators.size());
    }

    /** The validator that a client of this member uses while nothing fails. */
    public int getHomeValidator(int memberIndex) {
        return preferredValidators.isEmpty() ? memberIndex : preferredValidators.get(0);
    }

    /** All validators: the preferred ones or else the member's own, then the others by round trip with jitter. */
    public List<Integer> listValidators(int memberIndex, long nowNanos) {
        long minRoundTripNanos = computeMinRoundTripNanos(nowNanos);

        long[] ranks = new long[healths.size()];
        Arrays.setAll(
                ranks,
                index -> Math.max(minRoundTripNanos, healths.get(index).getRoundTripNanos())
                        + ThreadLocalRandom.current().nextLong(ROUND_TRIP_JITTER_NANOS));
        List<Integer> firstValidators = preferredValidators.isEmpty() ? List.of(memberIndex) : preferredValidators;
        for (int index = 0; index < firstValidators.size(); index++) {
            ranks[firstValidators.get(index)] = (long) index - firstValidators.size();
        }
        return IntStream.range(0, ranks.length)
                .boxed()
                .sorted(Comparator.comparingLong(index -> ranks[index]))
                .toList();
    }

    /** The round trip within which as many validators are available as have failed, and at least a tenth of all. Shorter ones count as this one. */
    private long computeMinRoundTripNanos(long nowNanos) {
        long failedCount =
                healths.stream().filter(health -> health.hasPenalty(nowNanos)).count();
        return healths.stream()
                .filter(health -> !health.hasPenalty(nowNanos))
                .mapToLong(ValidatorHealth::getRoundTripNanos)
                .sorted()
                .limit(Math.max(failedCount, healths.size() / SPREAD_DIVISOR))
                .max()
                .orElse(0);
    }
}
