package org.nauset.client.internal.routing;

import static org.nauset.client.internal.routing.FlowParameters.PROMISED_LATENCY_MILLIS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends further copies of the envelopes that only unproven links have. The promised latency has no room for a second timeout, so the
 * copies follow a fixed schedule of the envelope's age, and {@link ActivityReports} decides their number. They are staggered, because
 * a receipt or a proof cancels the later ones, and a validator omits a copy that it finds in another's unit. See journal/hedged-failover.md.
 */
final class Hedger {
    /** The age at which an envelope gets its second copy. A block's timestamp can still show that the first one was included. */
    static final long FIRST_AGE_MILLIS = 750;

    /** The fourth copy leaves 1.7 s of the promised latency. */
    private static final long STAGGER_MILLIS = 250;

    /** A copy that would miss the promised latency only slows the cluster. The mean latency includes slow links, so it overestimates. */
    private static final long MAX_EXPECTED_LATENCY_MILLIS = PROMISED_LATENCY_MILLIS + 600;

    /** The copies of one scan share their requests. */
    private static final long SCAN_INTERVAL_MILLIS = 100;

    /** @param predecessor for an ordered gateway, the previous open envelope */
    private record DueCopy(
            RoutedEnvelope envelope, @Nullable RoutedEnvelope predecessor) {}

    private final LinkPool pool;
    private final ActivityReports reports;
    private final LinkSelector selector;
    private final OpenEnvelopes envelopes;
    private final ClusterTiming timing;
    private final RandomGenerator random;
    private final boolean isOrdered;

    /** Oldest first. */
    private final Queue<DueCopy> dueCopies = new ArrayDeque<>(0);

    /** Drawn for each scan, so that a few censors cannot take all copies of a busy gateway. */
    private final List<Link> linkOrder = new ArrayList<>(0);

    private long dueCost;

    /** Since when no link has taken the next copy, or Long.MAX_VALUE. */
    private long blockedMillis = Long.MAX_VALUE;

    private long nextScanMillis = ClusterTiming.DISTANT_PAST;

    Hedger(
            LinkPool pool,
            ActivityReports reports,
            LinkSelector selector,
            OpenEnvelopes envelopes,
            ClusterTiming timing,
            RandomGenerator random,
            boolean isOrdered) {
        this.pool = pool;
        this.reports = reports;
        this.selector = selector;
        this.envelopes = envelopes;
        this.timing = timing;
        this.random = random;
        this.isOrdered = isOrdered;
    }

    /** The cost of the copies that wait for a link. */
    long getDueCost() {
        return dueCost;
    }

    /** How long copies have waited for a link, or -1. */
    long getWaitedMillis(long nowMillis) {
        return blockedMillis == Long.MAX_VALUE ? -1 : nowMillis - blockedMillis;
    }

    /**
     * Returns when to call it again.
     *
     * @param silenceMillis how long envelopes have been open without any receipt
     */
    long sendDueCopies(BiConsumer<RoutedEnvelope, Link> sender, long silenceMillis, long nowMillis) {
        long firstDueMillis = computeFirstDueMillis(nowMillis);
        // Copies would only add to the backlog of an overload or a pause.
        if (firstDueMillis > nowMillis
                || timing.isOverloaded()
                || timing.isAfterOutage(nowMillis)
                || reports.isPaused(timing.getReceiptMillis(), nowMillis)
                || silenceMillis >= PROMISED_LATENCY_MILLIS
                || nowMillis - timing.getStallEndMillis() < PROMISED_LATENCY_MILLIS) {
            clearDueCopies();
            blockedMillis = Long.MAX_VALUE;
            return firstDueMillis > nowMillis ? firstDueMillis : Long.MAX_VALUE;
        }
        if (nowMillis >= nextScanMillis) {
            scanEnvelopes(nowMillis);
        }
        // A single copy on a proven link costs less than a poll.
        if (!dueCopies.isEmpty() && pool.findNearest(link -> selector.isProven(link, nowMillis)) == null) {
            reports.confirmReports(nowMillis);
            if (nowMillis < reports.getWaitEndMillis()) {
                return reports.getWaitEndMillis();
            }
        }
        while (!dueCopies.isEmpty()) {
            DueCopy due = dueCopies.element();
            if (needsCopy(due.envelope(), nowMillis)
                    && pool.findNearest(link -> isCandidate(link, due, nowMillis)) != null) {
                Link link = selectLink(due, nowMillis);
                if (link == null) {
                    blockedMillis = Math.min(blockedMillis, nowMillis);
                    return nextScanMillis;
                }
                sender.accept(due.envelope(), link);
                blockedMillis = Long.MAX_VALUE;
            }
            dueCost -= dueCopies.remove().envelope().creditCost;
        }
        blockedMillis = Long.MAX_VALUE;
        return nextScanMillis;
    }

    /** Long.MAX_VALUE if every link's oldest copy is covered. */
    private long computeFirstDueMillis(long nowMillis) {
        long dueMillis = Long.MAX_VALUE;
        for (Link link : pool.getLinks()) {
            EnvelopeCopy oldest = link.findOldestCopy();
            if (oldest != null && !isCovered(oldest, nowMillis)) {
                dueMillis = Math.min(dueMillis, oldest.envelope.startMillis + FIRST_AGE_MILLIS);
            }
        }
        return dueMillis;
    }

