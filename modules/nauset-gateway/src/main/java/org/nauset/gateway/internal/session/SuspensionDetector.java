package org.nauset.gateway.internal.session;

import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.GatewayClock;

/** Detects from the clocks that the process may have resumed from a memory snapshot, whose original may have used its session. */
final class SuspensionDetector {
    static final long MAX_CHECK_INTERVAL_MILLIS = 10_000;
    /** A resumed machine's monotonic clock may continue where it stopped, while its wall clock is set. */
    static final long MAX_CLOCK_STEP_MILLIS = 1_000;

    /** @param mayBeLate true if the process may have resumed earlier, because only its wall clock shows it, once that is set */
    record Suspension(String description, boolean mayBeLate) {}

    private final GatewayClock clock;
    private long lastMonotonicMillis;
    private long lastWallMillis;

    SuspensionDetector(GatewayClock clock) {
        this.clock = clock;
        lastMonotonicMillis = clock.getMonotonicMillis();
        lastWallMillis = clock.getWallMillis();
    }

    /** Returns a suspension since the last call, or null if the clocks show none. */
    @Nullable
    Suspension detectSuspension() {
        long monotonicElapsedMillis = clock.getMonotonicMillis() - lastMonotonicMillis;
        long wallElapsedMillis = clock.getWallMillis() - lastWallMillis;
        lastMonotonicMillis += monotonicElapsedMillis;
        lastWallMillis += wallElapsedMillis;
        boolean hasClockStep = Math.abs(wallElapsedMillis - monotonicElapsedMillis) > MAX_CLOCK_STEP_MILLIS;
        if (monotonicElapsedMillis <= MAX_CHECK_INTERVAL_MILLIS && !hasClockStep) {
            return null;
        }
        return new Suspension(
                "the process may have been suspended: monotonic_elapsed_millis=" + monotonicElapsedMillis
                        + ", wall_elapsed_millis=" + wallElapsedMillis,
                /* mayBeLate= */ hasClockStep);
    }
}
