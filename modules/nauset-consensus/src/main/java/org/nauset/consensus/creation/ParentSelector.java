package org.nauset.consensus.creation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.acknowledgement.LinkableUnits;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.UnitReference;

/**
 * Chooses a new unit's parents among the linkable units. Any quorum of strong parents is safe, so the choice is a local policy. It avoids
 * the units of creators that are proven faulty, because one link orders their whole unverified chain. A unit that another
 * creator has linked is not avoided: it will be ordered anyway, and that creator may have skipped the unit's round.
 */
public final class ParentSelector {
    /** q honest validators never need an avoided unit, so this expires only while more than f are faulty or cut off. */
    private static final long PARENT_TIMEOUT_MILLIS = 3000;

    /**
     * Longer than a pause of one of exactly q validators, because a single link makes every peer fetch all earlier withheld units. It
     * expires only if one of those validators has just failed, or is itself reported.
     */
    private static final long DELIVERED_PARENTS_TIMEOUT_MILLIS = 1500;

    private static final int MAX_STEP_BACK_ROUNDS = 3;

    private final CoreContext context;
    private final UnitGraph graph;
    private final LinkableUnits linkableUnits;
    /** True for a creator that is proven faulty. */
    private final IntPredicate isFaulty;
    /** True for a creator that most validators report for withholding its units. */
    private final IntPredicate isWithholding;
    /** When the wait for a quorum without such creators ends; Long.MAX_VALUE until it starts. */
    private long deliveryDeadlineMillis = Long.MAX_VALUE;
    /** By creator, the highest round that an own unit has linked. */
    private final long[] linkedRounds;

    private final int quorumSize;
    /** When the wait for the next own unit ends, even if peers complete further rounds; Long.MAX_VALUE until it starts. */
    private long deadlineMillis = Long.MAX_VALUE;

    /** By creator, the round of its newest unit when a wait last timed out, or -1. */
    private final long[] timeoutRounds;

    public ParentSelector(
            CoreContext context,
            UnitGraph graph,
            LinkableUnits linkableUnits,
            IntPredicate isFaulty,
            IntPredicate isWithholding) {
        this.isWithholding = isWithholding;
        quorumSize = context.cluster().getCommittee().getQuorumSize();
        this.context = context;
        this.graph = graph;
        this.linkableUnits = linkableUnits;
        this.isFaulty = isFaulty;
        linkedRounds = new long[context.getValidatorCount()];
        timeoutRounds = new long[context.getValidatorCount()];
        Arrays.fill(timeoutRounds, -1);
    }

    long getQuorumRound() {
        return linkableUnits.getQuorumRound();
    }

    /**
     * Returns the highest round with a quorum of preferred units that the next own unit can link, or else the highest with any
     * quorum. Faulty creators can complete a quorum that still needs the own unit to become a preferred one.
     */
    long selectParentRound(long lastSignedRound) {
        long round = getQuorumRound();
        if (needsWithheldUnits(round)) {
            return selectRoundWithoutWithheldUnits(round, lastSignedRound);
        }
        return round > Math.max(lastSignedRound, graph.getCertifiedHeight() + 1)
                        && listPreferredUnits(round).size() < quorumSize
                        && listPreferredUnits(round - 1).size() >= quorumSize
                ? round - 1
                : round;
    }

    /** Returns units of parentRound in ascending order of creator, or an empty list to wait. */
    List<UnitReference> selectStrongParents(long parentRound) {
        if (parentRound == graph.getStartRound()) {
            return IntStream.range(0, linkedRounds.length)
                    .mapToObj(creator -> new UnitReference(creator, parentRound, Digest.ZERO))
                    .toList();
        }
        List<SignedHeader> admitted = listUnits(parentRound, _ -> true);
        List<SignedHeader> selected = listPreferredUnits(parentRound);
        if (selected.size() < quorumSize) {
            selected = shouldAwaitPreferredUnits() ? List.of() : admitted;
        } else {
            selected = avoidWithheldUnits(selected, parentRound);
        }
        if (!selected.isEmpty()) {
            deliveryDeadlineMillis = Long.MAX_VALUE;
            deadlineMillis = Long.MAX_VALUE;
        }
        return context.ports().parentOverride().selectParents(admitted, selected).stream()
                .map(SignedHeader::getReference)
                .sorted()
                .toList();
    }

    /** Returns each other creator's newest unit that no own unit has linked, and records all the links. */
    List<UnitReference> takeWeakParents(long round, BitSet strongParentCreators) {
        long lowestRound = Math.max(
                graph.getFloor(), round - context.cluster().getParameters().gcDepth());

        List<UnitReference> parents = new ArrayList<>();
        for (int creator = 0; creator < linkedRounds.length; creator++) {
            if (strongParentCreators.get(creator)) {
                linkedRounds[creator] = round - 1;
            } else if (!isFaulty.test(creator) && !isWithholding.test(creator)) {
                AdmittedUnit unit =
                        findNewestUnit(creator, Math.max(lowestRound, linkedRounds[creator] + 1), round - 2);
                if (unit != null) {
                    parents.add(unit.getReference());
                    linkedRounds[creator] = unit.getReference().round();
                }
            }
        }
        return parents;
    }

