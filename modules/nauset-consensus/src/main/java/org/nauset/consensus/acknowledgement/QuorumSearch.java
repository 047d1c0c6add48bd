package org.nauset.consensus.acknowledgement;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.nauset.consensus.context.CoreContext;

/** One search for few and small deferred units whose release completes a linkable quorum. */
final class QuorumSearch {
    /** @param deferredIndexes the unit and its ancestors, as far as they are deferred, as indexes into deferredUnits */
    private record Candidate(int creator, BitSet deferredIndexes, long sizeBytes) {}

    private final int quorumSize;
    private final LinkableUnits linkableUnits;
    private final Predicate<UnitState> isReleasable;
    private final List<UnitState> deferredUnits = new ArrayList<>();
    /** Empty for a deferred unit that is not releasable, or has such an ancestor. */
    private final Map<WaitingUnit, Optional<BitSet>> indexesByUnit = new HashMap<>();

    QuorumSearch(CoreContext context, LinkableUnits linkableUnits, Predicate<UnitState> isReleasable) {
        quorumSize = context.cluster().getCommittee().getQuorumSize();
        this.linkableUnits = linkableUnits;
        this.isReleasable = isReleasable;
    }

    /** Searches the lowest possible round in the inclusive range. The result is empty if there is none. */
    List<UnitState> findDeferredUnits(long lowestRound, long highestRound) {
        for (long round = lowestRound; round <= highestRound; round++) {
            int missingCount = quorumSize - linkableUnits.countLinkableCreators(round);
            BitSet creators = new BitSet();
            BitSet indexes = new BitSet();
            for (Candidate candidate : listCandidates(round)) {
                if (!creators.get(candidate.creator())) {
                    creators.set(candidate.creator());
                    indexes.or(candidate.deferredIndexes());
                }
                if (creators.cardinality() >= missingCount) {
                    return indexes.stream().mapToObj(deferredUnits::get).toList();
                }
            }
        }
        return List.of();
    }

    /** Fewest bytes first. */
    private List<Candidate> listCandidates(long round) {
        List<Candidate> candidates = new ArrayList<>();
        for (WaitingUnit unit : linkableUnits.listWaitingUnits(round)) {
            int creator = unit.getReference().creator();
            if (!linkableUnits.hasLinkableUnit(round, creator)) {
                findDeferredIndexes(unit)
                        .ifPresent(indexes -> candidates.add(new Candidate(
                                creator,
                                indexes,
                                indexes.stream()
                                        .mapToObj(deferredUnits::get)
                                        .mapToLong(state -> state.unit.getPayloadBytes())
                                        .sum())));
            }
        }
        candidates.sort(Comparator.comparingLong(Candidate::sizeBytes));
        return candidates;
    }

    /** The recursion is at most as deep as the admitted rounds. */
    private Optional<BitSet> findDeferredIndexes(WaitingUnit unit) {
        Optional<BitSet> indexes = indexesByUnit.get(unit);
        if (indexes == null) {
            indexes = collectDeferredIndexes(unit);
            indexesByUnit.put(unit, indexes);
        }
        return indexes;
    }

    private Optional<BitSet> collectDeferredIndexes(WaitingUnit unit) {
        if (unit.state.isDeferred && !isReleasable.test(unit.state)) {
            return Optional.empty();
        }
        BitSet indexes = new BitSet();
        for (WaitingUnit parent : unit.parents) {
            Optional<BitSet> parentIndexes = findDeferredIndexes(parent);
            if (parentIndexes.isEmpty()) {
                return parentIndexes;
            }
            indexes.or(parentIndexes.get());
        }
        if (unit.state.isDeferred) {
            indexes.set(deferredUnits.size());
            deferredUnits.add(unit.state);
        }
        return Optional.of(indexes);
    }
}
