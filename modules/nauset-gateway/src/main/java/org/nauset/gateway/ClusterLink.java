package org.nauset.gateway;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Submission;
import org.nauset.gateway.internal.journal.JournalCounters;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * A session's use of the cluster: it discovers where the key's history ends, sends committed rows and queues the receipts.
 * Only the journal's thread calls it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback records the failure of its future.
final class ClusterLink implements AutoCloseable {
    private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(60);
    /** Only the replay of a long history can exceed it. The next session then continues where the journal ends. */
    private static final int MAX_QUEUED_RECEIPT_COUNT = 262_144;
    /** It ends at the revocation's receipt, whatever that ordinal is. */
    private static final GatewayStart REVOKED_HISTORY =
            new GatewayStart(ByteReader.MAX_COUNTER - 1, 0, Map.of(), Set.of());

    private final SessionContext context;
    private final Runnable wakeUpHandler;
    private final Thread discoveryThread = new Thread(this::discoverHistory, "nauset-journal-discovery");
    private final BlockingQueue<Receipt> receipts = new LinkedBlockingQueue<>(MAX_QUEUED_RECEIPT_COUNT);
    /** Committed rows that the gateway's in-flight limit has refused so far. */
    private final Queue<PendingKey> unsentKeys = new ArrayDeque<>();

    private final AtomicInteger openFenceCount = new AtomicInteger();
    private volatile @Nullable GatewayStart history;
    private volatile @Nullable RuntimeException failure;
    private @Nullable Gateway gateway;
    private long sentFenceEndSequence;

    ClusterLink(SessionContext context, Runnable wakeUpHandler) {
        this.context = context;
        this.wakeUpHandler = wakeUpHandler;
    }

    void startDiscovery() {
        discoveryThread.setDaemon(true);
        discoveryThread.start();
    }

    /** The end of the key's history according to a quorum, or null until one has answered. */
    @Nullable
    GatewayStart getHistory() {
        return history;
    }

    @Nullable
    Gateway getGateway() {
        return gateway;
    }

    List<Receipt> takeReceipts(int maxCount) {
        // A failure follows the receipts that were queued before it, of which a revocation may be the last.
        RuntimeException earlierFailure = failure;
        List<Receipt> taken = new ArrayList<>();
        if (receipts.drainTo(taken, maxCount) == 0 && earlierFailure != null) {
            throw earlierFailure;
        }
        return taken;
    }

    boolean hasQueuedReceipts() {
        return !receipts.isEmpty();
    }

    boolean hasUnsentKeys() {
        return !unsentKeys.isEmpty();
    }

    /** Whether the receipt of each fenced sequence number has been queued. */
    boolean isFenceFinal(long fenceEndSequence) {
        return sentFenceEndSequence >= fenceEndSequence && openFenceCount.get() == 0;
    }

    /** Sends what the journal has just committed. The first call after the discovery sends every pending row. */
    void sendChanges(
            GatewayStart knownHistory, JournalCounters counters, PendingTable table, List<PendingKey> changedKeys) {
        Gateway opened = gateway == null ? openGateway(knownHistory, counters, table) : gateway;
        try {
            takeFenceSequences(knownHistory, counters.fenceEndSequence, table)
                    .forEach(sequence -> watchFence(opened.cancel(sequence)));
            for (PendingKey pending : changedKeys) {
                if (pending.isCancelRequested) {
                    watchOutcome(pending, opened.cancel(pending.binding.sequence()));
                } else {
                    unsentKeys.add(pending);
                }
            }
            for (; !unsentKeys.isEmpty(); unsentKeys.remove()) {
                PendingKey pending = unsentKeys.element();
                if (!pending.isCancelRequested) {
                    watchOutcome(
                            pending,
                            opened.submit(pending.binding.sequence(), pending.payload, pending.binding.deadline()));
                }
            }
        } catch (ClientException error) {
            // After OVERLOADED, the next receipt or heartbeat causes another attempt.
            if (error.getCode() != ErrorCode.OVERLOADED) {
                recordFailure(error);
            }
        }
    }

