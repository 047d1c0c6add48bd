package org.nauset.consensus.creation;

import com.google.common.math.LongMath;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits how fast the own units follow a forward step of the wall clock. A wrong step of a majority looks like a correction, and
 * block time never decreases. So units follow MAX_STEP_MILLIS at once, and the rest at one second per second: a wrong step gains
 * no more than its duration. See journal/bugs/k60-majority-clock-step.md.
 */
final class ClockStepLimiter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClockStepLimiter.class);
    private static final long MAX_STEP_MILLIS = 60_000;

    private boolean hasSample;
    private long previousUptimeMillis;
    private long previousClockMillis;
    /** It advances with the uptime until block time confirms the clock, so a backward step may be undone at once. */
    private long limitMillis;

    private boolean isLimiting;

    /** Returns the clock of a unit that is created at uptimeMillis, when the wall clock shows clockMillis. */
    long limitClock(long uptimeMillis, long clockMillis, long blockMillis) {
        if (!hasSample) {
            // A clock that starts far below block time is wrong, or block time is. So it may pass block time by as
            // much.
            long lagMillis = Math.max(0, blockMillis - clockMillis - MAX_STEP_MILLIS);
            limitMillis = LongMath.saturatedAdd(clockMillis + MAX_STEP_MILLIS + lagMillis, lagMillis);
            hasSample = true;
        } else {
            long elapsedMillis = Math.max(0, uptimeMillis - previousUptimeMillis);
            long targetMillis = Math.min(clockMillis, previousClockMillis + elapsedMillis) + MAX_STEP_MILLIS;
            long continuedMillis = LongMath.saturatedAdd(limitMillis, elapsedMillis);
            limitMillis =
                    Math.clamp(targetMillis, continuedMillis, LongMath.saturatedAdd(continuedMillis, elapsedMillis));
        }
        if (clockMillis >= blockMillis - UnitClock.MAX_LEAD_MILLIS && clockMillis - MAX_STEP_MILLIS <= blockMillis) {
            // The clock agrees with block time, so an earlier error leaves no allowance.
            limitMillis = Math.min(limitMillis, clockMillis + MAX_STEP_MILLIS);
        }
        limitMillis = Math.max(limitMillis, blockMillis);
        previousUptimeMillis = uptimeMillis;
        previousClockMillis = clockMillis;
        boolean wasLimiting = isLimiting;
        isLimiting = clockMillis > limitMillis + UnitClock.MAX_LEAD_MILLIS;
        if (isLimiting && !wasLimiting) {
            LOGGER.warn(
                    "the wall clock has stepped forward by stepMillis={}, which unit timestamps follow only gradually; correct the clock, or restart this validator if the clock is correct",
                    clockMillis - limitMillis + MAX_STEP_MILLIS);
        }
        return Math.min(clockMillis, limitMillis);
    }
}