    private void scanEnvelopes(long nowMillis) {
        nextScanMillis = nowMillis + SCAN_INTERVAL_MILLIS;
        clearDueCopies();
        RoutedEnvelope predecessor = null;
        for (RoutedEnvelope envelope : envelopes.getEnvelopes()) {
            if (needsCopy(envelope, nowMillis)) {
                dueCopies.add(new DueCopy(envelope, predecessor));
                dueCost += envelope.creditCost;
            }
            predecessor = isOrdered ? envelope : null;
        }
        if (!dueCopies.isEmpty()) {
            linkOrder.addAll(pool.getLinks());
            Collections.shuffle(linkOrder, new Random(random.nextLong()));
        }
    }

    private void clearDueCopies() {
        dueCopies.clear();
        linkOrder.clear();
        dueCost = 0;
    }

    private boolean needsCopy(RoutedEnvelope envelope, long nowMillis) {
        long ageMillis = nowMillis - envelope.startMillis;
        // An ordered envelope that will miss the promised latency still precedes those that may meet it.
        boolean isTooLate =
                (isOrdered ? FIRST_AGE_MILLIS : ageMillis) + timing.getLatencyMillis() > MAX_EXPECTED_LATENCY_MILLIS;
        if (envelope.isFinished || envelope.isQueued || ageMillis < FIRST_AGE_MILLIS || isTooLate) {
            return false;
        }
        int copyCount = 0;
        int activeCount = 0;
        for (EnvelopeCopy copy : envelope.copies) {
            Link link = copy.link;
            // Nothing but its window limits what an ordered gateway sends to an unproven link.
            if (!copy.isTransmitted
                    || isCovered(copy, nowMillis)
                    || (isOrdered
                            && !copy.isHedge
                            && copy.state == EnvelopeCopy.State.IN_FLIGHT
                            && reports.isUplinkSuspect(link, nowMillis))) {
                return false;
            }
            if (link.getState() != Link.State.CLOSED && !reports.isInactive(link, nowMillis)) {
                copyCount++;
                activeCount += link.getState() != Link.State.FAULTY && reports.isActive(link, nowMillis) ? 1 : 0;
            }
        }
        long scheduledCount = Math.min(reports.getMaxCopyCount(), 2 + (ageMillis - FIRST_AGE_MILLIS) / STAGGER_MILLIS);
        if (reports.hasQuorumReports(nowMillis)) {
            return !hasCopyInQuorum(envelope, nowMillis) || (reports.hasDissenters() && copyCount < scheduledCount);
        }
        if (copyCount < scheduledCount && activeCount < reports.getCopyCount(nowMillis)) {
            return true;
        }
        // One more copy on a proven link replaces all later ones.
        return copyCount <= scheduledCount
                && pool.findNearest(link -> selector.isProven(link, nowMillis) && envelope.findCopy(link) == null)
                        != null;
    }

    /** A liar may have included what it got before it began to censor, so the copies that a late link had count only while receipts follow. */
    private boolean isCovered(EnvelopeCopy copy, long nowMillis) {
        Link link = copy.link;
        return (reports.isInQuorum(link, nowMillis) && !reports.hasDissenters())
                || (selector.hasProof(link, nowMillis)
                        && (copy.sentMillis > link.lateMillis
                                || nowMillis - link.progressMillis < timing.getReorderingMillis() / 2));
    }

    /** A block skips an ordered envelope that precedes its predecessor, so a link gets them without a gap. */
    private boolean isCandidate(Link link, DueCopy due, long nowMillis) {
        RoutedEnvelope predecessor = due.predecessor();
        // Grants are left to regular copies.
        return link.isReady()
                && link.credit.isStanding()
                && isUseful(link, due.envelope(), nowMillis)
                && due.envelope().findCopy(link) == null
                && (predecessor == null || predecessor.isFinished || predecessor.findCopy(link) != null);
    }

    private boolean isUseful(Link link, RoutedEnvelope envelope, long nowMillis) {
        if (!reports.hasQuorumReports(nowMillis)) {
            return !reports.isInactive(link, nowMillis);
        }
        return hasCopyInQuorum(envelope, nowMillis) ? reports.isDissenter(link) : reports.isInQuorum(link, nowMillis);
    }

    private boolean hasCopyInQuorum(RoutedEnvelope envelope, long nowMillis) {
        return envelope.copies.stream().anyMatch(copy -> reports.isInQuorum(copy.link, nowMillis));
    }

    private @Nullable Link selectLink(DueCopy due, long nowMillis) {
        Link proven = pool.findNearest(link -> selector.isProven(link, nowMillis) && canTake(link, due, nowMillis));
        return proven != null
                ? proven
                : linkOrder.stream()
                        .filter(link -> canTake(link, due, nowMillis))
                        .findFirst()
                        .orElse(null);
    }

    private boolean canTake(Link link, DueCopy due, long nowMillis) {
        return isCandidate(link, due, nowMillis)
                && selector.isEligible(link, due.envelope(), /* isHedge= */ true, nowMillis);
    }
}
