package org.nauset.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * At its member's limit of gaps, a gateway finalizes one run of keys per receipt latency. So new keys then wait for the open tags,
 * and form longer runs. Only the journal's thread uses it.
 */
final class RunPacer {
    /** Below the requests of one step, so that known keys are still answered. */
    private static final int MAX_HELD_COUNT = 512;

    private final PendingTable table;
    private final long timeoutNanos;
    private boolean isAtGapLimit;
    private long progressNanos = System.nanoTime();
    private long releaseNanos = progressNanos;

    /** @param timeout no request waits once no tag has become final for this long, or for more than twice this */
    RunPacer(PendingTable table, Duration timeout) {
        this.table = table;
        timeoutNanos = timeout.toNanos();
    }

    /** The next tag above a gap corrects a wrong assumption. */
    void assumeGapLimit() {
        isAtGapLimit = true;
    }

    /** Must precede {@link PendingTable#closeKeyTag}. */
    void recordTag(PendingKey pending, long sentEndSequence) {
        progressNanos = System.nanoTime();
        isAtGapLimit &= pending.getLowestOpenSequence() == table.getLowestSequence();
        pending.earlierTagEndSequence = sentEndSequence;
    }

    /** Must follow the row's removal. Its instruction has overtaken the next tag if that was skipped. */
    void recordOutcome(PendingKey pending) {
        long nextSequence = pending.binding.sequence() + 1;
        PendingKey next = table.findBySequence(nextSequence);
        isAtGapLimit |= nextSequence < pending.earlierTagEndSequence && next != null && next.hasOpenKeyTag;
    }

    /** Returns those of requests that need not wait, and adds the others to heldRequests. */
    List<Request> selectRequests(List<Request> requests, List<Request> heldRequests) {
        long nowNanos = System.nanoTime();
        if (!table.hasOpenKeyTags()) {
            progressNanos = nowNanos;
        }
        if (!isAtGapLimit
                || !table.hasOpenKeyTags()
                || requests.size() >= MAX_HELD_COUNT
                || nowNanos - progressNanos >= timeoutNanos
                || nowNanos - releaseNanos >= 2 * timeoutNanos) {
            releaseNanos = nowNanos;
            return requests;
        }
        List<Request> selected = new ArrayList<>();
        Set<String> heldKeys = new HashSet<>();
        for (Request request : requests) {
            if (request.kind() == Request.Kind.SUBMIT && table.findByKey(request.key()) == null) {
                heldKeys.add(request.key());
            }
            (heldKeys.contains(request.key()) ? heldRequests : selected).add(request);
        }
        return selected;
    }
}
