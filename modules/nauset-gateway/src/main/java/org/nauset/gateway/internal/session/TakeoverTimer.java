package org.nauset.gateway.internal.session;

import java.util.OptionalLong;

/** G8: decides when a standby replaces a holder that reaches the journal, but makes no progress with the cluster. */
final class TakeoverTimer {
    static final long TAKEOVER_TIMEOUT_MILLIS = 10_000;
    /** A longer wait for a new block is an outage of the cluster or of this instance, for which the holder is not replaced. */
    static final long MAX_BLOCK_INTERVAL_MILLIS = 5_000;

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
        return nowMillis - startMillis >= TAKEOVER_TIMEOUT_MILLIS;
    }
}
