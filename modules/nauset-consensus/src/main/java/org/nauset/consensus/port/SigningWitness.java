package org.nauset.consensus.port;

import org.jspecify.annotations.Nullable;

/**
 * A copy of the last signed round outside the data directory, which reveals a restored backup. It is written after the unit
 * is durable and need not be durable itself, so it can lag, but is never ahead of an original data directory.
 */
public interface SigningWitness {
    /** Rounds of different epochs overlap, so the epoch compares first. */
    record SignedRound(int epoch, long round) {
        public boolean isAfter(@Nullable SignedRound other) {
            return other == null || epoch > other.epoch || (epoch == other.epoch && round > other.round);
        }
    }

    /** The highest recorded value, also of earlier processes. */
    @Nullable
    SignedRound findSignedRound();

    /** Does not block. */
    void recordSignedRound(SignedRound signedRound);
}
