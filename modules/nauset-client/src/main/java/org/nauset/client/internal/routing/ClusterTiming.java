package org.nauset.client.internal.routing;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.BatchInterval;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.genesis.Committee;

/** What a gateway's own receipts show about the cluster's speed, and the timeout that follows from it. */
final class ClusterTiming {
    /** A time before every event; subtracting it from a clock value does not overflow. */
    static final long DISTANT_PAST = Long.MIN_VALUE / 4;

    /** Above the usual latency and one TCP retransmission. */
    static final long MIN_TIMEOUT_MILLIS = 600;
    /** A gateway that rarely sends has no sample for long, and in a slow cluster would start a search for each envelope. */
    private static final double INITIAL_LATENCY_MILLIS = 1100;

    /** Validators that have just started, or are overloaded, need this long, and a failover would cost them further handshakes. */
    private static final double OUTAGE_TIMEOUT_MILLIS = 2000;

    /** An honest validator needs 9 to 12 blocks, and up to 18 while checkpoints lag. A liar can raise a gateway's latency, but not the block interval. */
    private static final int MAX_TIMEOUT_BLOCKS = 20;
    /** The range of that bound. Fast blocks do not shorten the network path, and an idle cluster makes few blocks. */
    private static final long MIN_BOUND_MILLIS = 1400;

    private static final long MAX_BOUND_MILLIS = 5000;
    /** The units of two honest validators reach blocks in an order that differs by up to this many. */
    private static final int REORDERING_BLOCKS = 4;
    /** A first receipt within this time shows no stall. */
    private static final long MAX_FIRST_LATENCY_MILLIS = 2500;
    /** The gateway's own delays extend the timeout by at most this. */
    private static final long MAX_OWN_EXTENSION_MILLIS = 2000;
    /** A cluster that has made no block for this long was stalled, which is no single validator's fault. */
    private static final long STALL_MILLIS = 2000;
    /** For this long after a disruption, a backlog is expected. */
    private static final long RECOVERY_MILLIS = 6000;

    /** The time constant of the moving averages. */
    private static final double SMOOTHING_MILLIS = 1000;

    private static final double USUAL_SMOOTHING_MILLIS = 30_000;

    /** Overload alone does not make blocks this slow. */
    private static final double SLOW_BLOCK_MILLIS = 400;

    /** A load that fills one block within this time is high: about twice the standard load. */
    private static final double HIGH_LOAD_FILL_MILLIS = 300;

    /** Slow rounds under the standard load fill less. */
    private static final double SATURATED_FULLNESS = 0.6;
    /** An entry's mean share of its envelope's header and signature. */
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    /** A block of this size counts as full under any larger limits, because processor time runs short first. */
    private static final double FULL_BLOCK_BYTES = 10 << 20;

    private static final double FULL_BLOCK_ENTRIES = 1 << 17;

    /** What the delays of the gateway's own event loop call for. */
    private final BatchInterval ownInterval = new BatchInterval();

    private long previousOwnDelayMillis;
    /** What the primary link states, or during a search the link that has last stated any. */
    private long statedBatchMillis;

    private boolean isOverloaded;
    private double maxBlockBytes;
    private double maxBlockEntries;
    /** The moving average of the part of a block's capacity that is used. */
    private double fullness;

    private double latencyMillis = INITIAL_LATENCY_MILLIS;

    private double blockIntervalMillis = 150;
    private double usualIntervalMillis = 100;
    private double usualFullness;
    private long intervalSampleCount;
    /** The mean of a block's timestamp minus the local send time of its envelopes; NaN before the first sample. */
    private double clockOffsetMillis = Double.NaN;

    private long latencySampleMillis = DISTANT_PAST;
    private long receiptMillis = DISTANT_PAST;
    private long disruptionMillis = DISTANT_PAST;
    private long outageEndMillis = DISTANT_PAST;
    private long stallEndMillis = DISTANT_PAST;
    private @Nullable BlockHeader newestHeader;
    private @Nullable BlockHeader intervalStartHeader;

    ClusterTiming(Committee committee) {
        setCommittee(committee);
    }

