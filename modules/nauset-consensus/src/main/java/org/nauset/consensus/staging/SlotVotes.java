package org.nauset.consensus.staging;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.genesis.Committee;

/** The votes for the payloads of one creator and round. At most one of those gets a quorum, so only each sender's latest vote is kept. */
final class SlotVotes {
    private final Committee committee;
    private VoteTally tally;

    /** By sender, until a payload is selected. */
    private long @Nullable [] digestPrefixes;

    private long selectedPrefix;

    SlotVotes(Committee committee) {
        this.committee = committee;
        tally = new VoteTally(committee);
        digestPrefixes = new long[committee.getValidatorCount()];
    }

    /** Returns true if this vote has selected its payload, which this validator must then confirm. */
    boolean addVote(int sender, long digestPrefix, int flags) {
        long[] prefixes = digestPrefixes;
        if (prefixes == null) {
            tally.addVote(sender, digestPrefix == selectedPrefix ? flags : 0);
            return false;
        }
        if (prefixes[sender] != digestPrefix) {
            prefixes[sender] = digestPrefix;
            tally.removeVotes(sender);
        }
        tally.addVote(sender, flags);
        if (!tally.justifiesConfirmation()) {
            return false;
        }
        VoteTally matching = new VoteTally(committee);
        for (int voter = 0; voter < prefixes.length; voter++) {
            matching.addVote(voter, prefixes[voter] == digestPrefix ? tally.getFlags(voter) : 0);
        }
        if (matching.justifiesConfirmation()) {
            tally = matching;
            selectedPrefix = digestPrefix;
            digestPrefixes = null;
        }
        return hasSelection();
    }

    boolean hasSelection() {
        return digestPrefixes == null;
    }

    /** Only if {@link #hasSelection}. */
    long getSelectedPrefix() {
        return selectedPrefix;
    }

    /** The payload of validator's latest vote. */
    long getVotedPrefix(int validator) {
        return digestPrefixes == null ? selectedPrefix : digestPrefixes[validator];
    }

    boolean isSelected(long digestPrefix) {
        return hasSelection() && selectedPrefix == digestPrefix;
    }

    /** True if the selected payload has a quorum of confirmations. */
    boolean hasQuorum() {
        return hasSelection() && tally.hasQuorum();
    }

    int getFlags(int validator, long digestPrefix) {
        return getVotedPrefix(validator) == digestPrefix ? tally.getFlags(validator) : 0;
    }

    BitSet copyHolders() {
        return tally.copyHolders();
    }
}
