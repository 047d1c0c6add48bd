package org.nauset.validator.peer;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * One peer's latest block and snapshot requests. The next connection may lead to another process with its key, which would take a
 * reply to them for a violation. Not thread-safe.
 */
final class ReceivedRequests {
    /** More than an honest peer has open. */
    private static final int MAX_REQUEST_COUNT = 64;

    /** By request ID, true while its connection is the link's. */
    private final SequencedMap<Long, Boolean> requests = new LinkedHashMap<>();

    void addRequest(long requestId, boolean isConnectionCurrent) {
        requests.putLast(requestId, isConnectionCurrent);
        if (requests.size() > MAX_REQUEST_COUNT) {
            requests.pollFirstEntry();
        }
    }

    /** Call when the connection ends. Returns true if it has carried a request, so that a reply may be queued. */
    boolean expireRequests() {
        boolean hasRequests = requests.containsValue(true);
        requests.replaceAll((_, _) -> false);
        return hasRequests;
    }

    boolean isExpired(long requestId) {
        return !requests.getOrDefault(requestId, true);
    }
}
