package org.nauset.client.internal.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the link for each envelope. The gateway is <em>settled</em> while it has a primary link, and
 * <em>searching</em> from the loss of that link until another has proved itself by including an envelope.
 */
final class LinkSelector {
    /** Consecutive envelopes stay on one link for this long, about half a round, so that the validator merges them. */
    private static final long RUN_MILLIS = 25;
    /** Under high load validators merge for 400 ms or more, and every change of the link costs all of them a signature. */
    private static final long HIGH_LOAD_RUN_MILLIS = 1000;
    /** While searching, a burst is divided among the candidates in runs of this many envelopes. */
    private static final int MAX_SEARCH_RUN_LENGTH = 128;

    private static final int CANDIDATE_COUNT = 3;
    private static final long TRIAL_INTERVAL_MILLIS = 4000;
    /** An ordered gateway's trial delays an envelope by two latencies and the first hedge, which must fit into the promised latency. */
    private static final long MAX_DRAIN_LATENCY_MILLIS = 900;

    /** A late link after this long without any may be the onset of a fault. */
    private static final long ONSET_GAP_MILLIS = 10_000;

    /** A smaller gain in round trip does not justify a change of the primary. */
    private static final long MIN_GAIN_MILLIS = 10;

    private final LinkPool pool;
    private final ActivityReports reports;
    private final ClusterTiming timing;
    private final OpenEnvelopes envelopes;
    private final CreditRequester requester;
    private final RandomGenerator random;
    private final boolean isOrdered;
    /** While searching, the links that take turns; the first is next. */
    private final List<Link> candidates = new ArrayList<>();

    private @Nullable Link primary;
    private @Nullable Link runLink;
    private Link.State runLinkState = Link.State.READY;
    private long runEndMillis;
    private int runLength;
    private boolean isNextCandidateDistant;
    /** A link nearer than the primary whose status has been requested. */
    private @Nullable Link trialLink;

    private boolean hasTrialStatus;
    private boolean isTrialReady;
    private long nextTrialMillis = ClusterTiming.DISTANT_PAST;
    /** After a rejection an ordered gateway waits for the results of all its copies, since later ones get skipped. */
    private boolean isDraining;

    private long runStartMillis;

    /** When a link last became late. */
    private long lateMillis = ClusterTiming.DISTANT_PAST;

    private long failoverCount;

    LinkSelector(
            LinkPool pool,
            ActivityReports reports,
            ClusterTiming timing,
            OpenEnvelopes envelopes,
            CreditRequester requester,
            RandomGenerator random,
            boolean isOrdered) {
        this.envelopes = envelopes;
        this.requester = requester;
        this.pool = pool;
        this.reports = reports;
        this.timing = timing;
        this.random = random;
        this.isOrdered = isOrdered;
    }

    /** Null while searching. */
    @Nullable
    Link findPrimary() {
        return primary;
    }

    /** True for the primary and for a link that has included a copy, unless a timeout has invalidated that. */
    boolean hasProof(Link link, long nowMillis) {
        return link.hasValidProof()
                && link.getState() != Link.State.FAULTY
                && link.getState() != Link.State.CLOSED
                && !reports.isInactive(link, nowMillis)
                && (link.equals(primary)
                        || (link.progressMillis != ClusterTiming.DISTANT_PAST && link.includesInOrder()));
    }

    /** The same if the proof is recent. */
    boolean isProven(Link link, long nowMillis) {
        return hasProof(link, nowMillis)
                && (link.equals(primary) || nowMillis - link.progressMillis < 2 * timing.getTimeoutMillis());
    }

    /** The reports may all be false, so they exclude no link for such an envelope. */
    private static boolean hasMissedPromise(SendHistory envelope, long nowMillis) {
        return envelope.wasSent && nowMillis - envelope.startMillis >= FlowParameters.PROMISED_LATENCY_MILLIS;
    }

    /** Validators often begin to lie together, so the first late copy, or one on the primary, invalidates the other links' proofs too. */
    void recordLateCopy(EnvelopeCopy copy, long nowMillis) {
        boolean isOnset = nowMillis - lateMillis > ONSET_GAP_MILLIS;
        lateMillis = nowMillis;
        if ((isOnset || copy.link.equals(primary)) && hasProof(copy.link, nowMillis)) {
            // A liar may have withheld the receipt of a copy that it had included before the onset.
            long minSentMillis = Math.min(nowMillis, copy.sentMillis + ClusterTiming.MIN_TIMEOUT_MILLIS);
            pool.getLinks().stream()
                    .filter(link -> !link.equals(copy.link))
                    .forEach(link -> link.requireProofFrom(minSentMillis));
        }
        copy.link.requireProofFrom(copy.sentMillis);
    }

