package org.nauset.validator.monitoring;

import java.util.Locale;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.nauset.metrics.MetricRegistry;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.validator.api.ApiServer;
import org.nauset.validator.api.ResourceKind;
import org.nauset.validator.api.ServiceStatus;
import org.nauset.validator.api.TrafficCounters;
import org.nauset.validator.api.fairness.Account;
import org.nauset.validator.submission.SubmissionQueue;
import org.nauset.validator.submission.SubmissionStatistics;

/** Clients, submissions and disk space. */
public final class ServiceMetrics {
    private ServiceMetrics() {}

    /** Returns what registers the series of one member. */
    public static IntConsumer register(
            MetricRegistry metrics, ApiServer server, SubmissionQueue submissions, Supplier<ServiceStatus> status) {
        metrics.addGauge(
                "block_time_lag_seconds",
                "The wall clock minus the newest block's timestamp.",
                server::computeBlockTimeLagSeconds);
        metrics.addGauge("client_connections", "Open client connections.", server::getConnectionCount);
        metrics.addGauge("client_streams", "Open client streams.", server::getReceiptStreamCount, "kind", "receipts");
        metrics.addGauge("client_streams", "Open client streams.", server::getEntryStreamCount, "kind", "entries");
        metrics.addGauge("client_streams", "Open client streams.", server::getObserverStreamCount, "kind", "observers");
        metrics.addCounter(
                "observer_sent_bytes",
                "Blocks, snapshots and statuses sent to observers.",
                server::getObserverSentBytes);
        metrics.addCounter(
                "client_buffer_overflows",
                "Client connections closed at the limit on buffered bytes.",
                () -> server.getResources().getEvictionCount(ResourceKind.BUFFERED_BYTES));
        for (ResourceKind kind : ResourceKind.values()) {
            metrics.addCounter(
                    "client_evictions",
                    "Client connections closed to free a shared resource.",
                    () -> server.getResources().getEvictionCount(kind),
                    "resource",
                    kind.getLabel());
        }
        registerMember(metrics, server, Account.UNAUTHENTICATED);
        for (ErrorCode code : ErrorCode.values()) {
            if (code != ErrorCode.UNRECOGNIZED && code.getNumber() != 0) {
                metrics.addCounter(
                        "refusals",
                        "Refused envelopes and calls.",
                        () -> server.getCounters().getRefusalCount(code),
                        "code",
                        code.name().toLowerCase(Locale.ROOT));
            }
        }
        registerSubmissions(metrics, submissions::getStatistics, server.getCounters());
        metrics.addGauge(
                "disk_stored_bytes", "Size of the log.", () -> status.get().storedBytes());
        metrics.addGauge(
                "disk_free_bytes",
                "Free space in the data directory.",
                () -> status.get().freeDiskBytes());
        metrics.addGauge(
                "disk_nearly_full",
                "1 while submissions are refused for lack of space.",
                () -> status.get().isDiskNearlyFull() ? 1 : 0);
        return CreditMetrics.register(metrics, submissions.getCredit())
                .andThen(memberIndex -> registerMember(metrics, server, memberIndex));
    }

    private static void registerMember(MetricRegistry metrics, ApiServer server, int memberIndex) {
        String member = memberIndex == Account.UNAUTHENTICATED ? "unauthenticated" : Integer.toString(memberIndex);
        metrics.addCounter(
                "member_refusals",
                "Refused envelopes and calls.",
                () -> server.getCounters().getMemberRefusalCount(memberIndex),
                "member",
                member);
        metrics.addGauge(
                "member_outdated_clients",
                "Keys that have called within a day, and whose programs lack a protocol version that clients need. The"
                        + " log names each once.",
                () -> server.getCounters().getOutdatedClients().countClients(memberIndex),
                "member",
                member);
        metrics.addCounter(
                "member_service_cpu_seconds",
                "CPU time of handshakes, unary calls, replays and entry streams.",
                () -> (double) server.getServiceCpuNanos(memberIndex) / 1e9,
                "member",
                member);
        for (ResourceKind kind : ResourceKind.values()) {
            if (kind == ResourceKind.BUFFERED_BYTES
                    || (kind == ResourceKind.HANDSHAKES) == (memberIndex == Account.UNAUTHENTICATED)) {
                metrics.addGauge(
                        "member_resource_usage",
                        "The amount held of a resource that clients share.",
                        () -> server.getResources().getAmount(kind, memberIndex),
                        "member",
                        member,
                        "resource",
                        kind.getLabel());
            }
        }
        if (memberIndex != Account.UNAUTHENTICATED) {
            metrics.addCounter(
                    "member_envelopes_received",
                    "Submitted envelopes, accepted or not.",
                    () -> server.getCounters().getReceivedEnvelopeCount(memberIndex),
                    "member",
                    member);
            metrics.addGauge(
                    "reader_lag_entries",
                    "Certified entries that the member's slowest reader has not been sent.",
                    () -> server.computeReaderLag(memberIndex),
                    "member",
                    member);
        }
    }

    private static void registerSubmissions(
            MetricRegistry metrics, Supplier<SubmissionStatistics> statistics, TrafficCounters counters) {
        metrics.addCounter(
                "envelopes_accepted",
                "Envelopes accepted from gateways.",
                () -> statistics.get().acceptedCount() + counters.getMergedEnvelopeCount());
        metrics.addCounter(
                "envelopes_duplicate",
                "Envelopes that were already accepted.",
                () -> statistics.get().duplicateCount());
        metrics.addCounter(
                "envelopes_omitted",
                "Accepted envelopes that another validator's copy made final.",
                () -> statistics.get().omittedCount());
        metrics.addCounter(
                "envelopes_requeued",
                "Envelopes whose unit was not ordered.",
                () -> statistics.get().requeuedCount());
        metrics.addCounter(
                "envelopes_skipped",
                "Accepted envelopes that a block skipped.",
                () -> statistics.get().skippedCount());
        metrics.addGauge(
                "envelopes_queued",
                "Accepted envelopes that are not yet in a unit.",
                () -> statistics.get().queuedCount());
        metrics.addGauge(
                "admission_outstanding_bytes",
                "Cost of the envelopes that are not yet final.",
                () -> statistics.get().outstandingCost());
        metrics.addGauge(
                "unit_budget_bytes",
                "The cost that one own unit may take; it falls under overload.",
                () -> statistics.get().unitBudgetCost());
    }
}
