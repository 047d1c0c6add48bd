package org.nauset.consensus.acknowledgement;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;

/**
 * Limits the heavy units that this validator links although a responsive peer has not acknowledged them. Either that peer lies,
 * or it must fetch the unit before it can continue, and nobody can tell which. So such units are released at a rate that can be
 * relayed, by turns, and beyond that only if a quorum needs them. See journal/link-budget.md.
 */
final class LinkBudget {
    private static final long BUDGET_BYTES = 512 << 10;
    /** The limit on all charges up to which a round takes the units that it needs soon. */
    private static final long NEEDED_BUDGET_BYTES = 3 * BUDGET_BYTES;
    /** A charge ends when the certified height is this far above the quorum round of its release, or all peers had a direct copy. */
    private static final int CHARGE_HEIGHTS = 2;

    /** A turn lasts for this much of a full unit, so that a creator of smaller units gets as many bytes as a flooder. */
    private static final double TURN_FRACTION = 0.9;

    private static final long SEARCH_INTERVAL_MILLIS = 10;
    /** How long a round that deferred units would complete waits for the creators that it expects. */
    private static final long QUORUM_WAIT_MILLIS = 40;
    /** The same if those units exceed NEEDED_BUDGET_BYTES. It covers a fetch by such a creator. */
    private static final long OVER_BUDGET_WAIT_MILLIS = 300;
    /** That longer wait also expects a creator that has skipped fewer rounds than this, as it does while it fetches. */
    private static final int EXPECTED_ROUNDS = 8;

    /** What the acknowledgements show about a heavy unit. */
    interface Evidence {
        /** True if a quorum and every responsive peer have acknowledged the unit, so that nobody has to fetch it. */
        boolean isWidelyHeld(UnitState state);

        /** True if the creator is not suspected, and one of its last units had a similar size and a quorum. */
        boolean hasPrecedent(UnitState state);
    }

    private record Charge(UnitState state, long sizeBytes, long endHeight, boolean isNeeded) {}

    private final CoreContext context;
    private final UnitGraph graph;
    private final LinkableUnits linkableUnits;
    private final Evidence evidence;
    private final List<Charge> charges = new ArrayList<>();
    /** By creator, the quorum round at which its latest turn ended. Free releases count too, so that validators agree on whose turn it is. */
    private final long[] releaseRounds;
    /** By creator, the full units that were released in its current turn. */
    private final double[] turnFractions;
    /** By creator, the round of its latest charged unit. */
    private final long[] chargedRounds;

    /** The round of the newest own unit that is heavy. */
    private long ownHeavyRound;

    private long quorumRound;
    /** Since when deferred units could complete a round above quorumRound, or Long.MAX_VALUE. */
    private long neededMillis = Long.MAX_VALUE;

    private long searchMillis = Long.MIN_VALUE;

    LinkBudget(CoreContext context, UnitGraph graph, LinkableUnits linkableUnits, Evidence evidence) {
        this.context = context;
        this.graph = graph;
        this.linkableUnits = linkableUnits;
        this.evidence = evidence;
        releaseRounds = new long[context.getValidatorCount()];
        turnFractions = new double[context.getValidatorCount()];
        chargedRounds = new long[context.getValidatorCount()];
    }

    /** Peers charge that unit, so they release less of others. Each link ahead of them would delay all later own units. */
    void recordOwnHeavyUnit(long round) {
        ownHeavyRound = Math.max(ownHeavyRound, round);
    }

    /** Returns when to call it again, absent other input. */
    long releaseUnits() {
        charges.removeIf(charge -> charge.endHeight() <= graph.getCertifiedHeight()
                || (charge.state().fetchedCount == 0 && evidence.isWidelyHeld(charge.state())));
        for (UnitState state = selectUnit(); state != null; state = selectUnit()) {
            releaseUnit(state, /* isNeeded= */ false);
        }
        recordProgress();
        if (linkableUnits.getDeferredUnits().isEmpty() || graph.getQuorumRound() <= quorumRound) {
            return Long.MAX_VALUE;
        }
        if (context.getNowMillis() >= searchMillis) {
            searchMillis = context.getNowMillis() + SEARCH_INTERVAL_MILLIS;
            releaseNeededUnits();
        }
        return Math.max(searchMillis, context.getNowMillis());
    }

