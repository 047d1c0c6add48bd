package org.nauset.consensus.acknowledgement;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ordering.OrderingHistory;

/**
 * Limits the heavy units that this validator links although a responsive peer has not acknowledged them. Either that peer lies,
 * or it must fetch the unit before it can continue, and nobody can tell which. So such units are released at a rate that can be
 * relayed, in fair shares by creator, and beyond that only if a quorum needs them. See journal/link-budget.md.
 */
final class LinkBudget {
    /** The budget is this many milliseconds of the load, because links are provisioned for twice the load. */
    private static final long BUDGET_MILLIS = 150;

    private static final long MIN_BUDGET_BYTES = 512 << 10;
    /** A released unit is charged until the certified height is this far above the quorum round of its release. */
    private static final int CHARGE_HEIGHTS = 2;

    private static final long SEARCH_INTERVAL_MILLIS = 10;
    /** How long a round that deferred units would complete waits for the creators of the previous round. */
    private static final long QUORUM_WAIT_MILLIS = 40;
    /** The same if those units exceed the budget. It covers a fetch by such a creator. */
    private static final long OVER_BUDGET_WAIT_MILLIS = 300;
    /** A creator is expected to continue for this many rounds after a unit that was not charged. */
    private static final int EXPECTED_ROUNDS = 8;
    /** A checkpoint that takes longer shows that honest validators are still fetching what is linked already. */
    private static final long CHECKPOINT_TIMEOUT_MILLIS = 200;
    /** Bounds both extensions, so that liveness does not depend on checkpoints. */
    private static final long MAX_QUORUM_WAIT_MILLIS = 2000;

    /** What the acknowledgements show about a heavy unit. */
    interface Evidence {
        /** True if a quorum and every responsive peer have acknowledged the unit, so that nobody has to fetch it. */
        boolean isWidelyHeld(UnitState state);

        /** True if the creator is not suspected, and one of its last units had a similar size and a quorum. */
        boolean hasPrecedent(UnitState state);
    }

    private record Charge(long sizeBytes, long endHeight) {}

    private final CoreContext context;
    private final UnitGraph graph;
    private final OrderingHistory history;
    private final LinkableUnits linkableUnits;
    private final DoubleSupplier byteRate;
    private final Evidence evidence;
    private final Queue<Charge> charges = new ArrayDeque<>();
    /** Start-time fair queueing: by creator, the virtual time at which its latest released unit ends. */
    private final long[] finishTags;

    /** By creator, the round of its latest charged unit. */
    private final long[] chargedRounds;

    private long virtualTime;
    private long chargedBytes;
    private long quorumRound;
    /** Since when deferred units could complete a round above quorumRound, or Long.MAX_VALUE. */
    private long neededMillis = Long.MAX_VALUE;

    private long certifiedHeight;
    /** When the certified height last advanced or was the decided one. */
    private long certifiedMillis;

    private boolean isAwaitingCheckpoint;
    private long searchMillis = Long.MIN_VALUE;

    /** @param byteRate the load in bytes per second, which liars must be unable to raise above the honest creators' total */
    LinkBudget(
            CoreContext context,
            UnitGraph graph,
            OrderingHistory history,
            LinkableUnits linkableUnits,
            DoubleSupplier byteRate,
            Evidence evidence) {
        this.context = context;
        this.graph = graph;
        this.history = history;
        this.linkableUnits = linkableUnits;
        this.byteRate = byteRate;
        this.evidence = evidence;
        finishTags = new long[context.getValidatorCount()];
        chargedRounds = new long[context.getValidatorCount()];
        certifiedMillis = context.getNowMillis();
    }

    /** Returns when to call it again, absent other input. */
    long releaseUnits() {
        while (!charges.isEmpty() && charges.element().endHeight() <= graph.getCertifiedHeight()) {
            chargedBytes -= charges.remove().sizeBytes();
        }
        for (UnitState state = selectUnit(); state != null; state = selectUnit()) {
            releaseUnit(state);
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
                .findDeferredUnits(Math.max(quorumRound, certifiedHeight) + 1, graph.getQuorumRound());
        if (!neededUnits.isEmpty()) {
            neededMillis = Math.min(neededMillis, context.getNowMillis());
            if (context.getNowMillis() >= neededMillis + computeWaitMillis(neededUnits)) {
                neededUnits.forEach(this::releaseUnit);
                recordProgress();
            }
        }
    }

    private void recordProgress() {
        long nowMillis = context.getNowMillis();
        if (linkableUnits.getQuorumRound() > quorumRound) {
            quorumRound = linkableUnits.getQuorumRound();
            neededMillis = Long.MAX_VALUE;
            searchMillis = Long.MIN_VALUE;
        }
        if (graph.getCertifiedHeight() > certifiedHeight || !isAwaitingCheckpoint) {
            certifiedHeight = graph.getCertifiedHeight();
            certifiedMillis = nowMillis;
        }
        isAwaitingCheckpoint = history.getHeight() > certifiedHeight;
    }

    private long computeWaitMillis(List<UnitState> neededUnits) {
        if (isAffordable(neededUnits.stream().mapToLong(this::computeCostBytes).sum(), 2 * getBudgetBytes())) {
            return isUnitExpected() ? QUORUM_WAIT_MILLIS : 0;
        }
        if (context.getNowMillis() >= certifiedMillis + CHECKPOINT_TIMEOUT_MILLIS) {
            return MAX_QUORUM_WAIT_MILLIS;
        }
        return isUnitExpected() ? OVER_BUDGET_WAIT_MILLIS : 0;
    }

    /** True if a creator whose recent units were linkable without a charge has not delivered its next unit. */
    private boolean isUnitExpected() {
        for (int creator = 0; creator < finishTags.length; creator++) {
            long round = graph.getNewestRound(creator);
            if (round <= quorumRound
                    && round > quorumRound - EXPECTED_ROUNDS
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
            if (state.hasQuorum && (next == null || getStartTag(state) < getStartTag(next))) {
                next = state;
            }
        }
        return next != null && isAffordable(computeCostBytes(next), getBudgetBytes()) ? next : null;
    }

    /** A cost that exceeds the whole budget is affordable while nothing else is charged. */
    private boolean isAffordable(long costBytes, long budgetBytes) {
        return chargedBytes == 0 || chargedBytes + costBytes <= budgetBytes;
    }

    private void releaseUnit(UnitState state) {
        long costBytes = computeCostBytes(state);
        if (costBytes > 0) {
            virtualTime = getStartTag(state);
            finishTags[state.getReference().creator()] = virtualTime + costBytes;
            chargedRounds[state.getReference().creator()] = state.getReference().round();
            charges.add(new Charge(costBytes, linkableUnits.getQuorumRound() + CHARGE_HEIGHTS));
            chargedBytes += costBytes;
        }
        state.isDeferred = false;
        linkableUnits.retryUnit(state.getReference());
    }

    private long getStartTag(UnitState state) {
        return Math.max(virtualTime, finishTags[state.getReference().creator()]);
    }

    /** A unit that is full of envelopes costs as much as one that is full of bytes. */
    private long computeCostBytes(UnitState state) {
        return evidence.isWidelyHeld(state)
                ? 0
                : (long) (state.size.getFraction()
                        * context.cluster().getParameters().maxUnitBytes());
    }

    private long getBudgetBytes() {
        return Math.max(MIN_BUDGET_BYTES, (long) (byteRate.getAsDouble() * BUDGET_MILLIS / 1000));
    }
}
