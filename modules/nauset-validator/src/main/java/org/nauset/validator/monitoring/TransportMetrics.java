package org.nauset.validator.monitoring;

import java.util.function.IntConsumer;
import org.nauset.metrics.MetricRegistry;
import org.nauset.validator.peer.PeerStatistics;
import org.nauset.validator.peer.PeerTransport;

/** Connectivity and traffic of the peer transport. */
public final class TransportMetrics {
    private TransportMetrics() {}

    /** Returns what registers the series of one member. */
    public static IntConsumer register(MetricRegistry metrics, PeerTransport transport, int ownIndex) {
        metrics.addCounter("peer_flushes", "Writes to the sockets of all peers.", transport::getFlushCount);
        metrics.addGauge("peer_send_queue_bytes", "Heap retained by all send queues.", transport::getSendQueueBytes);
        metrics.addGauge("peer_inbox_bytes", "Messages that wait for the consensus thread.", transport::getInboxBytes);
        metrics.addGauge(
                "peer_unauthenticated_connections",
                "Accepted connections whose handshake is incomplete.",
                transport::getUnauthenticatedConnectionCount);
        return memberIndex -> {
            if (memberIndex != ownIndex) {
                registerPeer(metrics, transport, memberIndex);
            }
        };
    }

    private static void registerPeer(MetricRegistry metrics, PeerTransport transport, int peerIndex) {
        String[] labels = {"peer", Integer.toString(peerIndex)};
        PeerStatistics statistics = transport.getStatistics(peerIndex);
        metrics.addGauge(
                "peer_connected",
                "1 while the live lane is up.",
                () -> transport.isConnected(peerIndex) ? 1 : 0,
                labels);
        metrics.addCounter(
                "peer_connections",
                "Connections established on the live lane.",
                statistics::getConnectionCount,
                labels);
        metrics.addCounter("peer_sent_bytes", "Bytes sent, before encryption.", statistics::getSentBytes, labels);
        metrics.addCounter(
                "peer_received_bytes", "Bytes received, before decryption.", statistics::getReceivedBytes, labels);
        metrics.addCounter(
                "peer_dropped_frames",
                "Outbound frames dropped from a full queue.",
                statistics::getDroppedFrameCount,
                labels);
        metrics.addCounter(
                "peer_malformed_frames",
                "Inbound frames that closed a connection.",
                statistics::getMalformedFrameCount,
                labels);
        metrics.addCounter(
                "peer_throttles", "Times that a rate limit paused reading.", statistics::getThrottleCount, labels);
    }
}
