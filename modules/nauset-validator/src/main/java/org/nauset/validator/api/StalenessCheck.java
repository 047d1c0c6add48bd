package org.nauset.validator.api;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.grpc.ApiError;

/**
 * Decides whether this validator may deny an entry or an enrolment. Clients rely on a checkpoint's signers to report its entries. A
 * crash loses the decided blocks that were not stored, and those are below the rounds that the validator had signed. Thread-safe.
 */
final class StalenessCheck {
    private final ApiContext context;

    /** The last round that this validator had signed when it started. */
    private volatile long startRound;

    StalenessCheck(ApiContext context) {
        this.context = context;
    }

    void recordStart() {
        startRound = context.getStatus().core().lastSignedRound();
    }

    /** Returns why this validator's state may be stale, or null if it is current. */
    @Nullable
    ApiError findError() {
        ServiceStatus status = context.getStatus();
        ApiError error = status.findStalenessError();
        return error != null || status.core().decidedHeight() >= startRound
                ? error
                : ServiceStatus.createUnavailableError("decidedHeight="
                        + status.core().decidedHeight() + " after a restart; expected at least " + startRound);
    }
}
