package org.nauset.client.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Restores the sequence order of an ordered gateway's requests, which concurrent threads make in any order. A block would skip an
 * envelope that overtakes a lower number, and all after it. Only the event loop uses it.
 */
final class RequestSorter {
    /** A number that is missing for this long may be final without the gateway's knowledge. */
    private static final long MAX_WAIT_MILLIS = 1000;

    private final NavigableMap<Long, List<Request>> waitingRequests = new TreeMap<>();
    private long nextSequence;
    private long deadlineMillis = Long.MAX_VALUE;

    RequestSorter(long nextSequence) {
        this.nextSequence = nextSequence;
    }

    /** Adds requests, and returns those that wait for no lower number any more. */
    List<Request> sortRequests(List<Request> requests, long nowMillis) {
        List<Request> released = new ArrayList<>();
        for (Request request : requests) {
            List<Request> waiting =
                    waitingRequests.computeIfAbsent(request.instruction().sequence, sequence -> new ArrayList<>(1));
            // A cancellation is not flagged ordered, so it waits only for an earlier request of its own number.
            (request.isCancellation() && waiting.isEmpty() ? released : waiting).add(request);
        }
        long previousSequence = nextSequence;
        while (!waitingRequests.isEmpty()
                && (waitingRequests.firstKey() <= nextSequence || nowMillis >= deadlineMillis)) {
            recordSequence(waitingRequests.firstKey());
            released.addAll(waitingRequests.pollFirstEntry().getValue());
        }
        if (waitingRequests.isEmpty()) {
            deadlineMillis = Long.MAX_VALUE;
        } else if (deadlineMillis == Long.MAX_VALUE || nextSequence > previousSequence) {
            deadlineMillis = nowMillis + MAX_WAIT_MILLIS;
        }
        return released;
    }

    /** No request waits for this number or a lower one. */
    void recordSequence(long sequence) {
        nextSequence = Math.max(nextSequence, sequence + 1);
    }

    /** When {@link #sortRequests} releases all requests, or Long.MAX_VALUE if none waits. */
    long getDeadlineMillis() {
        return deadlineMillis;
    }
}
