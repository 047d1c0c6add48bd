package org.nauset.consensus.creation;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.unit.Unit;

/** Decides which own unit gets which envelopes, and broadcasts units and payloads. */
public abstract class PayloadSender {
    /**
     * The own unit that is being created.
     *
     * @param record takes a unit by itself, so that it always fits
     * @param isReserved it holds nonces or a clock frame, and so no envelope
     * @param isLimited the queue must keep its envelopes for now
     * @param hasOmittedEnvelopes a block has omitted the envelopes at the head of the queue
     * @param addedIntervalMillis by how much a high load has lengthened the round interval. Copies leave in that time without delaying
     *     a round.
     */
    record NextUnit(
            long round,
            UnitTime time,
            @Nullable ControlRecord record,
            boolean isReserved,
            boolean isLimited,
            boolean hasOmittedEnvelopes,
            long addedIntervalMillis) {}

    public abstract void handlePeerConnected(int peer);

    /** Returns when to call it again. */
    public abstract long sendPayloadIfDue();

    /** Passes the envelopes that are in no unit yet back to the queue, oldest first. */
    public abstract void requeueContents();

    /** True if the next unit must wait, because its header must follow a payload. */
    abstract boolean isSending();

    /** The contents that have left the queue, and are in no unit yet. */
    abstract int countStagedContents();

    /**
     * Returns the content of unit.
     *
     * @param source removes envelopes from the queue, for unit or a later one. It is called at most once.
     */
    abstract UnitContent selectContent(NextUnit unit, Supplier<UnitContent> source);

    /** Call once unit is durable. */
    abstract void broadcastUnit(Unit unit);
}
