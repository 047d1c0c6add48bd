package org.nauset.client.internal.routing;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.grpc.GatewayStatus;

/**
 * What the links' statuses say about the validators that create units. At least q validators are honest, so of a active ones at most
 * a - q lie. A cluster that is slow because only q are left therefore gets no duplicates. If other links, the <em>dissenters</em>,
 * list more, one side lies. Hedges then go only to the dissenters, so they either reach honest validators or cost those nothing. See journal/hedged-failover.md.
 */
final class ActivityReports {
    /** With a third of the active validators lying, this many copies are all lost for one envelope in 81. */
    static final int MAX_COPY_COUNT = 4;

    private static final double MAX_LOSS_PROBABILITY = 1.0 / 81;

    /** Validators of release 0.4.0 report nothing, so every slowdown would multiply their load by any higher count. */
    private static final int UNREPORTED_COPY_COUNT = 2;

    /** A report counts for this long. */
    private static final long VALIDITY_MILLIS = 5000;

    /** A poll is repeated at this interval, until REPETITION_END_MILLIS after the first one. */
    private static final long REPETITION_MILLIS = 500;

    private static final long REPETITION_END_MILLIS = 2500;

    private static final int MIN_REPORT_COUNT = 2;

    /** A timeout waits this long for MIN_REPORT_COUNT reports. */
    private static final long MAX_WAIT_MILLIS = 200;

    private final LinkPool pool;

    /** Neither set depends on what a validator says about itself. */
    private final BitSet listedByAny = new BitSet();

    private final BitSet omittedByAny = new BitSet();

    /** By any report that lists at most q validators. */
    private final BitSet omittedFromQuorum = new BitSet();

    private final BitSet dissenters = new BitSet();
    private int quorumReportCount;
    private int reportCount;

    /** The empty reports, which reportCount omits. */
    private int pauseReportCount;

    private int copyCount = MAX_COPY_COUNT;
    private long firstPollMillis = ClusterTiming.DISTANT_PAST;
    private long pollMillis = ClusterTiming.DISTANT_PAST;

    ActivityReports(LinkPool pool) {
        this.pool = pool;
    }

    /** Asks all links for their status, unless the last reports still count. That also reveals the frozen ones. */
    void pollLinks(long nowMillis) {
        if (nowMillis - pollMillis >= VALIDITY_MILLIS) {
            firstPollMillis = nowMillis;
            startPoll(nowMillis);
        }
    }

    /** Call before further copies are sent. A validator notices an inactive peer only after three rounds, so a poll may have been too early. */
    void confirmReports(long nowMillis) {
        pollLinks(nowMillis);
        boolean mayBeEarly = pollMillis == firstPollMillis ? copyCount > 1 : copyCount == MAX_COPY_COUNT;
        if (mayBeEarly
                && quorumReportCount < MIN_REPORT_COUNT
                && nowMillis - pollMillis >= REPETITION_MILLIS
                && nowMillis - firstPollMillis < REPETITION_END_MILLIS
                && isSupported()) {
            startPoll(nowMillis);
        }
    }

    long getPollMillis() {
        return pollMillis;
    }

    /** Until when a decision should wait for the running poll. */
    long getWaitEndMillis() {
        return reportCount + pauseReportCount < MIN_REPORT_COUNT && isSupported()
                ? pollMillis + MAX_WAIT_MILLIS
                : ClusterTiming.DISTANT_PAST;
    }

    void recordStatus(Link link, @Nullable GatewayStatus status, ValidatorDirectory directory, long nowMillis) {
        if (status == null || !status.hasActiveValidators()) {
            return;
        }
        link.reportsActivity = true;
        if (nowMillis - pollMillis >= VALIDITY_MILLIS || link.reportedPollMillis == pollMillis) {
            return;
        }
        link.reportedPollMillis = pollMillis;
        if (status.getActiveValidators().isEmpty()) {
            pauseReportCount++;
            return;
        }
        BitSet omitted = new BitSet();
        for (int index : directory.getCommittee().listMemberIndexes()) {
            if (index != link.validatorIndex) {
                (isListed(status.getActiveValidators(), index) ? listedByAny : omitted).set(index);
            }
        }
        omittedByAny.or(omitted);
        if (omitted.cardinality() < directory.getCommittee().getFaultBound()) {
            dissenters.set(link.validatorIndex);
        } else if (link.getState() != Link.State.FAULTY) {
            omittedFromQuorum.or(omitted);
            quorumReportCount++;
        }
        reportCount++;
        if (hasReports(nowMillis)) {
            pool.getLinks().forEach(other -> other.wasInactive = isAvoided(other, nowMillis));
        }
        double activeCount = listedByAny.cardinality();
        double liarFraction = Math.max(0, 1 - directory.getCommittee().getQuorumSize() / activeCount);
        copyCount = 1;
        while (copyCount < MAX_COPY_COUNT && Math.pow(liarFraction, copyCount) > MAX_LOSS_PROBABILITY) {
            copyCount++;
        }
    }

