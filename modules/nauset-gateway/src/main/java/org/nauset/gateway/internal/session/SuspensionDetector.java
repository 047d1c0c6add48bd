package org.nauset.gateway.internal.session;

import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.GatewayClock;

/** Detects from the clocks that the process may have resumed from a memory snapshot, whose original may have used its session. */
final class SuspensionDetector {
    static final long MAX_CHECK_INTERVAL_MILLIS = 10_000;
    /** A resumed machine's monotonic clock may continue where it stopped, while its wall clock is set. */
    static final long MAX_CLOCK_STEP_MILLIS = 1_000;

    /** A majority of wrong clocks can move the block time ahead by this much. */
    static final long MAX_CLOCK_LAG_GROWTH_MILLIS = 60_000;

    /** @param mayBeLate true if the process may have resumed earlier, because only its wall clock shows it, once that is set */
    record Suspension(String description, boolean mayBeLate) {}

    private final GatewayClock clock;
    private long lastMonotonicMillis;
    private long lastWallMillis;
    /** By how much the wall clock was behind the block time at the last session start, or -1 before the first. */
    private long clockLagMillis = -1;

    SuspensionDetector(GatewayClock clock) {
        this.clock = clock;
        lastMonotonicMillis = clock.getMonotonicMillis();
        lastWallMillis = clock.getWallMillis();
    }

    /**
     * Returns whether the wall clock has fallen behind the block time since the previous call, as after a snapshot whose clocks both
     * continue where they stopped.
     */
    boolean recordSessionStart(long newestBlockMillis) {
        long previousLagMillis = clockLagMillis;
        clockLagMillis = Math.max(0, newestBlockMillis - clock.getWallMillis());
        return previousLagMillis >= 0 && clockLagMillis - previousLagMillis > MAX_CLOCK_LAG_GROWTH_MILLIS;
    }

    boolean hasHadSession() {
        return clockLagMillis >= 0;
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
