package org.nauset.simulator.scenario;

import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.nauset.protocol.genesis.Genesis;

/**
 * Who is a member when, if each reconfiguration took effect at its start.
 *
 * @param reconfigurations in order of time
 */
public record MembershipPlan(int initialCount, List<Fault> reconfigurations) {
    private static final int MIN_MEMBER_COUNT = 4;

    /** Operators start added validators and install replacement keys this long before they propose the change. */
    public static final double PREPARATION_SECONDS = 5;

    static MembershipPlan create(int initialCount, List<Fault> faults) {
        return new MembershipPlan(
                initialCount,
                faults.stream()
                        .filter(fault -> fault.action() == FaultAction.RECONFIGURE)
                        .sorted(Comparator.comparingDouble(Fault::atSeconds))
                        .toList());
    }

    /** The validators that ever run. */
    public int countValidators() {
        return countIndexes(reconfigurations.size());
    }

    /** The members after the first changeCount reconfigurations. */
    public List<Integer> listMembers(int changeCount) {
        List<Fault> changes = reconfigurations.subList(0, changeCount);
        return IntStream.range(0, countIndexes(changeCount))
                .filter(index -> changes.stream()
                        .noneMatch(change -> change.removedValidators().contains(index)))
                .boxed()
                .toList();
    }

    public List<Integer> listMembersAt(double faultTimeSeconds) {
        return listMembers((int) reconfigurations.stream()
                .filter(change -> change.atSeconds() <= faultTimeSeconds)
                .count());
    }

    /** The members of the genesis that are never removed. Only they have gateways and readers. */
    public List<Integer> listPermanentMembers() {
        return listMembers(reconfigurations.size()).stream()
                .filter(index -> index < initialCount)
                .toList();
    }

    /** The fault time at which the validator first starts. */
    public double computeStartSeconds(int validatorIndex) {
        double startSeconds = Double.NEGATIVE_INFINITY;
        for (int changeIndex = 0; validatorIndex >= countIndexes(changeIndex); changeIndex++) {
            startSeconds = reconfigurations.get(changeIndex).atSeconds() - PREPARATION_SECONDS;
        }
        return startSeconds;
    }

    void checkChanges() {
        if (reconfigurations.isEmpty()) {
            return;
        }
        RangeChecks.checkRange(
                "validator_count plus added_count", countValidators(), MIN_MEMBER_COUNT, Genesis.MAX_VALIDATOR_COUNT);
        RangeChecks.checkRange(
                "count of members that are never removed",
                listPermanentMembers().size(),
                1,
                initialCount);
        for (int changeIndex = 0; changeIndex < reconfigurations.size(); changeIndex++) {
            Fault change = reconfigurations.get(changeIndex);
            Set<Integer> members = new HashSet<>(listMembers(changeIndex));
            for (Integer index : Iterables.concat(change.removedValidators(), change.validators())) {
                if (!members.remove(index)) {
                    throw new IllegalArgumentException(
                            "reconfigure at_seconds=%s names validator=%s twice, or while it is no member"
                                    .formatted(change.atSeconds(), index));
                }
            }
            RangeChecks.checkRange(
                    "member count after reconfigure",
                    listMembers(changeIndex + 1).size(),
                    MIN_MEMBER_COUNT,
                    Genesis.MAX_VALIDATOR_COUNT);
        }
    }

    private int countIndexes(int changeCount) {
        return initialCount
                + reconfigurations.stream()
                        .limit(changeCount)
                        .mapToInt(Fault::addedCount)
                        .sum();
    }
}