    /** How many copies on active links an envelope needs. */
    int getCopyCount(long nowMillis) {
        return hasReports(nowMillis) ? copyCount : getMaxCopyCount();
    }

    int getMaxCopyCount() {
        return isSupported() ? MAX_COPY_COUNT : UNREPORTED_COPY_COUNT;
    }

    /** True if every report since the last receipt says that the cluster has paused. */
    boolean isPaused(long receiptMillis, long nowMillis) {
        return reportCount == 0
                && pauseReportCount >= MIN_REPORT_COUNT
                && receiptMillis < pollMillis
                && nowMillis - pollMillis < VALIDITY_MILLIS;
    }

    /** False if another validator's report lacks the link's validator. */
    boolean isActive(Link link, long nowMillis) {
        return !hasReports(nowMillis) || !omittedByAny.get(link.validatorIndex);
    }

    /** True if every other validator's report lacks the link's validator. */
    boolean isInactive(Link link, long nowMillis) {
        return hasReports(nowMillis) && !listedByAny.get(link.validatorIndex);
    }

    /** Whether link may get an envelope. If expired reports have lacked its validator, a new poll comes first. */
    boolean checkActivity(Link link, long nowMillis) {
        if (!link.wasInactive) {
            return true;
        }
        pollLinks(nowMillis);
        return !isAvoided(link, nowMillis) && nowMillis >= getWaitEndMillis();
    }

    /** True if the link's validator is one of only q active ones, unless a dissenter is honest. */
    boolean isInQuorum(Link link, long nowMillis) {
        return hasQuorumReports(nowMillis)
                && link.getState() != Link.State.CLOSED
                && link.getState() != Link.State.FAULTY
                && !omittedFromQuorum.get(link.validatorIndex);
    }

    /** True if MIN_REPORT_COUNT reports list at most q validators. */
    boolean hasQuorumReports(long nowMillis) {
        return hasReports(nowMillis) && quorumReportCount >= MIN_REPORT_COUNT;
    }

    /** True if the link's report lists more than q validators. */
    boolean isDissenter(Link link) {
        return dissenters.get(link.validatorIndex);
    }

    boolean hasDissenters() {
        return !dissenters.isEmpty();
    }

    /** True if the link's copies may still be in the gateway's own uplink, because a status call that follows them has no answer. */
    boolean isUplinkSuspect(Link link, long nowMillis) {
        return !isSupported()
                || (link.computeSilenceMillis(nowMillis) > MAX_WAIT_MILLIS && !isInactive(link, nowMillis));
    }

    private boolean isAvoided(Link link, long nowMillis) {
        return isInactive(link, nowMillis)
                || (!isInQuorum(link, nowMillis)
                        && pool.findNearest(other -> other.isReady() && isInQuorum(other, nowMillis)) != null);
    }

    private static boolean isListed(ByteString bits, int index) {
        return index / Byte.SIZE < bits.size() && ((bits.byteAt(index / Byte.SIZE) >> (index % Byte.SIZE)) & 1) != 0;
    }

    private boolean hasReports(long nowMillis) {
        return reportCount >= MIN_REPORT_COUNT && nowMillis - pollMillis < VALIDITY_MILLIS;
    }

    private boolean isSupported() {
        return pool.findNearest(link -> link.reportsActivity) != null;
    }

    private void startPoll(long nowMillis) {
        pollMillis = nowMillis;
        reportCount = 0;
        pauseReportCount = 0;
        listedByAny.clear();
        omittedByAny.clear();
        omittedFromQuorum.clear();
        dissenters.clear();
        quorumReportCount = 0;
        pool.getLinks().forEach(link -> link.requestStatus(nowMillis));
    }
}
