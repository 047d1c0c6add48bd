package org.nauset.consensus.port;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.envelope.Envelope;

/** What precedes the next own unit in the order. Used on the consensus thread. */
public interface UnitAncestry {
    /** An ancestor's envelope with the same gateway, session and sequence numbers. Its signature may be unchecked. */
    @FunctionalInterface
    interface Copy {
        /** Becomes false once the copy should be in a certified block, whether or not it has become final. */
        boolean isPending();
    }

    /** The unit's block could be dated over 1 s before an envelope that was accepted after this monotonic time. */
    long getMaxAcceptedMillis();

    /** Whether the unit's block could be dated before a deadline in envelope that had passed elapsedMillis ago by the own clock. */
    boolean mayPrecedePassedDeadline(Envelope envelope, long elapsedMillis);

    /** Checks the envelope's signature under the keys of the unit's epoch. */
    boolean hasValidSignature(Envelope envelope);

    /** Whether the ancestors' clocks limit the unit's timestamp, so that its payload needs space for the own clock. */
    boolean needsClockFrame();

    /** Whether a block has used all of the envelope's sequence numbers. */
    boolean isFinal(Envelope envelope);

    @Nullable
    Copy findCopy(Envelope envelope);
}