    private void releaseNeededUnits() {
        List<UnitState> neededUnits = new QuorumSearch(
                        context,
                        linkableUnits,
                        state -> state.hasQuorum || evidence.hasPrecedent(state),
                        this::computeCostBytes)
                .findDeferredUnits(Math.max(quorumRound, graph.getCertifiedHeight()) + 1, graph.getQuorumRound());
        if (!neededUnits.isEmpty()) {
            neededMillis = Math.min(neededMillis, context.getNowMillis());
            if (context.getNowMillis() >= neededMillis + computeWaitMillis(neededUnits)) {
                neededUnits.forEach(state -> releaseUnit(state, /* isNeeded= */ true));
                recordProgress();
            }
        }
    }

    private void recordProgress() {
        if (linkableUnits.getQuorumRound() > quorumRound) {
            quorumRound = linkableUnits.getQuorumRound();
            neededMillis = Long.MAX_VALUE;
            searchMillis = Long.MIN_VALUE;
        }
    }

    private long computeWaitMillis(List<UnitState> neededUnits) {
        if (isAffordable(
                charges.stream(),
                neededUnits.stream().mapToLong(this::computeCostBytes).sum(),
                NEEDED_BUDGET_BYTES)) {
            return isUnitExpected(1) ? QUORUM_WAIT_MILLIS : 0;
        }
        return isUnitExpected(EXPECTED_ROUNDS) ? OVER_BUDGET_WAIT_MILLIS : 0;
    }

    /** True if a creator has delivered no unit after one of the last roundCount rounds that was linkable without a charge. */
    private boolean isUnitExpected(int roundCount) {
        for (int creator = 0; creator < chargedRounds.length; creator++) {
            long round = graph.getNewestRound(creator);
            if (round <= quorumRound
                    && round > quorumRound - roundCount
                    && round > chargedRounds[creator]
                    && linkableUnits.hasLinkableUnit(round, creator)) {
                return true;
            }
        }
        return false;
    }

    private @Nullable UnitState selectUnit() {
        UnitState next = null;
        for (UnitState state : linkableUnits.getDeferredUnits()) {
            if (evidence.isWidelyHeld(state)) {
                return state;
            }
            if (state.hasQuorum && (next == null || getReleaseRound(state) < getReleaseRound(next))) {
                next = state;
            }
        }
        // Liars can make their own units the needed ones, which must not use up the others' turns.
        return next != null
                        && graph.getCertifiedHeight() >= ownHeavyRound
                        && isAffordable(
                                charges.stream().filter(charge -> !charge.isNeeded()),
                                computeCostBytes(next),
                                BUDGET_BYTES)
                ? next
                : null;
    }

    /** A cost that exceeds the whole budget is affordable while nothing else is charged. */
    private static boolean isAffordable(Stream<Charge> countedCharges, long costBytes, long budgetBytes) {
        long chargedBytes = countedCharges.mapToLong(Charge::sizeBytes).sum();
        return chargedBytes == 0 || chargedBytes + costBytes <= budgetBytes;
    }

    private void releaseUnit(UnitState state, boolean isNeeded) {
        int creator = state.getReference().creator();
        turnFractions[creator] += state.size.getFraction();
        if (turnFractions[creator] >= TURN_FRACTION) {
            turnFractions[creator] = 0;
            releaseRounds[creator] = linkableUnits.getQuorumRound();
        }
        long costBytes = computeCostBytes(state);
        if (costBytes > 0) {
            chargedRounds[creator] = state.getReference().round();
            charges.add(new Charge(state, costBytes, linkableUnits.getQuorumRound() + CHARGE_HEIGHTS, isNeeded));
        }
        state.isDeferred = false;
        linkableUnits.retryUnit(state.getReference());
    }

    private long getReleaseRound(UnitState state) {
        return releaseRounds[state.getReference().creator()];
    }

    /** A unit that is full of envelopes costs as much as one that is full of bytes. */
    private long computeCostBytes(UnitState state) {
        return evidence.isWidelyHeld(state)
                ? 0
                : (long) (state.size.getFraction()
                        * context.cluster().getParameters().maxUnitBytes());
    }
}
