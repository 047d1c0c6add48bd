package org.nauset.client.internal.routing;

import com.google.common.collect.Iterables;
import java.util.Objects;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Receipt;

/**
 * Decides which links are late or faulty, and which envelopes to resend. A timeout alone does not tell a faulty
 * validator from a slow cluster, in which duplicates would slow it further. So an envelope is resent on evidence that
 * others have overtaken it, and otherwise only within a budget. See journal/gateway-routing.md.
 */
final class LossDetector {
    /** A probe needs neither evidence nor budget. */
    static final int PROBE_ENVELOPE_COUNT = 8;
    /** Each final envelope adds this much to the budget, which bounds the duplicates in a slow cluster. */
    private static final double BUDGET_PER_ENVELOPE = 0.1;

    private static final int MAX_DELAY_COUNT = 3;

    /** This many moves of an ordered gateway in a row are more probably caused by censors than by its own uplink. */
    private static final int FULL_WINDOW_MOVE_COUNT = 2;

    /** An honest validator refuses an envelope within this time. */
    private static final long REFUSAL_DELAY_MILLIS = 100;

    private final LinkPool pool;
    private final ActivityReports reports;
    private final LinkSelector selector;
    private final OpenEnvelopes envelopes;
    private final ReceiptSources sources;
    private final ClusterTiming timing;
    private final boolean isOrdered;
    /** The latest send time of any copy that was included. */
    private long includedSentMillis = ClusterTiming.DISTANT_PAST;

    private long nextProbeMillis = ClusterTiming.DISTANT_PAST;
    /** Since a resent envelope last became final. */
    private int probeCount;

    private double resendBudget;

    LossDetector(
            LinkPool pool,
            ActivityReports reports,
            LinkSelector selector,
            OpenEnvelopes envelopes,
            ReceiptSources sources,
            ClusterTiming timing,
            boolean isOrdered) {
        this.pool = pool;
        this.reports = reports;
        this.selector = selector;
        this.envelopes = envelopes;
        this.sources = sources;
        this.timing = timing;
        this.isOrdered = isOrdered;
    }

    /** When {@link #checkLink} may have work to do without a further input. */
    long computeNextCheckMillis(Link link, long nowMillis) {
        long deadlineMillis = computeDeadlineMillis(link, nowMillis);
        if (deadlineMillis > nowMillis) {
            return deadlineMillis;
        }
        if (reports.getWaitEndMillis() > nowMillis) {
            return reports.getWaitEndMillis();
        }
        long progressEndMillis = link.progressMillis + timing.getTimeoutMillis() / 3;
        return progressEndMillis > nowMillis ? progressEndMillis : nextProbeMillis;
    }

    /** When the link's oldest copy becomes late, or Long.MAX_VALUE if it has none in flight. */
    private long computeDeadlineMillis(Link link, long nowMillis) {
        EnvelopeCopy oldest = link.findOldestCopy();
        if (oldest == null || !oldest.isTransmitted) {
            return Long.MAX_VALUE;
        }
        // A trial envelope follows on the primary early, and its block's timestamp shows which copy was included.
        long timeoutMillis = timing.getTimeoutMillis() / (link.isOnTrial && !isOrdered ? 2 : 1);
        if (isOrdered
                ? link.getState() == Link.State.FAULTY && oldest.sentMillis < link.getStateMillis()
                : isProbablyLost(oldest)) {
            timeoutMillis = Math.min(timeoutMillis, timing.getReorderingMillis());
        }
        if (!link.isOnTrial
                && reports.isInQuorum(link, nowMillis)
                && (!reports.hasDissenters() || link.lateMillis > oldest.sentMillis)) {
            // The reports may be wrong, so the timeout only grows.
            timeoutMillis = Math.max(2 * timing.getTimeoutMillis(), FlowParameters.PROMISED_LATENCY_MILLIS);
        }
        return Math.min(
                computeStreamDeadlineMillis(link, nowMillis),
                Math.max(oldest.sentMillis, timing.getStallEndMillis()) + timeoutMillis + link.getRoundTripMillis());
    }

    /**
     * When the link must deliver a receipt that another link has delivered. This reveals a frozen validator early. Liars that withhold
     * their shares have each checkpoint before the honest validators, which need the slowest one's share.
     */
    private long computeStreamDeadlineMillis(Link link, long nowMillis) {
        long lagStartMillis = sources.findLagStartMillis(link);
        return lagStartMillis == Long.MAX_VALUE
                ? Long.MAX_VALUE
                : Math.max(lagStartMillis, timing.getStallEndMillis() + timing.getTimeoutMillis())
                        + computeMaxStreamLagMillis(link, nowMillis)
                        + link.getRoundTripMillis();
    }

    private long computeMaxStreamLagMillis(Link link, long nowMillis) {
        if (reports.isInQuorum(link, nowMillis)) {
            return FlowParameters.PROMISED_LATENCY_MILLIS;
        }
        boolean isStrict = isOrdered || link.isOnTrial || link.wasInactive || link.equals(selector.findPrimary());
        return timing.getTimeoutMillis() / (isStrict ? 3 : 2);
    }

