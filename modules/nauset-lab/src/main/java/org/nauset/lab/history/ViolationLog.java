package org.nauset.lab.history;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Collects violations. Thread-safe. */
public final class ViolationLog {
    /** One defect can cause millions of violations. The first ones identify it, and must not hide another defect. */
    private static final int MAX_DESCRIPTIONS_PER_KIND = 20;

    private static final int MAX_KIND_COUNT = 100;
    /** Descriptions of one kind differ only in these. */
    private static final Pattern VALUE = Pattern.compile("=\\S*|\\d+");

    private final Multiset<String> kinds = HashMultiset.create();
    private final List<String> descriptions = new ArrayList<>();
    private long count;

    @FormatMethod
    public synchronized void addViolation(String format, Object... arguments) {
        count++;
        addDescription(String.format(Locale.ROOT, format, arguments));
    }

    public synchronized void addViolations(Violations violations) {
        count += violations.count();
        violations.descriptions().forEach(this::addDescription);
    }

    public synchronized Violations getViolations() {
        return new Violations(count, List.copyOf(descriptions));
    }

    private void addDescription(String description) {
        String kind = VALUE.matcher(description).replaceAll("");
        if (kinds.contains(kind)
                ? kinds.count(kind) < MAX_DESCRIPTIONS_PER_KIND
                : kinds.elementSet().size() < MAX_KIND_COUNT) {
            kinds.add(kind);
            descriptions.add(description);
        }
    }
}
