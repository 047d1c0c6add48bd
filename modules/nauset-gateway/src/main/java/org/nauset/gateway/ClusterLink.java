package org.nauset.gateway;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Submission;
import org.nauset.gateway.internal.journal.JournalCounters;
import org.nauset.gateway.internal.journal.PendingRow.CancelRequest;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * A session's use of the cluster: it sends committed rows and queues the receipts.
 * Only the journal's thread calls it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback records the failure of its future.
final class ClusterLink implements AutoCloseable {
    /** Only the replay of a long history can exceed it. The next session then continues where the journal ends. */
    private static final int MAX_QUEUED_RECEIPT_COUNT = 262_144;

    private final SessionContext context;
    private final JournalCounters counters;
    private final PendingTable table;
    private final Runnable wakeUpHandler;
    private final BlockingQueue<Receipt> receipts = new LinkedBlockingQueue<>(MAX_QUEUED_RECEIPT_COUNT);
    /** By sequence number, the rows that wait for the reservation or for the gateway's in-flight limit. */
    private final NavigableMap<Long, PendingKey> unsentInstructions = new TreeMap<>();
    /** The same for key tags and requested cancellations, to which the in-flight limit does not apply. */
    private final NavigableMap<Long, PendingKey> unsentCancellations = new TreeMap<>();
    /** The open numbers of rows that another instance has displaced. */
    private final List<Long> abandonedSequences = new ArrayList<>();

    private final long inheritedFenceEndSequence;
    private final long fenceStartSequence;
    /** The numbers of the receipts that the session has taken. Cancelling one would only cause a lookup. */
    private final SequenceRuns receivedSequences = new SequenceRuns();
    /** A number leaves with its receipt, whether the receipt stream or a lookup delivers that. */
    private final Set<Long> openFenceSequences = ConcurrentHashMap.newKeySet();

    private volatile @Nullable RuntimeException failure;
    private @Nullable Gateway gateway;
    private long sentFenceEndSequence;
    private long sentMarkerEndSequence;

    ClusterLink(SessionContext context, JournalCounters counters, PendingTable table, Runnable wakeUpHandler) {
        this.context = context;
        this.counters = counters;
        this.table = table;
        this.wakeUpHandler = wakeUpHandler;
        inheritedFenceEndSequence = counters.fenceEndSequence;
        fenceStartSequence = counters.deferredEndSequence == 0 ? counters.nextSequence : counters.deferredStartSequence;
        sentFenceEndSequence = fenceStartSequence;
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
        for (Receipt receipt : taken) {
            EntryLeaf leaf = receipt.leaf();
            if (!leaf.kind().isRegistration()) {
                receivedSequences.addSequence(leaf.sequence());
                openFenceSequences.remove(leaf.sequence());
            }
        }
        return taken;
    }

    /** Whether a validator has claimed, since the last receipt, that a number within the window would add too many gaps. */
    boolean isAtGapLimit() {
        ClientException error = gateway == null ? null : gateway.getLastError();
        return error != null && error.getCode() == ErrorCode.BEYOND_WINDOW;
    }

    boolean hasQueuedReceipts() {
        return !receipts.isEmpty();
    }

    /** Whether the receipt of each fenced sequence number has been queued. */
    boolean isFenceFinal() {
        return sentFenceEndSequence >= counters.fenceEndSequence
                && abandonedSequences.isEmpty()
                && openFenceSequences.isEmpty();
    }

    /** Queues what the new or changed row has to sign next. Its instruction waits for its tag, so no loss can separate them. */
    void queueKey(PendingKey pending) {
        removeKey(pending);
        if (pending.hasOpenKeyTag || pending.isDisplaced || pending.cancelRequest != CancelRequest.NONE) {
            unsentCancellations.put(pending.getLowestOpenSequence(), pending);
        } else {
            unsentInstructions.put(pending.binding.sequence(), pending);
        }
    }

    void removeKey(PendingKey pending) {
        unsentInstructions.remove(pending.binding.sequence());
        unsentCancellations.remove(pending.binding.sequence());
        unsentCancellations.remove(pending.getLowestOpenSequence());
    }

    void addAbandonedSequence(long sequence) {
        abandonedSequences.add(sequence);
    }

