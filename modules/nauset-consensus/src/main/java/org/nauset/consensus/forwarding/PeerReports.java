package org.nauset.consensus.forwarding;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.ForwardingAllowance;

/** The newest {@link ForwardingAllowance} of each peer, and the estimate of the own uplink that follows from them. */
final class PeerReports {
    /** A validator probes at least half this often while it creates units. */
    private static final long LIFETIME_MILLIS = 2 * ForwardingHandler.MAX_PROBE_INTERVAL_MILLIS + 500;

    /** A shorter drain time may be jitter. The estimate is then only a lower bound. */
    static final long MIN_SIGNIFICANT_DRAIN_MILLIS = 12;

    /** Jitter makes the estimate from small units far too low for large ones. */
    private static final double MAX_EXTRAPOLATION_FACTOR = 8;
    /** No cluster runs on less. A lower estimate comes from a changed route or a suspended host, and would forward single envelopes. */
    static final long MIN_BYTES_PER_SECOND = 250_000;

    /** The middle third of the reports spans twice what its first half does. The rest is a margin for the resolution of 1 ms. */
    private static final double MAX_MEDIAN_STEP_FACTOR = 3;

    /** The peak is the highest estimate of the last two such periods. */
    private static final long PEAK_PERIOD_MILLIS = 10_000;

    /** The same for the capacity. A fault can slow down all recipients for longer than the peak lasts. */
    private static final long CAPACITY_PERIOD_MILLIS = 60_000;

    private final int faultBound;
    private final long configuredBytesPerSecond;
    private final @Nullable ForwardingAllowance[] reports;
    private final long[] receivedMillis;
    private final PeakMeter peak = new PeakMeter(PEAK_PERIOD_MILLIS);
    private final PeakMeter capacity = new PeakMeter(CAPACITY_PERIOD_MILLIS);
    private boolean hasNewReport;
    private long estimatedBytesPerSecond;
    private double spreadSecondsPerByte;
    private long drainMillis;
    private long commonDrainMillis;
    private long maxAllowanceBytesPerSecond;

    /** @param configuredBytesPerSecond replaces the estimate, unless it is 0 */
    PeerReports(int validatorCount, int faultBound, long configuredBytesPerSecond) {
        this.faultBound = faultBound;
        this.configuredBytesPerSecond = configuredBytesPerSecond;
        reports = new ForwardingAllowance[validatorCount];
        receivedMillis = new long[validatorCount];
    }

    void recordReport(int peer, ForwardingAllowance report, long nowMillis) {
        reports[peer] = report;
        receivedMillis[peer] = nowMillis;
        hasNewReport = true;
    }

    /**
     * Omits the highest and the lowest third of the reports, so with all peers' reports f liars can at most halve the estimate. It
     * changes only while 2f peers report.
     */
    void updateEstimate(long nowMillis) {
        Arrays.setAll(reports, peer -> nowMillis < receivedMillis[peer] + LIFETIME_MILLIS ? reports[peer] : null);
        if (!hasNewReport) {
            return;
        }
        hasNewReport = false;
        long[] rates = sortValues(ForwardingAllowance::uplinkBytesPerSecond);
        int reportCount = rates.length;
        // Of two reports the better one counts, because one slow recipient says nothing about the own uplink.
        int lowRank = (reportCount + 1) / 3;
        int highRank = reportCount - 1 - reportCount / 3;
        if (reportCount >= 2 * faultBound) {
            long medianBytesPerSecond = rates[(lowRank + highRank) / 2];
            double earlySecondsPerByte = 1.0 / Math.max(1, rates[highRank]);
            // With f liars, lowRank is the slowest honest recipient, so the median limits what that can add.
            double thirdSecondsPerByte = Math.min(
                    1.0 / Math.max(1, rates[lowRank]) - earlySecondsPerByte,
                    MAX_MEDIAN_STEP_FACTOR * (1.0 / Math.max(1, medianBytesPerSecond) - earlySecondsPerByte));
            // If the uplink serves the peers in turn, the last third waits as much longer as the middle third does.
            estimatedBytesPerSecond =
                    Math.max(MIN_BYTES_PER_SECOND, (long) (1 / (earlySecondsPerByte + 2 * thirdSecondsPerByte)));
            long[] drains = sortValues(ForwardingAllowance::drainMillis);
            drainMillis = drains[reportCount - 1 - lowRank];
            commonDrainMillis = drains[reportCount - 1 - highRank];
            peak.recordValue(estimatedBytesPerSecond, nowMillis);
            capacity.recordValue(estimatedBytesPerSecond, nowMillis);
            spreadSecondsPerByte = 3 * thirdSecondsPerByte;
        }
        maxAllowanceBytesPerSecond = reportCount == 0 ? 0 : sortValues(ForwardingAllowance::bytesPerSecond)[highRank];
    }

