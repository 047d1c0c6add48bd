package org.nauset.gateway.internal.session;

import java.util.OptionalLong;

/** G8: decides when a standby replaces a holder that reaches the journal, but makes no progress with the cluster. */
final class TakeoverTimer {
    static final long TAKEOVER_TIMEOUT_MILLIS = 10_000;
    /** A longer wait for a new block is an outage of the cluster or of this instance, for which the holder is not replaced. */
    static final long MAX_BLOCK_INTERVAL_MILLIS = 5_000;

    /**
     * A recovery starts over at each takeover, and can take longer than TAKEOVER_TIMEOUT_MILLIS. So each takeover doubles the
     * timeout up to this, and RESET_TIMEOUT_COUNT timeouts without one reset it.
     */
    private static final long MAX_TAKEOVER_TIMEOUT_MILLIS = 160_000;

    /** Two instances that replace each other need two timeouts per turn. */
    private static final int RESET_TIMEOUT_COUNT = 4;

    private long timeoutMillis = TAKEOVER_TIMEOUT_MILLIS;
    private long takeoverMillis;
    private OptionalLong lastHolderHeight = OptionalLong.empty();
    private long lastOwnHeight;
    private long lastBlockMillis;
    private long startMillis;

    /** Whether holderHeight has been unchanged and below ownHeight for the timeout, during which ownHeight has kept advancing. */
    boolean isTakeoverDue(OptionalLong holderHeight, long ownHeight, long nowMillis) {
        if (holderHeight.orElse(Long.MAX_VALUE) >= ownHeight
                || !holderHeight.equals(lastHolderHeight)
                || nowMillis - lastBlockMillis > MAX_BLOCK_INTERVAL_MILLIS) {
            startMillis = nowMillis;
        }
        lastHolderHeight = holderHeight;
        if (ownHeight <= lastOwnHeight) {
            return false;
        }
        lastOwnHeight = ownHeight;
        lastBlockMillis = nowMillis;
        if (nowMillis - takeoverMillis >= RESET_TIMEOUT_COUNT * timeoutMillis) {
            timeoutMillis = TAKEOVER_TIMEOUT_MILLIS;
        }
        return nowMillis - startMillis >= timeoutMillis;
    }

    /** Call when a due takeover has succeeded. */
    void recordTakeover(long nowMillis) {
        takeoverMillis = nowMillis;
        timeoutMillis = Math.min(MAX_TAKEOVER_TIMEOUT_MILLIS, 2 * timeoutMillis);
    }
}
