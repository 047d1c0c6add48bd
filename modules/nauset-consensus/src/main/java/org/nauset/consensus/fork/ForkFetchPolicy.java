package org.nauset.consensus.fork;

import java.util.BitSet;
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

    private final CoreContext context;
    private final ForkRegistry forks;
    private final AlertSender alerts;
    private final AlertCertificates certificates;
    private long intervalEndMillis = Long.MIN_VALUE;
    private int listCount;

    public ForkFetchPolicy(
            CoreContext context, ForkRegistry forks, AlertSender alerts, AlertCertificates certificates) {
        this.certificates = certificates;
        this.context = context;
        this.forks = forks;
        this.alerts = alerts;
    }

    public boolean isForker(int validatorIndex) {
        return forks.isMuted(validatorIndex);
    }

    /** Returns the part of missing to request from peer now. A peer pushes only what its own units need, and only once. */
    public ParentResolver.MissingParents takeDueParents(
            int peer, PendingUnit unit, ParentResolver.MissingParents missing) {
        BitSet pushedForkers = unit.getHeader().creator() == peer ? alerts.listPushedForkers() : new BitSet();
        pushedForkers.andNot(certificates.getPushedForkers(peer));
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
