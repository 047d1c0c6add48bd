package org.nauset.consensus.ledger;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A set of sequence numbers as maximal runs, so its size depends only on the number of gaps. Not thread-safe. */
final class SequenceRuns {
    private static final class Run {
        long endSequence;
    }

    private final TreeMap<Long, Run> runsByFirstSequence = new TreeMap<>();

    /** @param endSequence exclusive */
    record Range(long firstSequence, long endSequence) {}

    int getRunCount() {
        return runsByFirstSequence.size();
    }

    /** The highest number plus 1. The set must not be empty. */
    long getEndSequence() {
        return runsByFirstSequence.lastEntry().getValue().endSequence;
    }

    boolean containsSequence(long sequence) {
        Map.Entry<Long, Run> previous = runsByFirstSequence.floorEntry(sequence);
        return previous != null && sequence < previous.getValue().endSequence;
    }

    /** The lowest number of the set above sequence, which the set must lack, or Long.MAX_VALUE. */
    long findNextSequence(long sequence) {
        return Objects.requireNonNullElse(runsByFirstSequence.ceilingKey(sequence), Long.MAX_VALUE);
    }

    /** The range must not overlap the set. endSequence is exclusive. */
    void addRange(long firstSequence, long endSequence) {
        Map.Entry<Long, Run> previous = runsByFirstSequence.floorEntry(firstSequence);
        Run run = previous != null && previous.getValue().endSequence == firstSequence
                ? previous.getValue()
                : runsByFirstSequence.computeIfAbsent(firstSequence, _ -> new Run());
        run.endSequence = removeRun(endSequence);
    }

    /** Removes the run that starts at firstSequence and returns its end, or firstSequence if there is none. */
    long removeRun(long firstSequence) {
        Run run = runsByFirstSequence.isEmpty() ? null : runsByFirstSequence.remove(firstSequence);
        return run == null ? firstSequence : run.endSequence;
    }

    /** In ascending order. */
    List<Range> listRanges() {
        return runsByFirstSequence.entrySet().stream()
                .map(entry -> new Range(entry.getKey(), entry.getValue().endSequence))
                .toList();
    }
}