    /** 0 before the first estimate. */
    long getUplinkBytesPerSecond() {
        return configuredBytesPerSecond > 0 ? configuredBytesPerSecond : estimatedBytesPerSecond;
    }

    /** The highest recent estimate; 0 before the first one. */
    long getPeakBytesPerSecond() {
        return isUplinkConfigured() ? configuredBytesPerSecond : peak.getPeak();
    }

    /** Stalls and slow recipients only lower an estimate, so the highest one of a long time is the closest. */
    long getCapacityBytesPerSecond() {
        return isUplinkConfigured() ? configuredBytesPerSecond : capacity.getPeak();
    }

    /** Call when the uplink has become narrower. */
    void resetPeaks() {
        peak.resetPeak(estimatedBytesPerSecond);
        capacity.resetPeak(estimatedBytesPerSecond);
    }

    /** Two thirds of the peers have measured at least this drain time. */
    long getCommonDrainMillis() {
        return commonDrainMillis;
    }

    /** Like {@link #isUplinkKnown}, but a third of the peers, which may be slow or lying, do not suffice. */
    boolean isUplinkConfirmed() {
        return isUplinkConfigured() || commonDrainMillis >= MIN_SIGNIFICANT_DRAIN_MILLIS;
    }

    private boolean isUplinkConfigured() {
        return configuredBytesPerSecond > 0;
    }

    /** False if the uplink may be much wider than {@link #getUplinkBytesPerSecond}. */
    boolean isUplinkKnown() {
        return configuredBytesPerSecond > 0 || drainMillis >= MIN_SIGNIFICANT_DRAIN_MILLIS;
    }

    /**
     * How long the uplink needs for sizeBytes at the peak estimate; 0 before the first one. A stalled processor delays probes too, so
     * pacing by the present estimate would multiply each stall.
     */
    double computeTransmissionMillis(long sizeBytes) {
        long bytesPerSecond = getPeakBytesPerSecond();
        return bytesPerSecond == 0 ? 0 : 1000.0 * sizeBytes / bytesPerSecond;
    }

    /** The time from the first copy's arrival to the last one's. Unlike the estimate, it omits the delays that all copies share. */
    double computeSpreadMillis(long sizeBytes) {
        return configuredBytesPerSecond > 0
                ? computeTransmissionMillis(sizeBytes)
                : 1000 * spreadSecondsPerByte * sizeBytes;
    }

    /** The longest transmission time that the measurements support; 0 unless the uplink is known. */
    double getMaxExtrapolatedMillis() {
        if (configuredBytesPerSecond > 0) {
            return Double.POSITIVE_INFINITY;
        }
        return isUplinkKnown() ? MAX_EXTRAPOLATION_FACTOR * drainMillis : 0;
    }

    /** It is at most what a third of the peers allow, so that a liar attracts no more envelopes than an honest proxy. */
    long getAllowanceBytesPerSecond(int peer) {
        ForwardingAllowance report = reports[peer];
        return report == null ? 0 : Math.min(report.bytesPerSecond(), maxAllowanceBytesPerSecond);
    }

    private long[] sortValues(ToLongFunction<ForwardingAllowance> getter) {
        return Arrays.stream(reports)
                .filter(Objects::nonNull)
                .mapToLong(getter)
                .sorted()
                .toArray();
    }
}
