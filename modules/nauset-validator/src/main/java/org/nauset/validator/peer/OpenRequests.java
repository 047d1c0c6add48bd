package org.nauset.validator.peer;

import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.SequencedSet;
import org.nauset.consensus.message.ReplyPrefix;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

/** The unanswered block and snapshot requests to one peer. Each admits one large frame, and one decoded reply. Thread-safe. */
final class OpenRequests {
    /** Holds any bulk request, and a dealing for the largest committee. */
    static final int MAX_UNSOLICITED_FRAME_BYTES = 68 << 10;
    /** More than the core's running and overdue downloads. */
    private static final int MAX_REQUEST_COUNT = 32;

    private final SequencedSet<Long> requestIds = new LinkedHashSet<>();

    synchronized void addRequest(long requestId) {
        requestIds.add(requestId);
        if (requestIds.size() > MAX_REQUEST_COUNT) {
            requestIds.removeFirst();
        }
    }

    synchronized boolean isEmpty() {
        return requestIds.isEmpty();
    }

    /**
     * Closes the request that frame answers. Returns false for a small reply to no open request, which may be late.
     *
     * @throws MalformedException if a large frame answers no open request, which closes all of them
     */
    synchronized boolean acceptFrame(Bytes frame) {
        OptionalLong requestId = ReplyPrefix.findRequestId(frame);
        if (requestId.isPresent() && requestIds.remove(requestId.getAsLong())) {
            return true;
        }
        if (frame.getLength() > MAX_UNSOLICITED_FRAME_BYTES) {
            requestIds.clear();
            throw new MalformedException("a frame of frameBytes=" + frame.getLength() + " answers no open request");
        }
        return requestId.isEmpty();
    }
}