    /**
     * Sends what the journal has committed.
     *
     * @param signableEndSequence no row is signed from this number on
     */
    void sendChanges(GatewayStart knownHistory, Fence fence, long signableEndSequence) {
        try {
            long endSequence = Math.min(signableEndSequence, getWindowEndSequence());
            Gateway opened = gateway == null ? openGateway(knownHistory, endSequence) : gateway;
            sendRows(opened, endSequence);
            Bytes fenceTag = fence.getTag();
            if (fenceTag != null) {
                sendFence(opened, knownHistory, fenceTag, fence.getOpenMarkerSequences());
            }
        } catch (ClientException error) {
            if (error.getCode() == ErrorCode.BEYOND_WINDOW && knownHistory.equals(HistoryDiscovery.REVOKED_HISTORY)) {
                // A revoked key needs no fence, and skips the numbers that would advance its window.
                return;
            }
            // The limits have changed since the rows were checked. The next session checks them again.
            recordFailure(
                    error.getCode() == ErrorCode.MALFORMED
                            ? new ClientException(
                                    ErrorCode.UNAVAILABLE, error.getError().getMessage())
                            : error);
        }
    }

    @Override
    public void close() {
        if (gateway != null) {
            gateway.close();
        }
    }

    /** Unlike a later submission or cancellation, a resumed one needs no lookup of an earlier receipt. */
    private Gateway openGateway(GatewayStart knownHistory, long signableEndSequence) {
        Map<Long, Bytes> payloads = new HashMap<>();
        Map<Long, Instant> deadlines = new HashMap<>();
        Map<Long, PendingKey> resumedKeys = unsentInstructions.headMap(signableEndSequence);
        resumedKeys.forEach((sequence, pending) -> {
            payloads.put(sequence, pending.payload);
            if (pending.binding.deadline() != null) {
                deadlines.put(sequence, pending.binding.deadline());
            }
        });
        resumedKeys.clear();
        if (inheritedFenceEndSequence > getWindowEndSequence()) {
            sentFenceEndSequence = Math.min(sentFenceEndSequence, getWindowEndSequence());
        }
        // The revocation of a key that was never enrolled has the ordinal that an enrolment would have.
        boolean mayLackEnrolment = knownHistory.equals(HistoryDiscovery.REVOKED_HISTORY)
                && counters.nextOrdinal == context.getFirstOrdinal();
        GatewayStart start = new GatewayStart(
                mayLackEnrolment ? 0 : counters.nextOrdinal,
                Math.max(sentFenceEndSequence, knownHistory.nextSequence()),
                payloads,
                Set.copyOf(
                        listFenceSequences(knownHistory, 0, Math.min(inheritedFenceEndSequence, sentFenceEndSequence))),
                deadlines);
        Gateway opened =
                Gateway.open(context.client(), context.credentials(), context.gatewaySettings(), start, receipt -> {
                    receipts.add(receipt);
                    wakeUpHandler.run();
                });
        gateway = opened;
        opened.waitForTermination().thenAccept(this::recordFailure);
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

    /** In sequence order, which leaves the fewest gaps. */
    private void sendRows(Gateway opened, long signableEndSequence) {
        boolean isFull = false;
        while (true) {
            long cancelledSequence = getFirstSequence(unsentCancellations);
            long sequence = Math.min(cancelledSequence, isFull ? Long.MAX_VALUE : getFirstSequence(unsentInstructions));
            if (sequence >= signableEndSequence) {
                return;
            }
            if (sequence == cancelledSequence) {
                PendingKey pending = Objects.requireNonNull(unsentCancellations.get(sequence));
                if (!trySend(pending, () -> opened.cancel(sequence, pending.createNextTag()))) {
                    return;
                }
            } else {
                PendingKey pending = Objects.requireNonNull(unsentInstructions.get(sequence));
                isFull = !trySend(pending, () -> opened.submit(sequence, pending.payload, pending.binding.deadline()));
            }
        }
    }

    /** After a refusal, the next receipt or heartbeat causes another attempt. */
    private boolean trySend(PendingKey pending, Supplier<Submission> sender) {
        try {
            watchOutcome(pending, sender.get());
            removeKey(pending);
            return true;
        } catch (ClientException error) {
            if (error.getCode() != ErrorCode.OVERLOADED && error.getCode() != ErrorCode.BEYOND_WINDOW) {
                throw error;
            }
            return false;
        }
    }

    private void sendFence(Gateway opened, GatewayStart knownHistory, Bytes tag, NavigableSet<Long> markerSequences) {
        abandonedSequences.forEach(sequence -> cancelFenceSequence(opened, sequence, Bytes.EMPTY));
        abandonedSequences.clear();
        long endSequence = Math.min(
                markerSequences.isEmpty() ? counters.fenceEndSequence : counters.deferredStartSequence,
                getWindowEndSequence());
        if (sentFenceEndSequence < endSequence) {
            for (long sequence : listFenceSequences(knownHistory, sentFenceEndSequence, endSequence)) {
                Bytes innerTag = (sequence == fenceStartSequence && !tag.isEmpty())
                        ? context.createFenceStartTag()
                        : Bytes.EMPTY;
                cancelFenceSequence(opened, sequence, sequence == counters.fenceEndSequence - 1 ? tag : innerTag);
            }
            sentFenceEndSequence = endSequence;
        }
        for (long sequence : markerSequences.headSet(getWindowEndSequence())) {
            if (sequence >= sentMarkerEndSequence) {
                cancelFenceSequence(opened, sequence, tag);
                sentMarkerEndSequence = sequence + 1;
            }
        }
    }

    private void cancelFenceSequence(Gateway opened, long sequence, Bytes tag) {
        if (!receivedSequences.containsSequence(sequence)) {
            watchFence(opened.cancel(sequence, tag));
        }
    }

    /** The numbers of the range that may be open and have no pending row. */
    private List<Long> listFenceSequences(GatewayStart knownHistory, long firstSequence, long endSequence) {
        if (knownHistory.equals(HistoryDiscovery.REVOKED_HISTORY)) {
            // A revoked key orders nothing, but one late envelope makes the gateway ask other validators for its
            // receipts.
            return firstSequence == sentFenceEndSequence && firstSequence < endSequence
                    ? List.of(firstSequence)
                    : List.of();
        }
        return Stream.concat(
                        knownHistory.cancelledSequences().stream().sorted(),
                        LongStream.range(Math.max(firstSequence, knownHistory.nextSequence()), endSequence)
                                .boxed())
                .filter(sequence ->
                        sequence >= firstSequence && sequence < endSequence && table.findBySequence(sequence) == null)
                .toList();
    }

    /** A higher number could not become final before the lowest row, and would only fill the gateway's in-flight limit. */
    private long getWindowEndSequence() {
        return table.getCount() == 0 ? Long.MAX_VALUE : table.getLowestSequence() + context.getSequenceWindow();
    }

    private static long getFirstSequence(NavigableMap<Long, PendingKey> keys) {
        return keys.isEmpty() ? Long.MAX_VALUE : keys.firstKey();
    }

    private void watchFence(Submission cancellation) {
        openFenceSequences.add(cancellation.sequence());
        watchSubmission(cancellation, receipt -> {
            if (openFenceSequences.remove(cancellation.sequence()) && openFenceSequences.isEmpty()) {
                wakeUpHandler.run();
            }
        });
    }

    /** Callers need not wait for the receipt's commit, because after a crash the cluster delivers the same receipt again. */
    private void watchOutcome(PendingKey pending, Submission submission) {
        watchSubmission(submission, receipt -> {
            if (submission.sequence() == pending.binding.sequence()
                    && pending.matchesReceipt(receipt)
                    && !Tags.isUntaggedCancellation(receipt.leaf())) {
                pending.completeWaiters(receipt);
            }
        });
    }

    private void watchSubmission(Submission submission, Consumer<Receipt> receiptHandler) {
        submission.outcome().whenComplete((outcome, error) -> {
            if (error == null) {
                receiptHandler.accept(outcome.receipt());
            } else {
                recordFailure(error);
            }
        });
    }

    private void recordFailure(Throwable error) {
        failure = error instanceof RuntimeException cause ? cause : new IllegalStateException(error);
        wakeUpHandler.run();
    }
}
