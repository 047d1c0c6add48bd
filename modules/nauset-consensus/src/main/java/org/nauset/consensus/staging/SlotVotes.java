package org.nauset.consensus.staging;

import java.util.BitSet;
import java.util.Collections;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.Committee;

/** The votes for the payloads of one creator and round. At most one of those gets a quorum, so only each sender's latest vote is kept. */
final class SlotVotes {
    private final Committee committee;
    private VoteTally tally;

    /** By sender, until a payload is selected. */
    private Digest @Nullable [] digestPrefixes;

    /** That of the selected payload, or until then of the latest vote. Equal prefixes share it. */
    private Digest latestPrefix = Digest.ZERO;

    SlotVotes(Committee committee) {
        this.committee = committee;
        tally = new VoteTally(committee);
        digestPrefixes =
                Collections.nCopies(committee.getValidatorCount(), Digest.ZERO).toArray(Digest[]::new);
    }

    /** Returns true if this vote has selected its payload, which this validator must then confirm. */
    boolean addVote(int sender, Digest digest, int flags) {
        Digest[] prefixes = digestPrefixes;
        if (prefixes == null) {
            tally.addVote(sender, isSelected(digest) ? flags : 0);
            return false;
        }
        if (!PayloadKey.haveEqualPrefixes(latestPrefix, digest)) {
            latestPrefix = digest;
        }
        if (!PayloadKey.haveEqualPrefixes(prefixes[sender], digest)) {
            prefixes[sender] = latestPrefix;
            tally.removeVotes(sender);
        }
        tally.addVote(sender, flags);
        if (!tally.justifiesConfirmation()) {
            return false;
        }
        VoteTally matching = new VoteTally(committee);
        for (int voter = 0; voter < prefixes.length; voter++) {
            matching.addVote(voter, getFlags(voter, digest));
        }
        if (matching.justifiesConfirmation()) {
            tally = matching;
            digestPrefixes = null;
        }
        return hasSelection();
    }

    boolean hasSelection() {
        return digestPrefixes == null;
    }

    /** The payload of validator's latest vote, or the selected one. */
    Digest getVotedPrefix(int validator) {
        return digestPrefixes == null ? latestPrefix : digestPrefixes[validator];
    }

    boolean isSelected(Digest digest) {
        return hasSelection() && PayloadKey.haveEqualPrefixes(latestPrefix, digest);
    }

    /** True if the selected payload has a quorum of confirmations. */
    boolean hasQuorum() {
        return hasSelection() && tally.hasQuorum();
    }

    int getFlags(int validator, Digest digest) {
        return PayloadKey.haveEqualPrefixes(getVotedPrefix(validator), digest) ? tally.getFlags(validator) : 0;
    }

    BitSet copyHolders() {
        return tally.copyHolders();
    }
}
