package org.nauset.consensus.creation;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.UnitReference;

/**
 * Chooses the parents of a new unit. Any quorum of strong parents is safe, so the choice is a local policy. It avoids
 * creators that are proven faulty.
 */
public final class ParentSelector {
    /** How long to wait for a quorum without avoided creators; about the longest one-way delay between continents. */
    private static final long PARENT_TIMEOUT_MILLIS = 200;

    private final CoreContext context;
    private final UnitGraph graph;
    /** True for a creator that is proven faulty. */
    private final IntPredicate isFaulty;
    /** By creator, the highest round that an own unit has linked. */
    private final long[] linkedRounds;

    private final int quorumSize;
    /** When the wait for the next own unit ends, even if peers complete further rounds; Long.MAX_VALUE until it starts. */
    private long deadlineMillis = Long.MAX_VALUE;

    public ParentSelector(CoreContext context, UnitGraph graph, IntPredicate isFaulty) {

        quorumSize = context.cluster().getGenesis().getQuorumSize();
        this.context = context;
        this.graph = graph;
        this.isFaulty = isFaulty;
        linkedRounds = new long[context.getValidatorCount()];
    }

    /** Returns the highest round with a quorum, or the one below if a quorum without avoided creators needs the own unit. */
    long selectParentRound(long lastSignedRound) {
        long round = graph.getQuorumRound();
        return round > Math.max(lastSignedRound, graph.getCertifiedHeight() + 1)
                        && listUnits(round, isFaulty.negate()).size() < quorumSize
                        && listUnits(round - 1, isFaulty.negate()).size() >= quorumSize
                ? round - 1
                : round;
    }

    /** Returns units of parentRound in ascending order of creator, or an empty list to wait. */
    List<UnitReference> selectStrongParents(long parentRound) {
        if (parentRound == 0) {
            return IntStream.range(0, linkedRounds.length)
                    .mapToObj(creator -> new UnitReference(creator, 0, Digest.ZERO))
                    .toList();
        }
        List<SignedHeader> admitted = listUnits(parentRound, _ -> true);
        List<SignedHeader> selected = listUnits(parentRound, isFaulty.negate());
        if (selected.size() < quorumSize) {

            deadlineMillis = Math.min(deadlineMillis, context.getNowMillis() + PARENT_TIMEOUT_MILLIS);
            boolean isWaiting = context.getNowMillis() < deadlineMillis;
            selected = isWaiting ? List.of() : admitted;
        }
        if (!selected.isEmpty()) {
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
            } else if (!isFaulty.test(creator)) {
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

    private List<SignedHeader> listUnits(long round, IntPredicate creatorFilter) {
        return IntStream.range(0, linkedRounds.length)
                .filter(creatorFilter)
                .mapToObj(creator -> graph.findFirstUnit(round, creator))
                .filter(Objects::nonNull)
                .map(AdmittedUnit::getSignedHeader)
                .toList();
    }

    private @Nullable AdmittedUnit findNewestUnit(int creator, long lowestRound, long highestRound) {
        for (long round = Math.min(highestRound, graph.getNewestRound(creator)); round >= lowestRound; round--) {
            AdmittedUnit unit = graph.findFirstUnit(round, creator);
            if (unit != null) {
                return unit;
            }
        }
        return null;
    }
}
