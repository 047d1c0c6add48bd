package org.nauset.consensus.acknowledgement;

import java.util.List;
import java.util.function.Consumer;
import org.nauset.consensus.ledger.Verdict;
import org.nauset.consensus.staging.PacedPayload;
import org.nauset.consensus.staging.PayloadCost;
import org.nauset.protocol.envelope.Envelope;

/** A unit that is released by the pacer alone, because nobody demands staging. Its signatures are checked after that, as usual. */
record UnstagedUnit(UnitVote vote, Consumer<UnitVote> listener) implements PacedPayload {
    @Override
    public int getCreator() {
        return vote.getCreator();
    }

    @Override
    public PayloadCost getCost() {
        return vote.getCost();
    }

    @Override
    public List<Envelope> loadEnvelopes() {
        return List.of();
    }

    @Override
    public boolean isOpen() {
        return vote.isOpen();
    }

    @Override
    public boolean needsVote() {
        return isOpen() && vote.state.isDeferred && !vote.isPassed;
    }

    @Override
    public void recordVerdict(Verdict verdict) {}

    @Override
    public void voteHeld() {
        vote.isPassed = true;
        listener.accept(vote);
    }
}