    /** Updates the link's state, and queues the envelopes to resend. */
    void checkLink(Link link, long nowMillis) {
        EnvelopeCopy oldest = link.findOldestCopy();
        if (oldest != null && nowMillis - oldest.sentMillis > link.getRoundTripMillis() + REFUSAL_DELAY_MILLIS) {
            link.window.recordAcceptance();
        }
        if (nowMillis >= computeStreamDeadlineMillis(link, nowMillis)) {
            markFaulty(link, nowMillis);
        }
        if (nowMillis < computeDeadlineMillis(link, nowMillis)) {
            if (link.isSuspect() && !link.hasReplacedCopies()) {
                reviewSuspect(link, nowMillis);
            }
            return;
        }
        if (link.isReady() && !link.isOnTrial) {
            if (link.reportsActivity || nowMillis - link.progressMillis >= timing.getTimeoutMillis() / 4) {
                reports.pollLinks(nowMillis);
            }
            if (nowMillis < reports.getWaitEndMillis()) {
                return;
            }
        }
        if (oldest != null
                && link.isReady()
                && !link.isOnTrial
                && link.lateMillis <= oldest.sentMillis
                && reports.isInQuorum(link, nowMillis)) {
            // The link keeps its copies, and the dissenters get hedges until it has proved itself.
            selector.recordLateCopy(oldest, nowMillis);
            link.lateMillis = nowMillis;
            if (nowMillis < computeDeadlineMillis(link, nowMillis)) {
                return;
            }
        }
        markLate(link, nowMillis);
        while (nowMillis >= computeDeadlineMillis(link, nowMillis)) {
            EnvelopeCopy copy = Objects.requireNonNull(link.findOldestCopy());
            if (isQueuedAtValidator(copy, nowMillis)) {
                return;
            }
            if (!copy.isHedge && (isOrdered || !(hasEvidenceOfLoss(copy) || trySpendBudget()))) {
                sendProbeIfDue(link, nowMillis);
                return;
            }
            envelopes.replaceCopy(copy);
        }
    }

    /** Refusing slowly delays an envelope as much as dropping it does. Only ordered ones are often skipped honestly. */
    void recordRejection(EnvelopeCopy copy, long nowMillis) {
        if (nowMillis - copy.sentMillis > timing.getTimeoutMillis() / 2 + copy.link.getRoundTripMillis()
                && (!isOrdered || ++copy.link.delayCount >= MAX_DELAY_COUNT)) {
            markFaulty(copy.link, nowMillis);
        }
    }

    /** Credits the link that included a final envelope, and blames those that had it earlier. */
    void judgeCopies(RoutedEnvelope envelope, Receipt receipt, long envelopesPerSecond, long nowMillis) {
        BlockHeader header = receipt.checkpoint().header();
        long blockMillis = timing.estimateSendMillis(header, nowMillis);
        EnvelopeCopy included = findIncludedCopy(envelope, blockMillis);
        long sentMillis = included.sentMillis;
        boolean isCertain = isCertain(envelope, included, blockMillis);
        for (EnvelopeCopy copy : envelope.copies) {
            Link link = copy.link;
            if (copy.equals(included) && (isCertain || link.isOnTrial)) {
                link.includedSentMillis = Math.max(link.includedSentMillis, sentMillis);
                link.progressMillis = Math.min(nowMillis, blockMillis + timing.getLatencyMillis());
                if (link.proofOrdinal < 0) {
                    link.proofOrdinal = receipt.leaf().ordinal();
                }
                if (copy.state == EnvelopeCopy.State.IN_FLIGHT || link.isOnTrial) {
                    link.delayCount = 0;
                }
                pool.recordInclusion(link);
            } else if (copy.sentMillis < sentMillis && isTooOld(copy, blockMillis)) {
                markFaulty(link, nowMillis);
            }
            if (copy.state == EnvelopeCopy.State.REPLACED) {
                probeCount = 0;
                nextProbeMillis = nowMillis;
            }
        }
        // A window that grew only with certain inclusions would stay small as long as hedges are sent.
        included.link.window.recordInclusion(envelope.getSizeBytes());
        includedSentMillis = Math.max(includedSentMillis, sentMillis);
        if (!envelope.isResumed) {
            Link primary = selector.findPrimary();
            timing.recordLatency(
                    sentMillis, isCertain, primary == null || primary.equals(included.link), header, nowMillis);
        }
        // Enough to move one timeout of envelopes.
        double maxBudget = PROBE_ENVELOPE_COUNT + envelopesPerSecond * timing.getTimeoutMillis() / 1000.0;
        resendBudget = Math.min(maxBudget, resendBudget + BUDGET_PER_ENVELOPE);
    }

    /** The copy whose send time fits the block best. After a stall that says nothing, and the first one counts. */
    private EnvelopeCopy findIncludedCopy(RoutedEnvelope envelope, long blockMillis) {
        EnvelopeCopy included = envelope.copies.get(0);
        for (EnvelopeCopy copy : envelope.copies) {
            long excessMillis = copy.sentMillis - blockMillis;
            if (copy.sentMillis > timing.getStallEndMillis()
                    && excessMillis
                            <= Math.max(timing.getTimeoutMillis() / 8, (blockMillis - included.sentMillis) / 2)) {
                included = copy;
            }
        }
        return included;
    }

