package org.nauset.consensus.fetch;

import java.util.BitSet;

/** Concludes from backlog replies that the own link is the limit. That takes slow replies of f + 1 sources in succession, so one is honest. */
final class SlowReplies {
    private static final long SLOW_LINK_MILLIS = 10_000;

    private final int faultBound;
    /** Since the last fast reply. */
    private final BitSet slowSources = new BitSet();

    private long slowUntilMillis = Long.MIN_VALUE;

    SlowReplies(int faultBound) {
        this.faultBound = faultBound;
    }

    void recordReply(int peer, boolean isSlow, long nowMillis) {
        if (isSlow) {
            slowSources.set(peer);
        } else {
            slowSources.clear();
        }
        slowUntilMillis = slowSources.cardinality() > faultBound ? nowMillis + SLOW_LINK_MILLIS : Long.MIN_VALUE;
    }

    boolean isLinkSlow(long nowMillis) {
        return nowMillis < slowUntilMillis;
    }
}
