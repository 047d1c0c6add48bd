package org.nauset.validator.monitoring;

import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.nauset.metrics.MetricRegistry;
import org.nauset.validator.api.ServiceStatus;
import org.nauset.validator.peer.ObserverTransport;

/** An observer's progress and links. */
public final class ObserverMetrics {
    private ObserverMetrics() {}

    /** Returns what registers the series of one member. */
    public static IntConsumer register(
            MetricRegistry metrics, Supplier<ServiceStatus> status, ObserverTransport transport) {
        ConsensusMetrics.registerChain(metrics, status);
        metrics.addCounter(
                "observer_received_bytes",
                "Blocks, snapshots and statuses received from validators.",
                transport::getReceivedBytes);
        return memberIndex -> metrics.addGauge(
                "peer_connected",
                "1 while the validator sends its statuses.",
                () -> transport.isConnected(memberIndex) ? 1 : 0,
                "peer",
                Integer.toString(memberIndex));
    }
}
