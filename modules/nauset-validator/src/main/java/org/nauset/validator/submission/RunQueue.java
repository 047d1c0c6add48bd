package org.nauset.validator.submission;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The queued submissions in their order. A run is available once it is full or has waited the merge delay. Not thread-safe. */
final class RunQueue {
    /** Oldest first. */
    private final SequencedMap<EnvelopeRun, List<Submission>> delayedRuns = new LinkedHashMap<>();

    private final PriorityQueue<Submission> available = new PriorityQueue<>();
    private int[] availableCountsByMember = {};
    private int submissionCount;
    private long cost;
    private long availableCost;

    void growTables(int memberIndexCount) {
        availableCountsByMember = Arrays.copyOf(availableCountsByMember, memberIndexCount);
    }

    int getSubmissionCount() {
        return submissionCount;
    }

    long getCost() {
        return cost;
    }

    long getDelayedCost() {
        return cost - availableCost;
    }

    boolean hasAvailableSubmission(int memberIndex) {
        return availableCountsByMember[memberIndex] > 0;
    }

    void addSubmission(Submission submission) {
        submissionCount++;
        cost += submission.cost;
        EnvelopeRun run = submission.run;
        if (run.isReleased) {
            makeAvailable(submission);
            return;
        }
        delayedRuns.computeIfAbsent(run, _ -> new ArrayList<>()).add(submission);
        if (run.isFull()) {
            releaseRun(run);
        }
    }

    void releaseRuns(long maxStartMillis) {
        while (!delayedRuns.isEmpty() && delayedRuns.firstEntry().getKey().startMillis <= maxStartMillis) {
            releaseRun(delayedRuns.firstEntry().getKey());
        }
    }

    @Nullable
    Submission peekSubmission() {
        return available.peek();
    }

    void removeSubmission() {
        Submission submission = available.remove();
        availableCountsByMember[submission.memberIndex]--;
        availableCost -= submission.cost;
        submissionCount--;
        cost -= submission.cost;
    }

    private void releaseRun(EnvelopeRun run) {
        run.isReleased = true;
        Objects.requireNonNull(delayedRuns.remove(run)).forEach(this::makeAvailable);
    }

    private void makeAvailable(Submission submission) {
        available.add(submission);
        availableCost += submission.cost;
        availableCountsByMember[submission.memberIndex]++;
    }
}