    void setCommittee(Committee committee) {
        double validatorCount = committee.getValidatorCount();
        maxBlockBytes = Math.min(
                FULL_BLOCK_BYTES, validatorCount * committee.parameters().maxUnitBytes());
        maxBlockEntries = Math.min(
                FULL_BLOCK_ENTRIES, validatorCount * committee.parameters().maxUnitInstructions());
    }

    long getTimeoutMillis() {
        double boundMillis =
                Math.max(MIN_BOUND_MILLIS, Math.min(MAX_BOUND_MILLIS, MAX_TIMEOUT_BLOCKS * blockIntervalMillis));
        // Around saturation, honest validators begin to queue.
        double load = Math.max(0, Math.min(1, 0.5 + 5 * (fullness - SATURATED_FULLNESS)));
        double factor = 1.2 + load * 0.3;
        double minMillis = isOverloaded || isAfterOutage(receiptMillis) ? OUTAGE_TIMEOUT_MILLIS : MIN_TIMEOUT_MILLIS;
        // The backlog of a disruption fills blocks only briefly.
        double maxMillis = isRecovering(receiptMillis) ? boundMillis : boundMillis * (1 + load);
        // A request and its receipt each wait for a late event loop.
        long ownMillis = Math.min(MAX_OWN_EXTENSION_MILLIS, 2 * ownInterval.getExcessDelayMillis());
        return ownMillis
                + (long) Math.max(minMillis, Math.min(maxMillis, factor * latencyMillis + 200) + statedBatchMillis);
    }

    /** By how much a copy at one honest validator may overtake a copy at another. */
    long getReorderingMillis() {
        return (long) Math.max(MIN_TIMEOUT_MILLIS, REORDERING_BLOCKS * blockIntervalMillis);
    }

    void setStatedBatchMillis(long batchMillis) {
        statedBatchMillis = batchMillis;
    }

    /** A collection pause delays a single task, so only two late ones in a row count. */
    void recordOwnDelay(long delayMillis, long nowMillis) {
        ownInterval.recordDelay(Math.min(previousOwnDelayMillis, delayMillis), nowMillis);
        previousOwnDelayMillis = delayMillis;
    }

    /** The interval between requests while the validator or the gateway lacks CPU time, and otherwise 0. */
    long getShortageBatchMillis() {
        return Math.max(statedBatchMillis, ownInterval.getMillis());
    }

    void setOverloaded(boolean isOverloaded) {
        this.isOverloaded = isOverloaded;
    }

    long getLatencyMillis() {
        return (long) latencyMillis;
    }

    /** As blocks fill, validators run short of processor time, and up to an eighth more latency buys fewer requests. */
    long computeBatchingMillis() {
        return (long) (Math.min(1, fullness * fullness) * latencyMillis / 8);
    }

    /** True if the gateway is overloaded. Delays are then no single validator's fault. */
    boolean isOverloaded() {
        return isOverloaded;
    }

    /** True at rates for which validators delay envelopes to merge them, unless a disruption explains the rate. */
    boolean isHighLoad(long nowMillis) {
        return fullness * HIGH_LOAD_FILL_MILLIS > blockIntervalMillis && !isRecovering(nowMillis);
    }

    /** When the last new receipt arrived. */
    long getReceiptMillis() {
        return receiptMillis;
    }

    /** When the first receipt after the last stall of the whole cluster arrived. */
    long getStallEndMillis() {
        return stallEndMillis;
    }

    /** Records the end of a time without links or blocks, or unusually slow blocks. */
    void recordDisruption(long nowMillis) {
        disruptionMillis = nowMillis;
    }

    /** Records the first link after several validators in a row have refused connections. */
    void recordOutageEnd(long nowMillis) {
        outageEndMillis = nowMillis;
    }

    long getOutageEndMillis() {
        return outageEndMillis;
    }

    boolean isAfterOutage(long nowMillis) {
        return outageEndMillis != DISTANT_PAST && nowMillis - outageEndMillis < RECOVERY_MILLIS;
    }

