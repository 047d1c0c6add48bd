package org.nauset.consensus.creation;

import java.util.Arrays;
import org.nauset.consensus.port.ClusterLoad;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.protocol.genesis.Committee;

/**
 * Estimates the cluster's load from admitted units, and derives the delays of {@link CoreSettings#highLoad}. It omits the f
 * busiest creators, so faulty ones cannot raise the estimate above the honest creators' total.
 */
public final class LoadEstimator {
    /** Until the delays apply, the cluster has half its capacity, so a sudden overload must turn them on within a second. */
    private static final double TIME_CONSTANT_SECONDS = 1;

    /** At the round interval, at most f creators fill more than this fraction of max_unit_bytes. */
    private static final double MAX_FILL_FRACTION = 0.6;

    /** A creator counts as stopped after this many own units without one of its own. */
    private static final int MAX_SILENT_UNIT_COUNT = 4;

    private final Committee committee;
    private final CoreSettings settings;
    /** Per second, by creator. */
    private final double[] instructionRates;

    private final double[] byteRates;
    /** By creator, ownUnitCount when its last unit was admitted. */
    private final long[] lastOwnUnitCounts;

    private long ownUnitCount;
    private long newEnvelopeCount;
    private long newInstructionCount;
    private long newPayloadBytes;
    private long updateMillis;
    /** From 0 at the threshold to 1 at twice the threshold. */
    private double loadFraction;
    /** The same, but at least the CPU shortage, and 1 during the warm-up. */
    private double delayFraction;
    /** The time in which the (f + 1)-th busiest creator reaches MAX_FILL_FRACTION. */
    private double fillMillis;

    public LoadEstimator(Committee committee, CoreSettings settings, long nowMillis) {
        this.committee = committee;
        this.settings = settings;
        instructionRates = new double[committee.getValidatorCount()];
        byteRates = new double[committee.getValidatorCount()];
        lastOwnUnitCounts = new long[committee.getValidatorCount()];
        updateMillis = nowMillis;
    }

    public void recordUnit(int creator, int envelopeCount, int instructionCount, int payloadBytes) {
        lastOwnUnitCounts[creator] = ownUnitCount;
        newEnvelopeCount += envelopeCount;
        newPayloadBytes += payloadBytes;
        newInstructionCount += instructionCount;
        instructionRates[creator] += instructionCount / TIME_CONSTANT_SECONDS;
        byteRates[creator] += payloadBytes / TIME_CONSTANT_SECONDS;
    }

    /**
     * Call before each own unit.
     *
     * @param cpuShortage see {@link org.nauset.consensus.port.EnvelopeQueue#getCpuShortage}
     */
    ClusterLoad updateEstimate(double cpuShortage, long nowMillis) {
        double decayFactor = StrictMath.exp((updateMillis - nowMillis) / 1000.0 / TIME_CONSTANT_SECONDS);
        updateMillis = nowMillis;
        int quorumSize = committee.getQuorumSize();
        double rate = Arrays.stream(decayAndSortRates(instructionRates, decayFactor), 0, quorumSize)
                .sum();
        loadFraction = Math.clamp(rate / settings.highLoad().thresholdPerSecond() - 1, 0, 1);
        long warmUpMillis = settings.highLoad().warmUpMillis();
        delayFraction = warmUpMillis > 0 && nowMillis < warmUpMillis ? 1 : Math.max(loadFraction, cpuShortage);
        double byteRate = decayAndSortRates(byteRates, decayFactor)[quorumSize - 1];
        fillMillis = 1000 * MAX_FILL_FRACTION * committee.parameters().maxUnitBytes() / byteRate;
        ownUnitCount++;
        long stoppedCount = Arrays.stream(lastOwnUnitCounts)
                .filter(count -> count + MAX_SILENT_UNIT_COUNT < ownUnitCount)
                .count();
        ClusterLoad load = new ClusterLoad(
                newEnvelopeCount,
                newInstructionCount,
                newPayloadBytes,
                Math.round(loadFraction * settings.highLoad().mergeDelayMillis()),
                (int) Math.min(stoppedCount, committee.getFaultBound()),
                /* isUplinkFull= */ false,
                Long.MAX_VALUE);
        newEnvelopeCount = 0;
        newInstructionCount = 0;
        newPayloadBytes = 0;
        return load;
    }

    long getFlushDelayMillis() {
        return Math.round(delayFraction * settings.highLoad().flushDelayMillis());
    }

    long getRoundIntervalMillis() {
        return computeIntervalMillis(delayFraction);
    }

    /** What the load has added to the configured round interval. */
    long getAddedIntervalMillis() {
        return computeIntervalMillis(loadFraction) - settings.roundIntervalMillis();
    }

    private long computeIntervalMillis(double fraction) {
        long minMillis = settings.roundIntervalMillis();
        double millis = minMillis + fraction * (settings.highLoad().roundIntervalMillis() - minMillis);
        return Math.max(minMillis, Math.round(Math.min(millis, fillMillis)));
    }

    /** Multiplies rates by decayFactor, and returns a copy in ascending order. */
    private static double[] decayAndSortRates(double[] rates, double decayFactor) {
        Arrays.setAll(rates, creator -> rates[creator] * decayFactor);
        double[] sortedRates = rates.clone();
        Arrays.sort(sortedRates);
        return sortedRates;
    }
}
