package org.nauset.consensus.forwarding;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.protocol.envelope.Envelope;

/**
 * The lists that have left the {@link EnvelopeQueue}, until each is returned. A list with a batch that has timed out is requeued
 * as a whole, and the queue drops its final envelopes. So a forwarded envelope counts against the own queue's limits until it is
 * final, and no proxy can make it disappear.
 */
final class OpenLists {
    /**
     * A batch times out this long after the own unit that followed it through the uplink was certified. So neither slow rounds
     * nor a queue on the own uplink count against a proxy.
     */
    private static final int TIMEOUT_HEIGHTS = 4;

    private static final long MIN_TIMEOUT_MILLIS = 300;

    private final EnvelopeQueue queue;
    private final ForwardingHandler.Callbacks callbacks;
    private final Predicate<Envelope> isExecutable;
    private final FailedAttempts attempts;

    /** Oldest first. It has at most one element per own unit above the floor. */
    private final List<TakenList> lists = new ArrayList<>();

    private long timeoutCount;

    /** @param isExecutable false for an envelope that a block would skip, which is no fault of its proxy */
    OpenLists(
            EnvelopeQueue queue,
            ForwardingHandler.Callbacks callbacks,
            Predicate<Envelope> isExecutable,
            FailedAttempts attempts) {
        this.queue = queue;
        this.callbacks = callbacks;
        this.isExecutable = isExecutable;
        this.attempts = attempts;
    }

    void addList(TakenList list) {
        lists.add(list);
    }

    boolean hasOpenBatches() {
        return lists.stream().anyMatch(list -> !list.batches.isEmpty());
    }

    long getTimeoutCount() {
        return timeoutCount;
    }

    /** @param stagedEnvelopes the content of a later unit, or empty */
    @SuppressWarnings("ReferenceEquality") // EnvelopeQueue identifies a unit's envelopes by the list object.
    void recordOwnRound(long round, List<Envelope> stagedEnvelopes) {
        for (TakenList list : lists) {
            if (list.unitEnvelopes != stagedEnvelopes) {
                list.round = Math.min(list.round, round);
            }
        }
    }

    void completeUnit(List<Envelope> unitEnvelopes, List<EnvelopeOutcome> outcomes) {
        TakenList list = closeUnit(unitEnvelopes);
        for (int index = 0; index < Math.min(outcomes.size(), list.keptIndexes.size()); index++) {
            list.outcomes[list.keptIndexes.get(index)] = outcomes.get(index);
        }
        if (list.batches.isEmpty() && list.hasAllOutcomes()) {
            returnList(list);
        }
    }

    /** The units of all earlier lists have been returned. */
    void requeueUnit(List<Envelope> unitEnvelopes) {
        TakenList list = closeUnit(unitEnvelopes);
        if (!list.keptIndexes.isEmpty()) {
            returnListsThrough(list);
        }
    }

    /** @param settledRound own units up to this round are in certified blocks, or were overtaken by one that is, or are below the floor */
    void settleBatches(long height, long settledRound, long nowMillis, IntPredicate isConnected) {
        TakenList newestFailed = null;
        for (TakenList list : List.copyOf(lists)) {
            if (list.round <= settledRound && list.certifiedHeight == Long.MAX_VALUE) {
                list.certifiedHeight = height;
                list.certifiedMillis = nowMillis;
            }
            boolean isCertified = height >= list.certifiedHeight;
            boolean isOverdue = height - TIMEOUT_HEIGHTS >= list.certifiedHeight
                    && nowMillis >= list.certifiedMillis + MIN_TIMEOUT_MILLIS;
            list.batches.removeIf(batch -> {
                boolean isLost = batch.proxy.hasFailedSince(batch.sentMillis) || !isConnected.test(batch.proxy.peer);
                return settleBatch(list, batch, isOverdue || (isCertified && isLost), nowMillis);
            });
            if (list.batches.isEmpty() && list.unitEnvelopes == null && list.hasAllOutcomes()) {
                returnList(list);
            } else if (list.batches.isEmpty() && isCertified && hasMissingForwardedOutcome(list)) {
                newestFailed = list;
            }
        }
        if (newestFailed != null && !hasOpenBatchBefore(newestFailed)) {
            callbacks.requeueOwnUnits(newestFailed.round);
            returnListsThrough(newestFailed);
        }
    }

    /** Call after all own units have been returned. */
    void returnAllLists() {
        List.copyOf(lists).forEach(this::returnList);
    }

    private static boolean hasMissingForwardedOutcome(TakenList list) {
        long missingCount = Arrays.stream(list.outcomes).filter(Objects::isNull).count();
        return missingCount > (list.unitEnvelopes == null ? 0 : list.keptIndexes.size());
    }

    private boolean hasOpenBatchBefore(TakenList list) {
        return lists.subList(0, lists.indexOf(list)).stream().anyMatch(earlier -> !earlier.batches.isEmpty());
    }

    /** Returns true if batch is closed. */
    private boolean settleBatch(TakenList list, Batch batch, boolean isOverdue, long nowMillis) {
        batch.runs.removeIf(run -> settleRun(list, run));
        if (batch.runs.isEmpty()) {
            batch.proxy.recordSuccess(batch.sentMillis);
        } else if (isOverdue) {
            timeoutCount++;
            batch.runs.forEach(run -> recordFailedRun(list, batch, run, nowMillis));
        } else {
            return false;
        }
        batch.proxy.recordClosedBatch();
        return true;
    }

    private boolean settleRun(TakenList list, Run run) {
        for (int index : run.indexes) {
            if (list.outcomes[index] == null) {
                list.outcomes[index] = callbacks.findSettledOutcome(list.envelopes.get(index));
                if (list.outcomes[index] == null) {
                    return false;
                }
            }
        }
        return true;
    }

    private void recordFailedRun(TakenList list, Batch batch, Run run, long nowMillis) {
        FailedAttempts.Attempt attempt =
                new FailedAttempts.Attempt(batch.sentMillis, nowMillis, run.previousAttempt != null);
        run.indexes.forEach(index -> attempts.addAttempt(list.envelopes.get(index), attempt));
        if (isExecutable.test(list.envelopes.get(run.indexes.getLast()))) {
            batch.proxy.recordTimeout(batch.sentMillis, nowMillis);
        }
    }

    @SuppressWarnings("ReferenceEquality") // EnvelopeQueue identifies a unit's envelopes by the list object.
    private TakenList closeUnit(List<Envelope> unitEnvelopes) {
        TakenList list = lists.stream()
                .filter(candidate -> candidate.unitEnvelopes == unitEnvelopes)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("list of envelopeCount=" + unitEnvelopes.size()
                        + " is in no open unit; expected a list from takeEnvelopes, returned once"));
        list.unitEnvelopes = null;
        return list;
    }

    /** The queue gets lists back in the order in which it gave them. Does nothing if last has been returned. */
    private void returnListsThrough(TakenList last) {
        List.copyOf(lists.subList(0, lists.indexOf(last) + 1)).forEach(this::returnList);
    }

    private void returnList(TakenList list) {
        lists.remove(list);
        for (Batch batch : list.batches) {
            batch.proxy.recordClosedBatch();
            batch.runs.forEach(run -> settleRun(list, run));
        }
        if (list.envelopes.isEmpty()) {
            return;
        }
        if (list.hasAllOutcomes()) {
            queue.completeEnvelopes(
                    list.envelopes,
                    Arrays.stream(list.outcomes).map(Objects::requireNonNull).toList());
        } else {
            queue.requeueEnvelopes(list.envelopes);
        }
    }
}
