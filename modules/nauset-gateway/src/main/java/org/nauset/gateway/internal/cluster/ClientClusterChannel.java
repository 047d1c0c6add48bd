package org.nauset.gateway.internal.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.nauset.client.ClientException;
import org.nauset.client.Delivery;
import org.nauset.client.gateway.AdmissionLimit;
import org.nauset.client.gateway.GatewayStatistics;
import org.nauset.client.gateway.SessionChannel;
import org.nauset.gateway.internal.port.ClusterChannel;
import org.nauset.gateway.internal.port.ClusterEvent;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.SessionId;

/** Queues what a {@link SessionChannel} reports on its event loop, for the state machine's thread. */
public final class ClientClusterChannel implements ClusterChannel {
    /** Only the replay of a long history reaches it. The receipts then pause until half of the queue is taken. */
    static final int PAUSE_EVENT_COUNT = 65_536;

    private final Runnable wakeUpHandler;
    private final BiConsumer<Long, Delivery> deliveryHandler;
    private final SessionChannel channel;

    // Both are guarded by this.
    private final Queue<ClusterEvent> events = new ArrayDeque<>();
    private boolean isPaused;

    /**
     * @param channelOpener calls a SessionChannel.open method with the listener
     * @param wakeUpHandler runs after an event is queued
     * @param deliveryHandler see {@link SessionChannel.Listener#handleDelivery}
     */
    public ClientClusterChannel(
            Function<SessionChannel.Listener, SessionChannel> channelOpener,
            Runnable wakeUpHandler,
            BiConsumer<Long, Delivery> deliveryHandler) {
        this.deliveryHandler = deliveryHandler;
        this.wakeUpHandler = wakeUpHandler;
        synchronized (this) {
            channel = channelOpener.apply(new EventListener());
        }
    }

    @Override
    public synchronized List<ClusterEvent> takeEvents(int maxCount) {
        List<ClusterEvent> taken = new ArrayList<>();
        while (taken.size() < maxCount && !events.isEmpty()) {
            taken.add(events.remove());
        }
        if (isPaused && events.size() <= PAUSE_EVENT_COUNT / 2) {
            isPaused = false;
            channel.setReceiptsPaused(false);
        }
        return taken;
    }

    @Override
    public void endSession() {
        channel.endSession();
    }

    @Override
    public void sendOpenSession(SessionId currentId, long nonce) {
        channel.sendOpenSession(currentId, nonce);
    }

    @Override
    public void startSession(SessionId sessionId, long firstSequence) {
        channel.startSession(sessionId);
    }

    @Override
    public void sendRows(List<PendingRow> rows) {
        if (!rows.isEmpty()) {
            channel.sendInstructions(
                    rows.stream().map(ClientClusterChannel::convertRow).toList());
        }
    }

    @Override
    public AdmissionLimit getAdmissionLimit() {
        return channel.getAdmissionLimit();
    }

    @Override
    public void setWaitingSubmissions(int waitingCount, long waitedMillis, long commitMillis) {
        channel.setWaitingInstructions(waitingCount, waitedMillis, commitMillis);
    }

    @Override
    public GatewayStatistics getStatistics() {
        return channel.getStatistics();
    }

    @Override
    public void close() {
        channel.close();
    }

    private static SessionChannel.Instruction convertRow(PendingRow row) {
        Attributes attributes = row.addressing()
                .withRequestDigest(row.requestDigest().encoded())
                .withDeadlineMillis(
                        row.deadline() == null
                                ? Envelope.NO_DEADLINE
                                : row.deadline().toEpochMilli());
        return new SessionChannel.Instruction(row.sequence(), row.payload(), attributes, row.isCancelRequested());
    }

    private void queueEvent(ClusterEvent event) {
        synchronized (this) {
            if (isPaused && event instanceof ClusterEvent.SessionReported) {
                // It is repeated.
                return;
            }
            events.add(event);
            if (!isPaused && events.size() >= PAUSE_EVENT_COUNT) {
                isPaused = true;
                channel.setReceiptsPaused(true);
            }
        }
        wakeUpHandler.run();
    }

    private final class EventListener implements SessionChannel.Listener {
        @Override
        public void handleReceipt(Receipt receipt) {
            queueEvent(new ClusterEvent.ReceiptVerified(receipt));
        }

        @Override
        public void handleDelivery(long ordinal, Delivery delivery) {
            deliveryHandler.accept(ordinal, delivery);
        }

        @Override
        public void handlePrunedReceipts(boolean includesRevocation) {
            handlePrunedReceipts(includesRevocation, Long.MAX_VALUE);
        }

        @Override
        public void handlePrunedReceipts(boolean includesRevocation, long prunedEndMillis) {
            queueEvent(new ClusterEvent.ReceiptsPruned(includesRevocation, prunedEndMillis));
        }

        @Override
        public void handleSessionId(SessionId sessionId) {
            queueEvent(new ClusterEvent.SessionReported(sessionId));
        }

        @Override
        public void handleAdmissionChange() {
            wakeUpHandler.run();
        }

        @Override
        public void handleClose(ClientException reason) {
            queueEvent(new ClusterEvent.ChannelFailed(reason));
        }
    }
}
