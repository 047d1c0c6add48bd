package org.nauset.lab.check;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.lab.load.Outcomes;

/** The conventions of the summary's numbers: null is infinite or undefined, and a fraction has two decimals. */
final class SummaryValues {
    private SummaryValues() {}

    static @Nullable Long computeWorstP99Millis(Collection<Outcomes> groups) {
        return findMaximum(groups.stream()
                .filter(Outcomes::hasLatencies)
                .<@Nullable Long>map(outcomes -> outcomes.computePercentileMillis(99))
                .toList());
    }

    /** A null value is infinite. Returns null for no value too. */
    static <T extends Comparable<T>> @Nullable T findMaximum(List<@Nullable T> values) {
        T maximum = null;
        for (T value : values) {
            if (value == null) {
                return null;
            }
            maximum = maximum == null || value.compareTo(maximum) > 0 ? value : maximum;
        }
        return maximum;
    }

    static double roundValue(double value) {
        return Math.round(value * 100) / 100.0;
    }
}
