package org.nauset.client.gateway;

import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.RouterStatistics;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.grpc.ErrorCode;

/** The open instructions of one gateway: the only state that application threads and the event loop share. */
final class InstructionTable {
    /** Bounds a gateway's heap at twice this, for the payloads and their envelopes. */
    static final long MAX_IN_FLIGHT_BYTES = 64 << 20;

    private static final int RETRY_DELAY_MILLIS = 100;

    private final TreeMap<Long, PendingInstruction> instructions = new TreeMap<>();

    /** The numbers that are below the start's nextSequence, have been in flight, or are final. */
    private final RangeSet<Long> usedSequences = TreeRangeSet.create();

    /** The unused numbers below a receipt of an earlier process that has raised nextSequence. */
    private final RangeSet<Long> skippedSequences = TreeRangeSet.create();

    private final int sequenceWindow;
    private final int maxLimit;
    private int limit;
    /** Like limit, and at most that, for the instructions that are accepted without credit. */
    private int immediateLimit;

    private long refusedCount;
    private long nextSequence;
    private long inFlightBytes;
    private @Nullable CompletableFuture<Void> capacityFuture;
    private @Nullable ClientException closeReason;

    InstructionTable(GatewaySettings settings, int sequenceWindow, long nextSequence) {
        this.sequenceWindow = sequenceWindow;
        maxLimit = settings.maxInFlightInstructions();
        limit = maxLimit;
        immediateLimit = maxLimit;
        this.nextSequence = nextSequence;
        usedSequences.add(Range.closedOpen(-1L, nextSequence));
    }

    /**
     * Assigns the next sequence number.
     *
     * @param hasCredit true if a link can take the instruction now
     */
    synchronized PendingInstruction addNext(Bytes payload, Attributes attributes, boolean hasCredit) {
        checkCapacity(nextSequence, hasCredit ? limit : immediateLimit);
        return addInstruction(new PendingInstruction(nextSequence, payload, attributes, false, false));
    }

    /** Returns the open instruction with this number if it has the same payload, deadline and recipients. */
    synchronized PendingInstruction addSupplied(long sequence, Bytes payload, Attributes attributes) {
        PendingInstruction existing = instructions.get(sequence);
        if (existing == null) {
            checkWindow(sequence);
            checkCapacity(sequence, immediateLimit);
            return addInstruction(
                    new PendingInstruction(sequence, payload, attributes, true, usedSequences.contains(sequence)));
        }
        Attributes expected = attributes.getRequestDigest().isEmpty()
                ? existing.attributes.withRequestDigest(Bytes.EMPTY)
                : existing.attributes;
        if (!payload.equals(existing.payload) || !attributes.equals(expected)) {
            throw new IllegalArgumentException("sequence=" + sequence
                    + " is in flight with another payload or deadline, or other recipients or another request digest");
        }
        return existing;
    }

    /** The limit does not apply, because a cancellation may be what unblocks the gateway. */
    synchronized PendingInstruction addCancellation(long sequence) {
        checkOpen();
        checkWindow(sequence);
        PendingInstruction existing = instructions.get(sequence);
        return existing != null
                ? existing
                : addInstruction(new PendingInstruction(
                        sequence, null, Attributes.NONE, true, usedSequences.contains(sequence)));
    }

    /** Returns a new cancellation for each number that {@link #addNext} has skipped, and that would otherwise stay a gap. */
    synchronized List<PendingInstruction> cancelSkippedSequences() {
        if (skippedSequences.isEmpty() || closeReason != null) {
            return List.of();
        }
        return ImmutableRangeSet.copyOf(skippedSequences).asSet(DiscreteDomain.longs()).stream()
                .map(this::addCancellation)
                .toList();
    }

    synchronized PendingInstruction addInstruction(PendingInstruction instruction) {
        instructions.put(instruction.sequence, instruction);
        inFlightBytes += instruction.getPayloadBytes();
        markUsed(instruction.sequence);
        return instruction;
    }

    /** Notes that sequence is final, so that it is never assigned, and returns its open instruction if any. */
    synchronized @Nullable PendingInstruction removeInstruction(long sequence) {
        PendingInstruction instruction = instructions.remove(sequence);
        if (instruction != null) {
            inFlightBytes -= instruction.getPayloadBytes();
        } else {
            if (sequence > nextSequence) {
                skippedSequences.add(Range.closedOpen(nextSequence, sequence));
            }
            markUsed(sequence);
        }
        return instruction;
    }

    /** Notes that no number below endSequence can still become final, so that none is assigned or cancelled as a gap. */
    synchronized void closeSequencesBelow(long endSequence) {
        nextSequence = Math.max(nextSequence, endSequence);
        usedSequences.add(Range.closedOpen(-1L, endSequence));
        skippedSequences.remove(Range.closedOpen(-1L, endSequence));
    }

