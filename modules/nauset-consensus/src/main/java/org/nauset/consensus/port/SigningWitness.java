package org.nauset.consensus.port;

import org.jspecify.annotations.Nullable;

/**
 * A copy of the last signed round outside the data directory, which reveals a restored backup. It is written after the unit
 * is durable and before it is sent. It need not be durable itself: it may lag after a power loss, but is never ahead of an
 * original data directory.
 */
public interface SigningWitness {
    /** Rounds of different epochs overlap, so the epoch compares first. */
    record SignedRound(int epoch, long round) {
        public boolean isAfter(@Nullable SignedRound other) {
            return other == null || epoch > other.epoch || (epoch == other.epoch && round > other.round);
        }
    }

    /** The latest recorded value, also of earlier processes. */
    @Nullable
    SignedRound findSignedRound();

    /** The value survives a kill of the process once this returns. It waits for no fsync. */
    void recordSignedRound(SignedRound signedRound);
}
