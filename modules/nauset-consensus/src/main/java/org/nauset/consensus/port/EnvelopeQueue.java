package org.nauset.consensus.port;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.Unit;

/**
 * The verified envelopes that this validator has accepted, called on the consensus thread. Each list that
 * takeEnvelopes returns is later passed, as the same object, to exactly one of splitEnvelopes, requeueEnvelopes and completeEnvelopes.
 */
public interface EnvelopeQueue {
    boolean isEmpty();

    /** From 0 to 1, how much the client API lacks CPU time. Longer rounds leave it more. */
    default double getCpuShortage() {
        return 0;
    }

    /** Asks the gateways, for the next few seconds, to use other validators, because this one is slower than those. */
    default void redirectGateways() {}

    /** Called before each own unit. */
    void updateLoad(ClusterLoad load);

    /**
     * Removes envelopes for the next unit, as many as one UnitPayloadBuilder accepts, with each gateway's ordered ones in arrival order.
     * It omits those that ancestry already holds. Each is validly signed and in the right format for the current epoch.
     */
    List<Envelope> takeEnvelopes(UnitAncestry ancestry);

    /**
     * Replaces a list from takeEnvelopes with parts, each of which is later requeued or completed by itself.
     *
     * @param parts together they hold each element of envelopes once. The first stays in the own unit, and only it may be empty.
     */
    void splitEnvelopes(List<Envelope> envelopes, List<List<Envelope>> parts);

    /** Their unit can no longer be ordered, or its block has omitted them, so they are queued again. */
    void requeueEnvelopes(List<Envelope> envelopes);

    /** Their unit is in a certified block. outcomes has one element per envelope. */
    void completeEnvelopes(List<Envelope> envelopes, List<EnvelopeOutcome> outcomes);

    /**
     * Unless the result is null, the next unit holds it in place of envelopes, and is passed to {@link #recordNonceUnit}.
     *
     * @param hasOtherEnvelopes true if envelopes outside this queue wait for a unit
     */
    default @Nullable Digest takeNonceRoot(boolean hasOtherEnvelopes) {
        return null;
    }

    default void recordNonceUnit(Unit unit) {}
}