    boolean isRecovering(long nowMillis) {
        return nowMillis - disruptionMillis < RECOVERY_MILLIS;
    }

    /** @param waitedMillis the age of the oldest open envelope */
    void recordBlock(BlockHeader header, long waitedMillis, long nowMillis) {
        double unexplainedMillis = newestHeader == null
                ? (double) (waitedMillis - MAX_FIRST_LATENCY_MILLIS)
                : nowMillis - receiptMillis - (header.height() - newestHeader.height()) * blockIntervalMillis;
        if (waitedMillis > STALL_MILLIS && unexplainedMillis > STALL_MILLIS) {
            stallEndMillis = nowMillis;
            recordDisruption(nowMillis);
        }
        long blockBytes = header.payloadBytes() + (long) header.entryCount() * ENTRY_OVERHEAD_BYTES;
        fullness += (Math.max(blockBytes / maxBlockBytes, header.entryCount() / maxBlockEntries) - fullness) / 2;
        newestHeader = header;
        receiptMillis = nowMillis;
        if (intervalStartHeader == null) {
            intervalStartHeader = header;
        }
        double spanMillis = (double) (header.timestampMillis() - intervalStartHeader.timestampMillis());
        if (spanMillis >= SMOOTHING_MILLIS / 2) {
            double sampleMillis = spanMillis / (header.height() - intervalStartHeader.height());
            if (isSlowdown(sampleMillis)) {
                recordDisruption(nowMillis);
            }
            double usualWeight =
                    Math.max(1.0 / ++intervalSampleCount, Math.min(1, spanMillis / USUAL_SMOOTHING_MILLIS));
            usualIntervalMillis += usualWeight * (sampleMillis - usualIntervalMillis);
            usualFullness += usualWeight * (fullness - usualFullness);
            blockIntervalMillis += (Math.min(sampleMillis, 3 * blockIntervalMillis) - blockIntervalMillis) / 2;
            intervalStartHeader = header;
        }
    }

    /** Overload doubles the interval too, but it also raises the throughput. */
    private boolean isSlowdown(double intervalMillis) {
        double factor = intervalMillis / usualIntervalMillis;
        return (factor > 3 && intervalMillis > SLOW_BLOCK_MILLIS)
                || (factor > 2.2 && fullness < 1.5 * factor * usualFullness && fullness < SATURATED_FULLNESS);
    }

    /**
     * @param isCertain false if the block may have included another copy
     * @param isTypical false for an overflow link, which may be slower than the primary
     */
    void recordLatency(long sentMillis, boolean isCertain, boolean isTypical, BlockHeader header, long nowMillis) {
        long sampleMillis = nowMillis - sentMillis;
        if (nowMillis == latencySampleMillis || sentMillis < stallEndMillis) {
            return;
        }
        double weight = Math.min(0.25, (nowMillis - latencySampleMillis) / SMOOTHING_MILLIS);
        latencySampleMillis = nowMillis;
        if (isCertain) {
            double offsetMillis = (double) (header.timestampMillis() - sentMillis);
            clockOffsetMillis = Double.isNaN(clockOffsetMillis)
                    ? offsetMillis
                    : clockOffsetMillis + weight * (offsetMillis - clockOffsetMillis);
        }
        // A spurious timeout shows that the average is outdated.
        if (isCertain && isTypical && sampleMillis > getTimeoutMillis()) {
            weight = 1;
        }
        latencyMillis += weight * (Math.min(sampleMillis, 2 * getTimeoutMillis()) - latencyMillis);
    }

    /** About when, on the local clock, an envelope had to be sent to reach this block; nowMillis if that is unknown. */
    long estimateSendMillis(BlockHeader header, long nowMillis) {
        return Double.isNaN(clockOffsetMillis)
                ? nowMillis
                : Math.min(nowMillis, header.timestampMillis() - (long) clockOffsetMillis);
    }

    /** True if a receipt from a recent block shows that the receipt streams withhold nothing older. */
    boolean hasRecentBlock(long nowMillis) {
        return newestHeader != null && nowMillis - estimateSendMillis(newestHeader, receiptMillis) < getTimeoutMillis();
    }
}