    /** Lowest first. */
    synchronized List<PendingInstruction> listInstructionsBelow(long endSequence) {
        return List.copyOf(instructions.headMap(endSequence).values());
    }

    /** Refuses all later instructions with reason, and returns the open ones in sequence order. */
    synchronized List<PendingInstruction> stopAdding(ClientException reason) {
        if (closeReason == null) {
            closeReason = reason;
        }
        return List.copyOf(instructions.values());
    }

    /** Like {@link #stopAdding}, and removes the open instructions. */
    synchronized List<PendingInstruction> close(ClientException reason) {
        List<PendingInstruction> openInstructions = stopAdding(reason);
        instructions.clear();
        return openInstructions;
    }

    synchronized boolean isEmpty() {
        return instructions.isEmpty();
    }

    synchronized void setLimits(int adaptiveLimit, long adaptiveImmediateLimit) {
        limit = Math.min(maxLimit, adaptiveLimit);
        immediateLimit = (int) Math.min(limit, adaptiveImmediateLimit);
    }

    synchronized boolean canAddNext() {
        return closeReason == null && hasCapacity(nextSequence, limit);
    }

    /** Counts instructions that get no number, and returns their error. */
    synchronized ClientException recordRefusals(int count, String cause) {
        if (closeReason != null) {
            return closeReason;
        }
        refusedCount += count;
        return new ClientException(ApiErrors.createError(
                ErrorCode.OVERLOADED, cause + "; the instruction was not signed", RETRY_DELAY_MILLIS));
    }

    /** Lowest first. */
    synchronized List<Long> listSequences(Predicate<PendingInstruction> filter, int maxCount) {
        return instructions.values().stream()
                .filter(filter)
                .limit(maxCount)
                .map(instruction -> instruction.sequence)
                .toList();
    }

    synchronized CompletableFuture<Void> waitForCapacity() {
        if (closeReason != null || hasCapacity(nextSequence, immediateLimit)) {
            return CompletableFuture.completedFuture(null);
        }
        if (capacityFuture == null) {
            capacityFuture = new CompletableFuture<>();
        }
        return capacityFuture.copy();
    }

    /** Completes the future of waitForCapacity if it is due, outside the lock. */
    void signalCapacity() {
        CompletableFuture<Void> future;
        synchronized (this) {
            future = capacityFuture;
            if (future == null || (closeReason == null && !hasCapacity(nextSequence, immediateLimit))) {
                return;
            }
            capacityFuture = null;
        }
        future.complete(null);
    }

    synchronized GatewayStatistics createStatistics(RouterStatistics router) {
        return GatewayStatistics.create(instructions.size(), immediateLimit, refusedCount, router);
    }

    private void markUsed(long sequence) {
        nextSequence = Math.max(nextSequence, sequence + 1);
        usedSequences.add(Range.closedOpen(sequence, sequence + 1));
        if (!skippedSequences.isEmpty()) {
            skippedSequences.remove(Range.closedOpen(sequence, sequence + 1));
        }
    }

    private long getLowestSequence(long newSequence) {
        return instructions.isEmpty() ? newSequence : instructions.firstKey();
    }

    private boolean hasCapacity(long sequence, int maxCount) {
        return inFlightBytes < MAX_IN_FLIGHT_BYTES
                && instructions.size() < maxCount
                && sequence - getLowestSequence(sequence) < sequenceWindow;
    }

    private void checkCapacity(long sequence, int maxCount) {
        checkOpen();
        // Every open instruction may be waiting for a lower number, so refusing that one could last for ever. The
        // lowest
        // unused number exceeds the limit by one at most, since it is then the lowest in flight.
        boolean mayFillGap = sequence < getLowestSequence(sequence)
                && ((instructions.size() < 2 * maxLimit && inFlightBytes < 2 * MAX_IN_FLIGHT_BYTES)
                        || (usedSequences.encloses(Range.closedOpen(-1L, sequence))
                                && !usedSequences.contains(sequence)));
        if (!mayFillGap && !hasCapacity(sequence, maxCount)) {
            throw recordRefusals(
                    1,
                    "inFlightCount=" + instructions.size() + " with inFlightBytes=" + inFlightBytes
                            + " and lowestOpenSequence=" + getLowestSequence(sequence) + " is at the gateway's limit");
        }
    }

    /** No receipt can bring such a number within the window, so the instruction would wait for ever. */
    private void checkWindow(long sequence) {
        if (sequence - nextSequence >= sequenceWindow) {
            throw new ClientException(
                    ErrorCode.BEYOND_WINDOW,
                    "sequence=" + sequence + "; expected less than sequenceWindow=" + sequenceWindow
                            + " above nextSequence=" + nextSequence
                            + ", because every lower number must be used first");
        }
    }

    private void checkOpen() {
        if (closeReason != null) {
            throw closeReason;
        }
    }
}
