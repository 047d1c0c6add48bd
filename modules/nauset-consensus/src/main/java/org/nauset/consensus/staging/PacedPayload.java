package org.nauset.consensus.staging;

import java.util.List;
import org.nauset.consensus.ledger.Verdict;
import org.nauset.protocol.envelope.Envelope;

/** A staged payload, or that of an unconfirmed unit, for which the own vote waits in the {@link PayloadPacer}. */
public interface PacedPayload {
    int getCreator();

    PayloadCost getCost();

    /** True if it probably costs relays, or checks that cannot be made yet. It then uses more of a pool. */
    default boolean isExpensive() {
        return false;
    }

    /** Only while {@link #needsVote}. */
    List<Envelope> loadEnvelopes();

    /** True until its unit is certified, or it has expired. */
    boolean isOpen();

    /** False once it is closed, or this validator has confirmed it or will not vote. */
    boolean needsVote();

    /** VALID if this validator has found every signature valid, and otherwise the first other verdict. */
    void recordVerdict(Verdict verdict);

    /** It has passed the pacing. */
    void voteHeld();
}
