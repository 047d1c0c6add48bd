package org.nauset.gateway.internal.session;

import java.util.ArrayList;
import java.util.List;
import org.nauset.gateway.internal.port.GatewayClock;

/**
 * The submissions with other content than their key's pending row. They wait for its receipt, because another copy of the journal
 * may pay their content.
 */
final class ConflictingRequests {
    static final long TIMEOUT_MILLIS = 5_000;
    private static final int MAX_REQUEST_COUNT = 1024;

    private record WaitingRequest(Request request, long deadlineMillis) {}

    private final GatewayClock clock;
    private final PendingTable table;
    private final List<WaitingRequest> waitingRequests = new ArrayList<>();

    ConflictingRequests(GatewayClock clock, PendingTable table) {
        this.clock = clock;
        this.table = table;
    }

    void addRequest(Request request) {
        if (waitingRequests.size() < MAX_REQUEST_COUNT) {
            waitingRequests.add(new WaitingRequest(request, clock.getMonotonicMillis() + TIMEOUT_MILLIS));
        } else {
            refuseUndecidedRequest(request);
        }
    }

    /** Returns the requests whose keys are no longer pending, and refuses those that have timed out. Each stays until it has a reply. */
    List<Request> listDecidedRequests() {
        waitingRequests.removeIf(waiting -> waiting.request().reply().isDone());
        List<Request> decidedRequests = new ArrayList<>();
        for (WaitingRequest waiting : waitingRequests) {
            if (table.findKey(waiting.request().getKeyDigest()) == null) {
                decidedRequests.add(waiting.request());
            } else if (clock.getMonotonicMillis() >= waiting.deadlineMillis()) {
                refuseUndecidedRequest(waiting.request());
            }
        }
        return decidedRequests;
    }

    void refuseRequests(String message) {
        waitingRequests.forEach(waiting -> waiting.request().refuseAsUnavailable(message));
    }

    private static void refuseUndecidedRequest(Request request) {
        request.refuseAsUnavailable("idempotency_key=" + request.key()
                + " is pending with another payload, and has no outcome yet; this payload was not submitted");
    }
}
