package org.nauset.validator.peer;

import org.nauset.protocol.rate.TokenBucket;

/**
 * One peer's guaranteed rate, plus a surplus that all peers share. An honest peer's steady traffic fits the guaranteed
 * rate, so flooding peers can take only the surplus from it, which otherwise speeds up fetching.
 */
record RateLimit(TokenBucket guaranteed, TokenBucket surplus) {
    /** Returns the nanoseconds for which reading must pause. */
    long consumeTokens(long tokenCount, long nowNanos) {
        if (guaranteed.tryConsume(tokenCount, nowNanos) || surplus.tryConsume(tokenCount, nowNanos)) {
            return 0;
        }
        return guaranteed.consumeTokens(tokenCount, nowNanos);
    }
}
