package org.nauset.validator.api.fairness;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Bounds each member's refused and repeated envelopes per iteration of an event loop. A member's further input waits for
 * the next iteration, so its number of connections does not delay other members. Only that event loop calls it.
 */
public final class RefusalBudget {
    /** About 1 ms of refusals. */
    static final int MIN_ENVELOPE_LIMIT = 1_024;

    /** An overload of up to this factor is refused at once, instead of waiting in socket buffers. */
    static final int REFUSALS_PER_ACCEPTANCE = 16;

    private static final class MemberUsage {
        /** At most one per connection. */
        final Queue<Runnable> deferredReads = new ArrayDeque<>();

        long refusedCount;
    }

    private final Executor eventLoop;
    private final Map<Integer, MemberUsage> usageByMember = new LinkedHashMap<>();
    private long acceptedCount;
    private long previousAcceptedCount;
    private int deferredMemberCount;
    private boolean isIterationOpen;

    /** @param eventLoop polls its sockets between two consecutive tasks */
    public RefusalBudget(Executor eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** An empty request counts as one refusal. */
    public void recordRequest(int memberIndex, int envelopeCount, int queuedCount) {
        acceptedCount += queuedCount;
        int refusedCount = Math.max(1, envelopeCount) - queuedCount;
        if (refusedCount > 0) {
            getOrCreateUsage(memberIndex).refusedCount += refusedCount;
        }
        openIteration();
    }

    /** False if the member's next input must be passed to {@link #deferRead}. */
    public boolean hasRoom(int memberIndex) {
        MemberUsage usage = usageByMember.get(memberIndex);
        return usage == null || (usage.deferredReads.isEmpty() && isBelowLimit(usage));
    }

    /** Runs read in a later iteration, after the member's earlier deferred reads. */
    public void deferRead(int memberIndex, Runnable read) {
        getOrCreateUsage(memberIndex).deferredReads.add(read);
        openIteration();
    }

    private MemberUsage getOrCreateUsage(int memberIndex) {
        return usageByMember.computeIfAbsent(memberIndex, _ -> new MemberUsage());
    }

    private boolean isBelowLimit(MemberUsage usage) {
        long sharedLimit = REFUSALS_PER_ACCEPTANCE * Math.max(acceptedCount, previousAcceptedCount);
        return usage.refusedCount < MIN_ENVELOPE_LIMIT + sharedLimit / Math.max(1, deferredMemberCount);
    }

    private void openIteration() {
        if (!isIterationOpen) {
            isIterationOpen = true;
            eventLoop.execute(this::endIteration);
        }
    }

    private void endIteration() {
        isIterationOpen = false;
        previousAcceptedCount = acceptedCount;
        acceptedCount = 0;
        usageByMember.values().removeIf(usage -> usage.deferredReads.isEmpty());
        deferredMemberCount = usageByMember.size();
        for (MemberUsage usage : List.copyOf(usageByMember.values())) {
            openIteration();
            usage.refusedCount = 0;
            // A read can defer its connection's next one, which belongs to a later iteration.
            for (int readCount = usage.deferredReads.size(); readCount > 0 && isBelowLimit(usage); readCount--) {
                usage.deferredReads.remove().run();
            }
        }
    }
}
