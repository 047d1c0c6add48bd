package org.nauset.consensus.staging;

import java.util.BitSet;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.protocol.genesis.Committee;

/**
 * The votes for one payload or unit, as in Bracha's broadcast. If one honest validator counts a quorum of confirmations, f + 1 honest ones
 * hold the payload, and every honest one counts such a quorum two message delays later, whatever its own pacing.
 */
public final class VoteTally {
    private final Committee committee;

    /** A confirmer counts as a voter, because the first honest one has seen a quorum of holders. */
    private final BitSet voters = new BitSet();

    private final BitSet holders = new BitSet();
    private final BitSet confirmers = new BitSet();

    public VoteTally(Committee committee) {
        this.committee = committee;
    }

    /** @param flags those of {@link PayloadVotes} */
    public void addVote(int validator, int flags) {
        if ((flags & PayloadVotes.HELD) != 0) {
            holders.set(validator);
            voters.set(validator);
        }
        if ((flags & PayloadVotes.CONFIRMED) != 0) {
            confirmers.set(validator);
            voters.set(validator);
        }
    }

    /** 0 if validator has not voted. */
    public int getFlags(int validator) {
        return (holders.get(validator) ? PayloadVotes.HELD : 0)
                | (confirmers.get(validator) ? PayloadVotes.CONFIRMED : 0);
    }

    /** True if an honest validator confirms. */
    public boolean justifiesConfirmation() {
        return voters.cardinality() >= committee.getQuorumSize()
                || confirmers.cardinality() > committee.getFaultBound();
    }

    public boolean hasQuorum() {
        return confirmers.cardinality() >= committee.getQuorumSize();
    }

    void removeVotes(int validator) {
        voters.clear(validator);
        holders.clear(validator);
        confirmers.clear(validator);
    }

    BitSet copyVoters() {
        return (BitSet) voters.clone();
    }

    BitSet copyHolders() {
        return (BitSet) holders.clone();
    }
}