    /** Whether link can take envelope now. If it lacks only credit, this step may ask it for some. */
    boolean isEligible(Link link, SendHistory envelope, boolean isHedge, long nowMillis) {
        return link.isReady()
                && !link.isOnTrial
                && (link.equals(primary) || !link.isAwaitingStatus())
                && isWithinRiskLimit(link, nowMillis)
                && link.window.hasRoomForRun(nowMillis)
                && (isHedge || hasMissedPromise(envelope, nowMillis) || reports.checkActivity(link, nowMillis))
                && requester.checkCredit(link, envelope, nowMillis);
    }

    long getFailoverCount() {
        return failoverCount;
    }

    /** Makes link the primary unless the present one is at least as near. */
    void offerPrimary(Link link, long nowMillis) {
        if (link.credit.isLagging(nowMillis) || reports.isInactive(link, nowMillis)) {
            return;
        }
        if (primary == null || isNearer(link, primary)) {
            primary = link;
            candidates.clear();
            isNextCandidateDistant = false;
            cancelTrial();
        }
    }

    /** Starts a search if link is the primary. */
    void leaveLink(Link link) {
        if (link.equals(primary)) {
            primary = null;
            failoverCount++;
        }
        if (primary == null || link.equals(trialLink)) {
            cancelTrial();
        }
    }

    void recordRejection() {
        isDraining = isOrdered;
    }

    void recordStatus(Link link, boolean isCurrent, long nowMillis) {
        if (link.equals(trialLink)) {
            hasTrialStatus = isCurrent;
            // Whatever keeps this trial from succeeding, the next one is for another link.
            pool.addPenalty(link, nowMillis);
        }
        isTrialReady = trialLink != null && hasTrialStatus && !trialLink.wasInactive;
    }

    /**
     * Returns null if the next envelope has to wait.
     *
     * @param usesSuspects true after a timeout without any receipt, unless another link is about to become usable
     */
    @Nullable
    Link selectLink(SendHistory envelope, boolean usesSuspects, long nowMillis) {
        if (runLink != null && isOrdered && runLink.findOldestCopy() != null) {
            if (timing.getLatencyMillis() < MAX_DRAIN_LATENCY_MILLIS) {
                prepareTrial(nowMillis);
            }
            if (isDraining
                    || (isTrialReady && trialLink != null && requester.checkCredit(trialLink, envelope, nowMillis))
                    || !runLink.window.hasRoom(nowMillis)) {
                return null;
            }
            if (requester.checkCredit(runLink, envelope, nowMillis)) {
                return runLink;
            }
            leaveIfOthersHaveCredit(runLink, envelope, nowMillis);
            return null;
        }
        isDraining = false;
        if (runLink != null
                && nowMillis < runEndMillis
                && runLink.getState() == runLinkState
                && runLink.window.hasRoom(nowMillis)
                && isWithinRiskLimit(runLink, nowMillis)
                && requester.checkCredit(runLink, envelope, nowMillis)
                && (primary != null || ++runLength < MAX_SEARCH_RUN_LENGTH)) {
            return runLink;
        }
        runLength = 0;
        runStartMillis = nowMillis;
        if (trialLink != null
                && isTrialReady
                && (isOrdered || envelope.copies.isEmpty())
                && requester.checkCredit(trialLink, envelope, nowMillis)) {
            runLink = trialLink;
            runLink.isOnTrial = true;
            runEndMillis = nowMillis;
            cancelTrial();
            return runLink;
        }
        if (isTrialReady && nowMillis >= nextTrialMillis) {
            cancelTrial();
        }
        prepareTrial(nowMillis);
        runEndMillis = nowMillis + (timing.isHighLoad(nowMillis) ? HIGH_LOAD_RUN_MILLIS : RUN_MILLIS);
        runLink = selectReadyLink(envelope, nowMillis);
        if (runLink == null && !isOrdered && timing.isRecovering(nowMillis) && !timing.isOverloaded()) {
            // Slow blocks make honest links late, and a busy gateway needs their capacity.
            runLink = pool.findNearest(link -> link.isSuspect()
                    && isProven(link, nowMillis)
                    && envelope.findCopy(link) == null
                    && link.window.hasRoomForRun(nowMillis)
                    && requester.checkCredit(link, envelope, nowMillis));
        }
        if (runLink == null && expectsGrant(envelope, nowMillis)) {
            // Waiting for a grant is better than a probable loss.
            return null;
        }
        if (runLink == null && usesSuspects) {
            runLink = selectSuspect(envelope, nowMillis);
        } else if (runLink == null
                && timing.hasRecentBlock(nowMillis)
                && nowMillis - envelope.startMillis > timing.getTimeoutMillis()) {
            // Waiting for room has become as costly as the risk of a loss.
            runLink = pool.findNearest(link -> link.isSuspect()
                    && link.isIdle()
                    && !link.isAwaitingStatus()
                    && link.window.hasRoom(nowMillis)
                    && requester.checkCredit(link, envelope, nowMillis));
        }
        if (runLink != null) {
            runLinkState = runLink.getState();
        }
        return runLink;
    }

