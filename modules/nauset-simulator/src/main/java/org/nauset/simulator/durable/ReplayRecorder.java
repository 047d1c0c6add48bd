package org.nauset.simulator.durable;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.client.gateway.AdmissionLimit;
import org.nauset.client.gateway.GatewayStatistics;
import org.nauset.gateway.internal.port.ClusterChannel;
import org.nauset.gateway.internal.port.ClusterEvent;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.SessionId;

/** Tells the checker which receipts an instance reads while it has no session of its own. */
final class ReplayRecorder implements ClusterChannel {
    private final ClusterChannel channel;
    private final PaymentChecker checker;
    private List<EntryLeaf> takenLeaves = List.of();
    private @Nullable Long requestedNonce;
    private boolean isReplaying = true;

    ReplayRecorder(ClusterChannel channel, PaymentChecker checker) {
        this.channel = channel;
        this.checker = checker;
    }

    @Override
    public List<ClusterEvent> takeEvents(int maxCount) {
        List<ClusterEvent> events = channel.takeEvents(maxCount);
        takenLeaves = events.stream()
                .filter(ClusterEvent.ReceiptVerified.class::isInstance)
                .map(event -> ((ClusterEvent.ReceiptVerified) event).receipt().leaf())
                .toList();
        for (EntryLeaf leaf : takenLeaves) {
            if (isOwnSessionStart(leaf)) {
                isReplaying = false;
            } else if (isReplaying) {
                checker.recordReplay(leaf);
            }
        }
        return events;
    }

    @Override
    public void endSession() {
        // The instance may not have processed all of them.
        takenLeaves.forEach(checker::recordReplay);
        requestedNonce = null;
        isReplaying = true;
        channel.endSession();
    }

    @Override
    public void sendOpenSession(SessionId currentId, long nonce) {
        requestedNonce = nonce;
        channel.sendOpenSession(currentId, nonce);
    }

    @Override
    public void startSession(SessionId sessionId, long firstSequence) {
        channel.startSession(sessionId, firstSequence);
    }

    @Override
    public void sendRows(List<PendingRow> rows) {
        channel.sendRows(rows);
    }

    @Override
    public AdmissionLimit getAdmissionLimit() {
        return channel.getAdmissionLimit();
    }

    @Override
    public void setWaitingSubmissions(int waitingCount, long waitedMillis, long commitMillis) {
        channel.setWaitingSubmissions(waitingCount, waitedMillis, commitMillis);
    }

    @Override
    public GatewayStatistics getStatistics() {
        return channel.getStatistics();
    }

    @Override
    public void close() {
        channel.close();
    }

    private boolean isOwnSessionStart(EntryLeaf leaf) {
        return leaf.kind() == EntryKind.OPEN_SESSION
                && requestedNonce != null
                && Objects.requireNonNull(leaf.attributes().getSessionStart())
                                .sessionId()
                                .nonce()
                        == requestedNonce;
    }
}
