package org.nauset.validator.submission;

/**
 * Tells whether a shortage of credit is an overload, in which gateways must refuse instructions. A pause, slow rounds or a start
 * cause shortages too. Then the cluster has ordered less than usual, and will catch up. Not thread-safe.
 */
final class OverloadDetector {
    enum State {
        /** The cluster orders no more than usual. */
        USUAL,
        /** It orders clearly more than usual, or has the backlog of a pause. */
        SURGE,
        OVERLOAD
    }

    private static final double USUAL_RATE_MILLIS = 30_000;

    /** A deficit below this much of the usual rate is the jitter of rounds. */
    private static final double MIN_DEFICIT_MILLIS = 300;

    /** A surge makes rounds slow and irregular only after this time, and must still explain that. */
    private static final double SURPLUS_DECAY_MILLIS = 1000;

    /** Resends and the end of a failover add up to this much to the usual rate, which is no surge. */
    private static final double TOLERATED_SURPLUS_FRACTION = 1;

    /** The time to catch up, as a multiple of the deficit. That suffices up to two thirds of the capacity. */
    private static final double RECOVERY_FACTOR = 2;

    /** Added for the part beyond MIN_DEFICIT_MILLIS. Liars keep rounds slow for 10 s, and resends hide the deficit. */
    private static final double STALL_RECOVERY_FACTOR = 16;

    /** A backlog that has not drained after this time with blocks is an overload, whatever began it. */
    private static final long MAX_RECOVERY_MILLIS = 12_000;

    /** Gateways may have waited for the start, and the process is slow until its code is compiled. */
    private static final long START_RECOVERY_MILLIS = 8000;

    /** Twice the interval of idle rounds. */
    private static final long MIN_PAUSE_MILLIS = 1000;

    /** Without a surge, streams must wait for this many rounds. A busy gateway moves to other validators sooner. */
    private static final long MIN_WAITING_UNIT_COUNT = 10;

    /** An overload of this duration continues through later deficits. */
    private static final long CONFIRMATION_MILLIS = 1000;

    /** A final rate below this part of the usual one is a stall, even if resends and liars' copies keep the units full. */
    private static final double MAX_STALL_FINAL_RATIO = 0.5;

    /** Above this ratio, that dip was the onset of a surge. */
    private static final double MIN_SURGE_FINAL_RATIO = 2;

    private final DecayingRate usualRate = new DecayingRate(USUAL_RATE_MILLIS);
    /** Rises from 0 to 1. Dividing by it corrects usualRate for the time before the start. */
    private final DecayingRate observedFraction = new DecayingRate(USUAL_RATE_MILLIS);

    private boolean hasStarted;
    private long unitMillis;
    private long unitIntervalMillis;
    /** For how long the usual rate would have to continue to supply the missing instructions. Negative after a surge. */
    private double deficitMillis;

    private long recoveryEndMillis;
    /** The end of the recovery from the last stall of the final rate. */
    private long stallEndMillis = Long.MIN_VALUE;
    /** The end of the recovery from the last pause. */
    private long backlogEndMillis = Long.MIN_VALUE;
    /** The duration of the shortage without pauses. */
    private long shortageMillis;

    private long waitingUnitCount;
    private long overloadStartMillis;
    private boolean isOverloaded;

    State getState() {
        if (isOverloaded) {
            return State.OVERLOAD;
        }
        return (deficitMillis < -MIN_DEFICIT_MILLIS && !hasRecentDeficit()) || unitMillis < backlogEndMillis
                ? State.SURGE
                : State.USUAL;
    }

    boolean isOverloaded() {
        return isOverloaded;
    }

    /**
     * Call for each own unit, before {@link #updateState}.
     *
     * @param instructionCount of all validators' units since the previous call
     * @param keepsDeficit false if nothing waits for the missing instructions of earlier rounds, so that the load has fallen
     */
    void recordLoad(long instructionCount, boolean keepsDeficit, long nowMillis) {
        if (!hasStarted) {
            hasStarted = true;
            unitMillis = nowMillis;
            recoveryEndMillis = nowMillis + START_RECOVERY_MILLIS;
        }
        unitIntervalMillis = nowMillis - unitMillis;
        unitMillis = nowMillis;
        if (!keepsDeficit) {
            deficitMillis = Math.min(0, deficitMillis) * StrictMath.exp(-unitIntervalMillis / SURPLUS_DECAY_MILLIS);
        }
        if (deficitMillis < 0) {
            deficitMillis = Math.min(0, deficitMillis + TOLERATED_SURPLUS_FRACTION * unitIntervalMillis);
        }
        // One added instruction keeps the result finite in an idle cluster.
        double millisPerInstruction =
                observedFraction.getAmountPerMilli() / (usualRate.getAmountPerMilli() + 1 / USUAL_RATE_MILLIS);
        deficitMillis = Math.max(
                -MAX_RECOVERY_MILLIS, deficitMillis + unitIntervalMillis - instructionCount * millisPerInstruction);
        if (deficitMillis >= MIN_DEFICIT_MILLIS) {
            recoveryEndMillis = Math.max(
                    recoveryEndMillis,
                    nowMillis
                            + Math.min(MAX_RECOVERY_MILLIS, (long) (RECOVERY_FACTOR * deficitMillis
                                    + STALL_RECOVERY_FACTOR * (deficitMillis - MIN_DEFICIT_MILLIS))));
            backlogEndMillis = unitIntervalMillis >= MIN_PAUSE_MILLIS ? recoveryEndMillis : backlogEndMillis;
        }
        usualRate.recordAmount((double) instructionCount, (double) unitIntervalMillis);
        observedFraction.recordAmount((double) unitIntervalMillis, (double) unitIntervalMillis);
    }

    /**
     * Call for each block.
     *
     * @param finalRatio the cluster's final rate divided by its usual one
     */
    void recordFinalRatio(double finalRatio, long nowMillis) {
        if (finalRatio < MAX_STALL_FINAL_RATIO) {
            stallEndMillis = nowMillis + MAX_RECOVERY_MILLIS;
        } else if (finalRatio > MIN_SURGE_FINAL_RATIO) {
            stallEndMillis = Long.MIN_VALUE;
        }
    }

    private boolean hasRecentDeficit() {
        return unitMillis < Math.max(recoveryEndMillis, stallEndMillis);
    }

    /** @param isSaturated false if the shortage will end by itself, because the window is still growing */
    void updateState(boolean hasShortage, boolean hasWaitingStream, boolean isSaturated) {
        shortageMillis = hasShortage ? shortageMillis + Math.min(MIN_PAUSE_MILLIS, unitIntervalMillis) : 0;
        waitingUnitCount = hasWaitingStream ? waitingUnitCount + 1 : 0;
        boolean isRecovering = hasRecentDeficit() && shortageMillis < MAX_RECOVERY_MILLIS;
        if (isOverloaded) {
            boolean isConfirmed = unitMillis - unitIntervalMillis - overloadStartMillis >= CONFIRMATION_MILLIS;
            isOverloaded = hasShortage && (isConfirmed || !isRecovering);
        } else {
            overloadStartMillis = unitMillis;
            isOverloaded = hasShortage
                    && isSaturated
                    && !isRecovering
                    && waitingUnitCount >= (getState() == State.SURGE ? 1 : MIN_WAITING_UNIT_COUNT);
        }
    }
}
