package org.nauset.client.internal.routing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** The order in which a client tries validators. Immutable. */
public final class ValidatorDirectory {
    private final int validatorCount;
    private final List<Integer> preferredValidators;

    public ValidatorDirectory(int validatorCount, List<Integer> preferredValidators) {
        this.validatorCount = validatorCount;
        this.preferredValidators = preferredValidators.stream().distinct().toList();
    }

    /** The configured validators, or else the member's own. */
    public List<Integer> listPreferred(int memberIndex) {
        return preferredValidators.isEmpty() ? List.of(memberIndex) : preferredValidators;
    }

    /** The length of the fixed prefix of {@link #listValidators}. */
    public int getPreferredCount() {
        return Math.max(1, preferredValidators.size());
    }

    /** All validators: the preferred ones, then the others in random order. */
    public List<Integer> listValidators(int memberIndex, Random random) {
        List<Integer> validators = new ArrayList<>(listPreferred(memberIndex));
        IntStream.range(0, validatorCount)
                .filter(index -> !listPreferred(memberIndex).contains(index))
                .forEach(validators::add);
        Collections.shuffle(validators.subList(getPreferredCount(), validatorCount), random);
        return validators;
    }
}