    /** Whether the block cannot have included another copy. A wrong guess would make a censor the primary. */
    private boolean isCertain(RoutedEnvelope envelope, EnvelopeCopy included, long blockMillis) {
        for (EnvelopeCopy copy : envelope.copies) {
            if (!copy.equals(included) && copy.sentMillis <= included.sentMillis && !isTooOld(copy, blockMillis)) {
                return false;
            }
        }
        return !isTooOld(included, blockMillis)
                || included.sentMillis < timing.getStallEndMillis()
                || included.equals(Iterables.getLast(envelope.copies));
    }

    /** Whether an honest validator would have put the copy into an earlier block. */
    private boolean isTooOld(EnvelopeCopy copy, long blockMillis) {
        // What has slowed the block's certification has probably delayed its timestamp too.
        long slowdownMillis = Math.max(0, timing.getReceiptMillis() - blockMillis - timing.getLatencyMillis());
        return copy.sentMillis < blockMillis - timing.getReorderingMillis() - slowdownMillis;
    }

    private void reviewSuspect(Link link, long nowMillis) {
        if (link.getState() == Link.State.LATE && link.delayCount >= MAX_DELAY_COUNT) {
            markFaulty(link, nowMillis);
        } else if (link.getState() == Link.State.LATE || link.includedSentMillis > link.getStateMillis()) {
            link.transitionTo(Link.State.READY, nowMillis);
        }
    }

    private void markLate(Link link, long nowMillis) {
        if (link.isReady()) {
            if (!link.isOnTrial) {
                selector.recordLateCopy(Objects.requireNonNull(link.findOldestCopy()), nowMillis);
            }
            link.lateMillis = nowMillis;
            link.transitionTo(Link.State.LATE, nowMillis);
            selector.leaveLink(link);
            Link primary = selector.findPrimary();
            if (primary != null && !link.isOnTrial && !timing.hasRecentBlock(nowMillis)) {
                // The primary may be withholding the receipt.
                selector.leaveLink(primary);
            }
        }
    }

    private void markFaulty(Link link, long nowMillis) {
        if (link.getState() == Link.State.CLOSED) {
            return;
        }
        if (link.getState() != Link.State.FAULTY) {
            link.transitionTo(Link.State.FAULTY, nowMillis);
            selector.leaveLink(link);
        }
        pool.addPenalty(link, nowMillis);
    }

    /** A validator that is still including the gateway's earlier envelopes, in order, gets a second timeout. */
    private boolean isQueuedAtValidator(EnvelopeCopy copy, long nowMillis) {
        long timeoutMillis = timing.getTimeoutMillis();
        return copy.link.includesInOrder()
                && nowMillis - copy.link.progressMillis < timeoutMillis / 3
                && nowMillis - copy.sentMillis < 2 * timeoutMillis;
    }

    /** Such a copy does not wait for a timeout that slow blocks have inflated. */
    private boolean isProbablyLost(EnvelopeCopy copy) {
        boolean isOvertaken = includedSentMillis - copy.sentMillis
                >= timing.getReorderingMillis() + copy.link.getRoundTripMillis() / 2;
        boolean isLinkSilent = timing.getReceiptMillis() - copy.link.progressMillis > timing.getReorderingMillis();
        return isOvertaken
                && isLinkSilent
                && (!timing.isOverloaded() || timing.isRecovering(timing.getReceiptMillis()));
    }

    private boolean hasEvidenceOfLoss(EnvelopeCopy copy) {
        return copy.link.isOnTrial
                || isProbablyLost(copy)
                || includedSentMillis - copy.sentMillis >= timing.getTimeoutMillis() / 2;
    }

    private boolean trySpendBudget() {
        if (resendBudget < 1) {
            return false;
        }
        resendBudget--;
        return true;
    }

    /** An ordered gateway moves all of its envelopes, because none can be final before the late one. */
    private void sendProbeIfDue(Link lateLink, long nowMillis) {
        if (nowMillis < nextProbeMillis) {
            return;
        }
        // The intervals are one timeout for three probes, and then two.
        nextProbeMillis = nowMillis + (timing.getTimeoutMillis() * (probeCount++ < 3 ? 1 : 2));
        if (isOrdered && (probeCount > FULL_WINDOW_MOVE_COUNT || reports.isUplinkSuspect(lateLink, nowMillis))) {
            // The gateway's own uplink may be the cause, and still holds these copies, so each move resends half as
            // much.
            long capBytes = lateLink.window.getInFlightBytes() / 2;
            pool.getLinks().forEach(link -> link.window.capLimit(capBytes));
        }
        for (int count = 0; isOrdered || count < PROBE_ENVELOPE_COUNT; count++) {
            EnvelopeCopy copy = lateLink.findOldestCopy();
            if (copy == null) {
                return;
            }
            envelopes.replaceCopy(copy);
        }
    }
}