    private boolean needsWithheldUnits(long round) {
        List<SignedHeader> preferred = listPreferredUnits(round);
        return preferred.size() >= quorumSize && listDeliveredUnits(preferred).size() < quorumSize;
    }

    /** Most peers lack the quorum of quorumRound, so they need the own unit of every round that they cannot complete without it. */
    private long selectRoundWithoutWithheldUnits(long quorumRound, long lastSignedRound) {
        long lowestRound = Math.max(lastSignedRound, graph.getCertifiedHeight() + 1);
        for (long round = quorumRound - 1;
                round >= Math.max(lowestRound, quorumRound - MAX_STEP_BACK_ROUNDS);
                round--) {
            if (listPreferredUnits(round).size() >= quorumSize
                    && (round == lastSignedRound || !needsWithheldUnits(round))) {
                return round;
            }
        }
        return quorumRound;
    }

    private List<SignedHeader> listDeliveredUnits(List<SignedHeader> units) {
        return units.stream()
                .filter(unit -> !isWithholding.test(unit.getHeader().creator()))
                .toList();
    }

    /** Every peer would have to fetch such a parent before its next unit. Returns an empty list to wait for a quorum without them. */
    private List<SignedHeader> avoidWithheldUnits(List<SignedHeader> units, long round) {
        List<SignedHeader> delivered = listDeliveredUnits(units);
        if (delivered.size() >= quorumSize) {
            return delivered;
        }
        long activeCount = IntStream.range(0, linkedRounds.length)
                .filter(isFaulty.or(isWithholding).negate())
                .filter(creator -> graph.getNewestRound(creator) == round - 1 || graph.countUnits(round, creator) > 0)
                .filter(creator -> linkableUnits.findParent(round - 1, creator) != null
                        || linkableUnits.findParent(round, creator) != null)
                .filter(creator -> creator == context.getOwnIndex()
                        || context.ports().network().getSendCapacityBytes(creator) > 0)
                .count();
        deliveryDeadlineMillis =
                Math.min(deliveryDeadlineMillis, context.getNowMillis() + DELIVERED_PARENTS_TIMEOUT_MILLIS);
        return activeCount >= quorumSize && context.getNowMillis() < deliveryDeadlineMillis ? List.of() : units;
    }

    /**
     * A wait can succeed only if q trusted creators still create units. So while more than f are faulty or cut off, the timeout is paid
     * once, and not in every round.
     */
    private boolean shouldAwaitPreferredUnits() {
        long activeCount = IntStream.range(0, timeoutRounds.length)
                .filter(creator -> !isFaulty.test(creator) && graph.getNewestRound(creator) > timeoutRounds[creator])
                .count();
        if (activeCount < quorumSize) {
            return false;
        }
        deadlineMillis = Math.min(deadlineMillis, context.getNowMillis() + PARENT_TIMEOUT_MILLIS);
        if (context.getNowMillis() < deadlineMillis) {
            return true;
        }
        Arrays.setAll(timeoutRounds, graph::getNewestRound);
        return false;
    }

    /** The units of trusted creators and, if they are no quorum, those that a trusted creator has linked. */
    private List<SignedHeader> listPreferredUnits(long round) {
        List<SignedHeader> trusted = listUnits(round, isFaulty.negate());
        if (trusted.size() >= quorumSize) {
            return trusted;
        }
        BitSet linkedCreators = new BitSet();
        listUnits(round + 1, isFaulty.negate())
                .forEach(child -> linkedCreators.or(child.getHeader().strongParentCreators()));
        return listUnits(round, isFaulty.negate().or(linkedCreators::get));
    }

    private List<SignedHeader> listUnits(long round, IntPredicate creatorFilter) {
        return IntStream.range(0, linkedRounds.length)
                .filter(creatorFilter)
                .mapToObj(creator -> linkableUnits.findParent(round, creator))
                .filter(Objects::nonNull)
                .map(AdmittedUnit::getSignedHeader)
                .toList();
    }

    private @Nullable AdmittedUnit findNewestUnit(int creator, long lowestRound, long highestRound) {
        for (long round = Math.min(highestRound, graph.getNewestRound(creator)); round >= lowestRound; round--) {
            AdmittedUnit unit = linkableUnits.findParent(round, creator);
            if (unit != null) {
                return unit;
            }
        }
        return null;
    }
}