    @Override
    public void close() {
        discoveryThread.interrupt();
        if (gateway != null) {
            gateway.close();
        }
    }

    private void discoverHistory() {
        try {
            history = GatewayStart.discover(context.client(), context.credentials(), DISCOVERY_TIMEOUT);
        } catch (RuntimeException exception) {
            if (exception instanceof ClientException error && error.getCode() == ErrorCode.REVOKED) {
                history = REVOKED_HISTORY;
            } else {
                failure = exception;
            }
        }
        wakeUpHandler.run();
    }

    private Gateway openGateway(GatewayStart knownHistory, JournalCounters counters, PendingTable table) {
        Map<Long, Bytes> payloads = new HashMap<>();
        Map<Long, Instant> deadlines = new HashMap<>();
        Set<Long> cancelledSequences = new HashSet<>();
        for (PendingKey pending : table.listKeys()) {
            if (pending.isCancelRequested) {
                cancelledSequences.add(pending.binding.sequence());
            } else {
                payloads.put(pending.binding.sequence(), pending.payload);
                if (pending.binding.deadline() != null) {
                    deadlines.put(pending.binding.sequence(), pending.binding.deadline());
                }
            }
        }
        long nextSequence = Math.max(counters.nextSequence, knownHistory.nextSequence());
        // Unlike a later cancellation, a resumed one needs no lookup of an earlier receipt.
        cancelledSequences.addAll(takeFenceSequences(knownHistory, counters.fenceEndSequence, table));
        Gateway opened = Gateway.open(
                context.client(),
                context.credentials(),
                context.gatewaySettings(),
                new GatewayStart(counters.nextOrdinal, nextSequence, payloads, cancelledSequences, deadlines),
                receipt -> {
                    receipts.add(receipt);
                    wakeUpHandler.run();
                });
        gateway = opened;
        for (Submission resumed : opened.getResumedSubmissions()) {
            PendingKey pending = table.findBySequence(resumed.sequence());
            if (pending == null) {
                watchFence(resumed);
            } else {
                watchOutcome(pending, resumed);
            }
        }
        return opened;
    }

    /** The fenced numbers that may be open, have no pending row, and were not returned earlier. */
    private List<Long> takeFenceSequences(GatewayStart knownHistory, long endSequence, PendingTable table) {
        long firstSequence = sentFenceEndSequence;
        sentFenceEndSequence = endSequence;
        if (firstSequence == endSequence || knownHistory.equals(REVOKED_HISTORY)) {
            return List.of();
        }
        return Stream.concat(
                        knownHistory.cancelledSequences().stream().sorted(),
                        LongStream.range(knownHistory.nextSequence(), endSequence)
                                .boxed())
                .filter(sequence ->
                        sequence >= firstSequence && sequence < endSequence && table.findBySequence(sequence) == null)
                .toList();
    }

    private void watchFence(Submission cancellation) {
        openFenceCount.incrementAndGet();
        watchSubmission(cancellation, receipt -> {
            if (openFenceCount.decrementAndGet() == 0) {
                wakeUpHandler.run();
            }
        });
    }

    /** Callers need not wait for the receipt's commit, because after a crash the cluster delivers the same receipt again. */
    private void watchOutcome(PendingKey pending, Submission submission) {
        watchSubmission(submission, receipt -> {
            if (pending.matchesReceipt(receipt)) {
                pending.completeWaiters(receipt);
            }
        });
    }

    private void watchSubmission(Submission submission, Consumer<Receipt> receiptHandler) {
        submission.outcome().whenComplete((outcome, error) -> {
            if (error == null) {
                receiptHandler.accept(outcome.receipt());
            } else {
                recordFailure(error instanceof RuntimeException cause ? cause : new IllegalStateException(error));
            }
        });
    }

    private void recordFailure(RuntimeException exception) {
        failure = exception;
        wakeUpHandler.run();
    }
}
