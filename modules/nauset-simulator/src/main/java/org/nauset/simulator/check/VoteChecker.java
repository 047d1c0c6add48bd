package org.nauset.simulator.check;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.staging.StagingLimits;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.simulator.engine.InvariantViolation;

/** Checks the honest validators' votes for the payloads of one epoch. It names validators by committee index. */
public final class VoteChecker {
    /** Votes that are older are neither kept nor checked. */
    private static final int RETAINED_ROUNDS = 1024;

    private static final class RoundVotes {
        final Map<PayloadKey, BitSet> holdersByKey = new HashMap<>();
        /** The creators whose staged payload of this round an honest validator has confirmed. */
        final BitSet confirmedPayloads = new BitSet();

        final BitSet confirmedUnits = new BitSet();
        /** A link to one variant of a fork confirms no other. */
        final Set<UnitReference> linkableUnits = new HashSet<>();
    }

    private final int minHolderCount;
    private final NavigableMap<Long, RoundVotes> votesByRound = new TreeMap<>();
    private long lowestRound;

    /** @param minHolderCount the quorum size minus the liars */
    public VoteChecker(int minHolderCount) {
        this.minHolderCount = minHolderCount;
    }

    /** A validator counts its own vote before it has sent it, so both can be in one message. */
    public void checkVotes(int voter, List<PayloadVotes.Vote> votes) {
        for (PayloadVotes.Vote vote : votes) {
            if (vote.hasFlag(PayloadVotes.HELD) && !vote.hasFlag(PayloadVotes.UNIT)) {
                getHolders(vote).set(voter);
            }
        }
        for (PayloadVotes.Vote vote : votes) {
            if (vote.hasFlag(PayloadVotes.CONFIRMED) && vote.key().round() >= lowestRound) {
                checkConfirmation(voter, vote);
            }
        }
        if (!votesByRound.isEmpty()) {
            lowestRound = votesByRound.lastKey() - RETAINED_ROUNDS;
            votesByRound.headMap(lowestRound).clear();
        }
    }

    /** True if an honest validator has confirmed a staged payload whose confirmation would be valid for unit. */
    public boolean hasConfirmedPayload(UnitReference unit) {
        long firstRound = unit.round() - StagingLimits.MAX_AGE_ROUNDS;
        return firstRound < lowestRound
                || votesByRound.subMap(firstRound, true, unit.round(), true).descendingMap().values().stream()
                        .anyMatch(votes -> votes.confirmedPayloads.get(unit.creator()));
    }

    /** An honest validator that may link unit has confirmed it, although it sends that vote only when a peer asks. */
    public void recordLinkableUnit(UnitReference unit) {
        getVotes(unit.round()).linkableUnits.add(unit);
    }

    public boolean isConfirmedUnit(UnitReference unit) {
        RoundVotes votes = votesByRound.get(unit.round());
        return votes != null && (votes.confirmedUnits.get(unit.creator()) || votes.linkableUnits.contains(unit));
    }

    /** A unit that is linkable for another reason is also confirmed, so only a staged payload needs holders. */
    private void checkConfirmation(int voter, PayloadVotes.Vote vote) {
        RoundVotes votes = getVotes(vote.key().round());
        boolean isUnit = vote.hasFlag(PayloadVotes.UNIT);
        (isUnit ? votes.confirmedUnits : votes.confirmedPayloads).set(vote.key().creator());
        if (!isUnit && getHolders(vote).cardinality() < minHolderCount) {
            throw new InvariantViolation(
                    "available_payload",
                    "validator=%s confirmed key=%s with honestHolders=%s; expected at least %s"
                            .formatted(voter, vote.key(), getHolders(vote), minHolderCount));
        }
    }

    private BitSet getHolders(PayloadVotes.Vote vote) {
        return getVotes(vote.key().round()).holdersByKey.computeIfAbsent(vote.key(), _ -> new BitSet());
    }

    private RoundVotes getVotes(long round) {
        return votesByRound.computeIfAbsent(round, _ -> new RoundVotes());
    }
}