    /** True if a link that is not suspect lacks only credit, and has not had a timeout to grant it; under overload, four. */
    private boolean expectsGrant(SendHistory envelope, long nowMillis) {
        long timeoutMillis = timing.getTimeoutMillis();
        boolean extendsTimeout = timing.isOverloaded() && nowMillis - envelope.startMillis < 4 * timeoutMillis;
        return pool.findNearest(link -> link.isReady()
                        && link.credit.isNeeded
                        && (extendsTimeout || link.credit.computeWaitedMillis(nowMillis) < timeoutMillis))
                != null;
    }

    /**
     * An ordered gateway cannot overflow, so a validator that grants it little could hold it for ever. Leaving costs a latency, whose
     * backlog exhausts the next link's credit for a while, so each link first gets a timeout. A link that drains the backlog keeps the
     * gateway: after a pause, every validator that has a busy gateway is short of credit, so all would move for ever.
     */
    private void leaveIfOthersHaveCredit(Link link, SendHistory envelope, long nowMillis) {
        if (nowMillis - Math.max(envelope.startMillis, runStartMillis) >= timing.getTimeoutMillis()
                && pool.findNearest(other -> other.isReady()
                                && requester.checkCredit(other, envelope, nowMillis)
                                && other.credit.isStanding())
                        != null
                && !link.credit.isStanding()
                && link.window.getInFlightBytes() * 1000
                        <= requester.computeSufficientRate(nowMillis) * timing.getLatencyMillis()) {
            link.window.extendPause(nowMillis + 2 * timing.getTimeoutMillis());
            pool.addPenalty(link, nowMillis);
            leaveLink(link);
        }
    }

    /** The primary or the next candidate, or else the nearest link with room. */
    private @Nullable Link selectReadyLink(SendHistory envelope, long nowMillis) {
        Predicate<Link> isEligible = link -> isEligible(link, envelope, /* isHedge= */ false, nowMillis);
        if (primary != null) {
            Link lightlyLoaded =
                    envelope.copies.isEmpty() ? findLightlyLoadedLink(primary, isEligible, nowMillis) : null;
            if (lightlyLoaded != null) {
                return lightlyLoaded;
            }
            if (isEligible.test(primary)) {
                return primary;
            }
            Link proven = pool.findNearest(isEligible.and(link -> isProven(link, nowMillis)));
            return proven != null ? proven : pool.findNearest(isEligible);
        }
        candidates.removeIf(link -> !link.isReady() || link.window.isRefusing());
        Link candidate = candidates.size() < CANDIDATE_COUNT ? drawCandidate(isEligible) : null;
        if (candidate == null) {
            candidate = candidates.stream().filter(isEligible).findFirst().orElse(null);
        }
        if (candidate == null) {
            return pool.findNearest(isEligible);
        }
        candidates.remove(candidate);
        candidates.add(candidate);
        return candidate;
    }

    /**
     * Full windows of several busy gateways queue for rounds at one validator, so each first gives every near link one unit.
     * Under high load, merged envelopes matter more. See journal/fault-free-tail.md.
     */
    private @Nullable Link findLightlyLoadedLink(Link primaryLink, Predicate<Link> isEligible, long nowMillis) {
        if (isOrdered
                || primaryLink.window.isLightlyLoaded()
                || timing.isHighLoad(nowMillis)
                || timing.isOverloaded()
                || timing.isRecovering(nowMillis)) {
            return null;
        }
        long maxRoundTripMillis = primaryLink.getRoundTripMillis() + timing.getLatencyMillis() / 8;
        Predicate<Link> isSuitable = isEligible.and(
                link -> link.window.isLightlyLoaded() && link.getRoundTripMillis() <= maxRoundTripMillis);
        if (timing.getLatencyMillis() < Hedger.FIRST_AGE_MILLIS) {
            // An honest link's receipt precedes the first hedge, and a loss leaves time for several attempts.
            return pool.findNearest(isSuitable);
        }
        Link proven = pool.findNearest(isSuitable.and(link -> isProven(link, nowMillis)));
        if (proven != null) {
            return proven;
        }
        // Beside liars, a shorter queue is not worth a loss or a hedge.
        boolean hasFaultyLink = pool.findNearest(link -> link.getState() == Link.State.FAULTY) != null;
        return pool.findNearest(isSuitable.and(link -> !hasFaultyLink || reports.isInQuorum(link, nowMillis)));
    }

