package org.nauset.validator.submission;

import java.util.Arrays;
import java.util.concurrent.Executor;
import org.nauset.protocol.genesis.Member;

/**
 * Bounds the time that one iteration of an event loop spends on signatures, and divides it among members by their
 * weights. Without it, an overload of the loop would wait in socket buffers, where it delays every member and nobody
 * refuses it. Only that event loop calls it. See journal/overload-control.md.
 */
public final class VerificationBudget {
    /** A request and its receipt each wait up to one iteration. This covers the standard load after a stall of 1 s. */
    private static final double MAX_ITERATION_NANOS = 200e6;

    /** A gateway cannot refuse what it has signed against credit, so a refusal would only add a resend. This bounds an abuse. */
    private static final double MAX_CREDITED_ITERATION_NANOS = 1500e6;

    /** Longer than a preemption of the thread, which slows the loop persistently; a collection pause does not. */
    private static final long MAX_SAMPLE_NANOS = 20_000_000;

    private static final double AVERAGED_SAMPLE_COUNT = 1_024;

    private final SubmissionQueue queue;
    private final Executor eventLoop;
    /** Signatures by member, in this iteration and in the previous one that checked any. */
    private final int[] counts = new int[Member.MAX_MEMBER_COUNT];

    private final int[] previousCounts = new int[Member.MAX_MEMBER_COUNT];
    /** Above the index of every member that has had a signature checked. */
    private int memberIndexCount;

    private int totalCount;
    private int previousTotalCount;
    private double meanNanos;

    /** @param eventLoop runs a task once it has read from every ready connection */
    public VerificationBudget(SubmissionQueue queue, Executor eventLoop) {
        this.queue = queue;
        this.eventLoop = eventLoop;
    }

    /**
     * Whether the member may have one more signature checked, if the others keep up their use.
     *
     * @param hasCredit true if the validator has permitted the envelope
     */
    public boolean hasRoom(int memberIndex, boolean hasCredit) {
        double maxNanos = hasCredit ? MAX_CREDITED_ITERATION_NANOS : MAX_ITERATION_NANOS;
        return (totalCount + previousTotalCount) * meanNanos < maxNanos
                || counts[memberIndex] == 0
                || meanNanos
                                * queue.computeFairTotal(
                                        memberIndex,
                                        counts[memberIndex],
                                        index -> Math.max(counts[index], previousCounts[index]))
                        < maxNanos;
    }

    public void recordVerification(int memberIndex, long durationNanos) {
        meanNanos += (Math.min(durationNanos, MAX_SAMPLE_NANOS) - meanNanos) / AVERAGED_SAMPLE_COUNT;
        counts[memberIndex]++;
        memberIndexCount = Math.max(memberIndexCount, memberIndex + 1);
        if (totalCount++ == 0) {
            eventLoop.execute(this::endIteration);
        }
    }

    private void endIteration() {
        System.arraycopy(counts, 0, previousCounts, 0, memberIndexCount);
        Arrays.fill(counts, 0, memberIndexCount, 0);
        previousTotalCount = totalCount;
        totalCount = 0;
    }
}
