package org.nauset.consensus.staging;

import java.util.List;
import org.nauset.consensus.ledger.Verdict;
import org.nauset.protocol.envelope.Envelope;

/** A staged payload, or that of an unconfirmed unit, for which the own vote waits in the {@link PayloadPacer}. */
public interface PacedPayload {
    int getCreator();

    PayloadCost getCost();

    /** Only while {@link #needsVote}. */
    List<Envelope> loadEnvelopes();

    /** True until its unit is certified, or it has expired. */
    boolean isOpen();

    /** False once it is closed, or this validator has confirmed it or will not vote. */
    boolean needsVote();

    /** VALID if this validator has found every signature valid, and INVALID if one is not. */
    void recordVerdict(Verdict verdict);

    /** It has passed the pacing. */
    void voteHeld();
}