    /** Validators near each other tend to fail together, so every second candidate is from the more distant half. */
    private @Nullable Link drawCandidate(Predicate<Link> isEligible) {
        List<Link> unused = pool.getLinks().stream()
                .filter(link -> isEligible.test(link) && !candidates.contains(link))
                .toList();
        if (unused.isEmpty()) {
            return null;
        }
        int index = isNextCandidateDistant ? random.nextInt(unused.size() / 2, unused.size()) : 0;
        isNextCandidateDistant = !isNextCandidateDistant;
        return unused.get(index);
    }

    /** When every link is suspect the cluster has probably paused, so new envelopes stay near. Resent ones rotate, and
     * now and then exceed a full window, or they would always return to the link that they have just left. */
    private @Nullable Link selectSuspect(SendHistory envelope, long nowMillis) {
        List<Link> suspects = pool.getLinks().stream()
                .filter(link -> link.isSuspect()
                        && !link.isAwaitingStatus()
                        && (link.window.hasRoomForRun(nowMillis)
                                || (envelope.wasSent
                                        && nowMillis - link.getLastSendMillis() > 4 * timing.getTimeoutMillis())))
                .sorted(
                        envelope.copies.isEmpty()
                                ? Comparator.comparing(Link::getState)
                                : Comparator.comparingLong(Link::getLastSendMillis))
                .toList();
        Link selected = null;
        boolean expectsGrant = false;
        for (Link link : suspects) {
            boolean hasCredit = requester.checkCredit(link, envelope, nowMillis);
            // A censor always has credit, so a link that has had the envelope waits until those before it have been
            // asked.
            if (selected == null && hasCredit && !(expectsGrant && envelope.findCopy(link) != null)) {
                selected = link;
            }
            expectsGrant |= !hasCredit && link.credit.computeWaitedMillis(nowMillis) < timing.getTimeoutMillis();
        }
        return selected;
    }

    /** A status call comes first, so that a frozen or lagging validator delays no envelope. A full cluster gets no trials. */
    private void prepareTrial(long nowMillis) {
        if (primary == null || timing.isOverloaded() || isTrialReady || nowMillis < nextTrialMillis) {
            return;
        }
        nextTrialMillis = nowMillis + TRIAL_INTERVAL_MILLIS;
        hasTrialStatus = false;
        Link present = primary;
        trialLink = pool.findNearest(link -> isNearer(link, present)
                && !link.isAwaitingStatus()
                && link.isIdle()
                && !pool.hasPenalty(link, nowMillis));
        if (trialLink != null) {
            if (trialLink.wasInactive) {
                reports.pollLinks(nowMillis);
            }
            trialLink.requestStatus(nowMillis);
        }
    }

    /** A link that has not recently included an envelope gets only a few, so a busy gateway tries many links at once. */
    private boolean isWithinRiskLimit(Link link, long nowMillis) {
        if (!isOrdered
                && link.credit.isStanding()
                && (timing.isOverloaded() || (requester.suspectsOverload(nowMillis) && requester.isSurge(nowMillis)))) {
            // Standing credit amid an overload is probably a censor's.
            return link.window.getInFlightBytes() < FlowParameters.MIN_REQUEST_COST || isProven(link, nowMillis);
        }
        return isOrdered
                || link.equals(primary)
                || reports.isInQuorum(link, nowMillis)
                || link.window.isNearlyEmpty()
                || isProven(link, nowMillis)
                || isWithinBacklogShare(link, nowMillis);
    }

    /** After a disruption, waiting for proofs costs more than a loss would, so a link gets an equal share; after an outage, two. */
    private boolean isWithinBacklogShare(Link link, long nowMillis) {
        return timing.isRecovering(nowMillis)
                && !timing.isOverloaded()
                && link.window.getInFlightBytes() * pool.countLinks(Link::isReady)
                        < (timing.isAfterOutage(nowMillis) ? 2 : 1) * envelopes.getSizeBytes();
    }

    private static boolean isNearer(Link link, Link other) {
        return link.getRank() + (link.isPreferred() ? 0 : MIN_GAIN_MILLIS) < other.getRank();
    }

    private void cancelTrial() {
        trialLink = null;
        hasTrialStatus = false;
        isTrialReady = false;
    }
}
