package org.nauset.simulator.scenario;

import java.math.BigDecimal;
import java.util.List;

/** Range checks whose messages name the field of the scenario file. */
final class RangeChecks {
    private RangeChecks() {}

    static void checkRange(String fieldName, double value, double minValue, double maxValue) {
        if (!(value >= minValue && value <= maxValue)) {
            throw new IllegalArgumentException("%s=%s; expected %s to %s"
                    .formatted(fieldName, formatNumber(value), formatNumber(minValue), formatNumber(maxValue)));
        }
    }

    static void checkIndexes(String fieldName, List<Integer> indexes, int count) {
        indexes.forEach(index -> checkRange(fieldName, index, 0, count - 1));
    }

    static void checkLength(String fieldName, List<?> elements, int expectedLength) {
        if (elements.size() != expectedLength) {
            throw new IllegalArgumentException(
                    "%s has length=%s; expected %s".formatted(fieldName, elements.size(), expectedLength));
        }
    }

    private static String formatNumber(double value) {
        return Double.isFinite(value)
                ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
                : Double.toString(value);
    }
}
