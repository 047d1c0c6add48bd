package org.nauset.gateway.internal.port;

import java.util.List;
import org.nauset.client.gateway.AdmissionLimit;
import org.nauset.client.gateway.GatewayStatistics;
import org.nauset.protocol.envelope.SessionId;

/** Signs and sends the envelopes of the instance that holds the journal, and reads its receipts. For one thread; no method blocks. */
public interface ClusterChannel extends AutoCloseable {
    /** Removes the oldest events. The receipt stream pauses while too many are queued. */
    List<ClusterEvent> takeEvents(int maxCount);

    /** Drops every envelope, and asks for the session ID until {@link #startSession}. A new channel is in this state. */
    void endSession();

    /** Signs open_session, and resends it until the next call of this method, of startSession or of endSession. */
    void sendOpenSession(SessionId currentId, long nonce);

    /** The following rows belong to sessionId, and have consecutive numbers from firstSequence. */
    void startSession(SessionId sessionId, long firstSequence);

    /**
     * Signs each row's instruction, or its cancellation if that is requested, and resends it until a receipt has its sequence
     * number. A row that is repeated with a cancel request replaces its instruction. It refuses nothing: the caller bounds the
     * rows, and keeps them within the sequence window.
     */
    void sendRows(List<PendingRow> rows);

    /** A change wakes the instance while it reports waiting submissions. */
    AdmissionLimit getAdmissionLimit();

    /**
     * Reports the submissions that wait for a higher limit.
     *
     * @param waitedMillis the age of the oldest
     * @param commitMillis how long it takes to save accepted ones
     */
    void setWaitingSubmissions(int waitingCount, long waitedMillis, long commitMillis);

    GatewayStatistics getStatistics();

    @Override
    void close();
}
