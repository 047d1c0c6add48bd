package org.nauset.consensus.fork;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.ParentResolver;
import org.nauset.consensus.dag.PendingUnit;

/**
 * After a fork, every peer's unit lacks a parent list and a variant. A few lists suffice to prove the fork, and the peers
 * then push the rest, so most requests would only cost writes and duplicates. The policy delays a request, and never
 * prevents one.
 */
public final class ForkFetchPolicy {
    private static final long LIST_INTERVAL_MILLIS = 10;
    private static final int LISTS_PER_INTERVAL = 2;
    /** A unit that is pending for this long is exempt from that rate, which liars' units could use up. */
    private static final long MAX_LIST_DELAY_MILLIS = 100;

    /** A proof reaches a distant, busy peer and its push returns within this time. */
    private static final long PUSH_TIMEOUT_MILLIS = 500;
    /** The messages of one write are handled within this time. */
    private static final long HANDLING_MILLIS = 50;

    private final CoreContext context;
    private final ForkRegistry forks;
    private final VariantQuota quota;
    /** By forker and peer, until when the push is expected. */
    private final Map<Integer, long[]> pushDeadlinesMillis = new TreeMap<>();

    private long intervalEndMillis = Long.MIN_VALUE;
    private int listCount;

    ForkFetchPolicy(CoreContext context, ForkRegistry forks, VariantQuota quota) {
        this.context = context;
        this.forks = forks;
        this.quota = quota;
    }

    public void handleMuting(int forker) {
        long[] deadlinesMillis = new long[context.getValidatorCount()];
        Arrays.fill(deadlinesMillis, context.getNowMillis() + PUSH_TIMEOUT_MILLIS);
        pushDeadlinesMillis.put(forker, deadlinesMillis);
    }

    /** While quotas are open, a peer's push directly follows its proof. */
    public void observeProof(int peer, int forker) {
        long[] deadlinesMillis = pushDeadlinesMillis.get(forker);
        if (deadlinesMillis != null && quota.isOpen(forker)) {
            deadlinesMillis[peer] = Math.min(deadlinesMillis[peer], context.getNowMillis() + HANDLING_MILLIS);
        }
    }

    public boolean isForker(int validatorIndex) {
        return forks.isMuted(validatorIndex);
    }

    /** Returns the part of missing to request from peer now. A peer pushes only what its own units need, and only once. */
    public ParentResolver.MissingParents takeDueParents(
            int peer, PendingUnit unit, ParentResolver.MissingParents missing) {
        BitSet pushedForkers = new BitSet();
        if (unit.getHeader().creator() == peer) {
            long nowMillis = context.getNowMillis();
            pushDeadlinesMillis.forEach(
                    (forker, deadlinesMillis) -> pushedForkers.set(forker, nowMillis < deadlinesMillis[peer]));
        }
        return new ParentResolver.MissingParents(
                missing.absentSlots().stream()
                        .filter(slot -> !pushedForkers.get(slot.creator()))
                        .toList(),
                missing.pendingParents(),
                missing.needsParentList()
                        && !unit.getHeader().strongParentCreators().intersects(pushedForkers)
                        && takeListRequest(unit));
    }

    private boolean takeListRequest(PendingUnit unit) {
        long nowMillis = context.getNowMillis();
        if (nowMillis >= intervalEndMillis) {
            intervalEndMillis = nowMillis + LIST_INTERVAL_MILLIS;
            listCount = 0;
        }
        return nowMillis >= unit.getReceivedMillis() + MAX_LIST_DELAY_MILLIS || listCount++ < LISTS_PER_INTERVAL;
    }
}
