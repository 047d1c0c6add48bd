package org.nauset.client.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.internal.routing.Backoff;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.ValidatorStatus;

/**
 * A gateway's connections. Only the event loop uses it. Each link is in one state:
 *
 * <ul>
 *   <li>active: takes envelopes in turn with the other active links; one of them is the receipt source
 *   <li>racing: opened at a failover beside the only active link; gets a copy of every envelope and watches receipts.
 *       The first link to deliver a receipt becomes the active one, and the others close.
 *   <li>candidate: becomes active once its validator reports the phase ACTIVE and a recent checkpoint
 *   <li>retired: takes no envelopes, and closes when none is outstanding
 * </ul>
 */
@SuppressWarnings("FutureReturnValueIgnored") // The status callback handles failures.
final class LinkSet {
    /** With a third of the validators faulty, all three are faulty in under 4% of failovers. */
    private static final int RACE_SIZE = 3;
    /** A link gets fewer envelopes for this long after a backlog report. */
    private static final long BACKLOG_PENALTY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A validator merges consecutive envelopes under one signature, so each link gets a run of at least this many. */
    private static final int RUN_ENVELOPE_COUNT = 40;

    private static final long REBALANCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** After a backlog report. About one round, in which an overloaded validator can send hundreds of refusals. */
    private static final long MIN_REBALANCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Gateways return at random times within this period, so that the first ones find out if the fault persists. */
    private static final long RETURN_SPREAD_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long INITIAL_RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_RECONNECT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

    private final ClientContext context;
    private final ValidatorSelector selector;
    private final Function<Integer, ValidatorLink> linkFactory;
    private final boolean isOrdered;
    private final List<ValidatorLink> active = new ArrayList<>();
    private final List<ValidatorLink> racing = new ArrayList<>();
    private final List<ValidatorLink> candidates = new ArrayList<>();
    private final List<ValidatorLink> retired = new ArrayList<>();
    private final LinkDemand demand;
    private @Nullable ValidatorLink source;
    private @Nullable ValidatorLink turnLink;
    private int turnEnvelopeCount;
    /** Since the last receipt. */
    private int failureCount;

    private boolean shouldRace;
    /** Whether a link has failed silently since the last receipt. */
    private boolean hasLateFailure;

    private long raceEndNanos;
    private long reconnectNanos;
    private long lastRebalanceNanos;
    private long rebalanceIntervalNanos;
    private long returnNanos;

    LinkSet(
            ClientContext context,
            ValidatorSelector selector,
            Function<Integer, ValidatorLink> linkFactory,
            boolean isOrdered,
            long nowNanos) {
        this.context = context;
        this.selector = selector;
        this.linkFactory = linkFactory;
        this.isOrdered = isOrdered;
        demand = new LinkDemand(nowNanos);
        raceEndNanos = nowNanos;
        reconnectNanos = nowNanos;
        lastRebalanceNanos = nowNanos;
        postponeReturn(nowNanos);
    }

    /** Opens links if none is active and the backoff allows it, and makes sure that one watches the receipts. */
    void ensureConnected(long nextOrdinal, int waitingEnvelopeCount, long nowNanos) {
        if (active.isEmpty() && !racing.isEmpty()) {
            active.add(racing.remove(0));
        }
        if (active.isEmpty()
                && nowNanos - reconnectNanos >= 0
                && context.getConnectionBudget().canStartHandshake(waitingEnvelopeCount)) {
            boolean canRace = shouldRace && hasSpareConnection();
            boolean includesDistant = hasLateFailure || failureCount > RACE_SIZE;
            for (int validatorIndex : selector.selectReplacements(canRace ? RACE_SIZE : 1, includesDistant, nowNanos)) {
                ValidatorLink link = linkFactory.apply(validatorIndex);
                (active.isEmpty() ? active : racing).add(link);
                link.startWatching(nextOrdinal);
            }
        }
        if (source == null && !active.isEmpty()) {
            source = active.get(0);
            source.startWatching(nextOrdinal);
        }
    }

    /** Continues the current run, or else returns the link with room that is least loaded, or null. */
    @Nullable
    ValidatorLink selectLink(long nowNanos) {
        if (turnLink != null
                && turnEnvelopeCount < RUN_ENVELOPE_COUNT
                && active.contains(turnLink)
                && turnLink.getWindow().hasRoom(nowNanos)) {
            return turnLink;
        }
        turnEnvelopeCount = 0;
        turnLink = null;
        int minLoad = Integer.MAX_VALUE;
        for (ValidatorLink link : active) {
            int load = link.getWindow().hasRoom(nowNanos) ? computeLoad(link, nowNanos) : Integer.MAX_VALUE;
            if (load < minLoad) {
                minLoad = load;
                turnLink = link;
            }
        }
        return turnLink;
    }

    /** The envelopes that the active links may hold; infinite if one is unlimited or none is active. */
    double sumWindowSizes(long nowNanos) {
        double sum = active.isEmpty() ? Double.POSITIVE_INFINITY : 0;
        for (ValidatorLink link : active) {
            sum += link.getWindow().getSize(nowNanos);
        }
        return sum;
    }

    void recordNewEnvelopes(int count, long nowNanos) {
        demand.recordNewEnvelopes(count, nowNanos);
    }

    void recordBacklog(ValidatorLink link, long nowNanos) {
        selector.recordBacklog(link.getValidatorIndex(), nowNanos);
        demand.recordBacklog(nowNanos);
        rebalanceIntervalNanos = MIN_REBALANCE_INTERVAL_NANOS;
    }

    void sendRequest(ValidatorLink link, SubmitRequest request) {
        turnEnvelopeCount += request.getEnvelopesCount();
        link.sendRequest(request);
        racing.forEach(racer -> racer.sendRequest(request));
    }

    /** Null while the gateway is disconnected. */
    @Nullable
    ValidatorLink getSource() {
        return source;
    }

    /** An active link whose validator this process has found faulty or lagging, or null. */
    @Nullable
    ValidatorLink findFaultyLink(long nowNanos) {
        for (ValidatorLink link : active) {
            // When every validator has a penalty, leaving gains nothing.
            if ((link.getHealth().isFaulty(nowNanos) || link.getHealth().isLagging(nowNanos))
                    && !selector.listAvailable(nowNanos).isEmpty()) {
                return link;
            }
        }
        return null;
    }

    /**
     * A retired link that holds an envelope for longer than timeoutNanos, or null. Leaving it costs no connection, and
     * the link that replaced it may have refused its copy.
     */
    @Nullable
    ValidatorLink findLateRetiredLink(Collection<PendingEnvelope> envelopesByAge, long timeoutNanos, long nowNanos) {
        for (PendingEnvelope envelope : envelopesByAge) {
            if (retired.isEmpty() || nowNanos - envelope.createdNanos < timeoutNanos) {
                break;
            }
            if (retired.contains(envelope.link)) {
                return envelope.link;
            }
        }
        return null;
    }

    /** Whether other validators may have a copy of an envelope sent at sendNanos. */
    boolean mayHaveRaced(long sendNanos) {
        return !racing.isEmpty() || raceEndNanos - sendNanos > 0;
    }

    /** Ends a race in favour of link. */
    void recordDelivery(ValidatorLink link, long nowNanos) {
        if (!racing.isEmpty()) {
            raceEndNanos = nowNanos;
        }
        failureCount = 0;
        shouldRace = false;
        hasLateFailure = false;
        if (racing.remove(link)) {
            // The winner has a copy of everything outstanding at the active link.
            active.forEach(ValidatorLink::stopWatching);
            retired.addAll(active);
            active.clear();
            active.add(link);
            source = link;
        }
        closeLinks(racing);
    }

    /** @param isLate true if the link failed silently, which its replacement may do too */
    void removeLink(ValidatorLink link, boolean isLate, long nowNanos) {
        link.close();
        if (demand.recordLostLink(link.getWindow().getOutstandingCount(), nowNanos)) {
            rebalanceIntervalNanos = 0;
        }
        if (link.equals(source)) {
            source = null;
        }
        racing.remove(link);
        candidates.remove(link);
        retired.remove(link);
        if (active.remove(link) && active.isEmpty()) {
            hasLateFailure |= isLate;
            shouldRace |= isLate || failureCount > 0;
            // The first replacements are immediate, because several validators often fail together.
            int backoffIndex = failureCount++ - RACE_SIZE;
            reconnectNanos = backoffIndex < 0
                    ? nowNanos
                    : nowNanos + Backoff.computeDelayNanos(INITIAL_RECONNECT_NANOS, backoffIndex, MAX_RECONNECT_NANOS);
            postponeReturn(nowNanos);
        }
        if (isLate) {
            racing.forEach(racer -> selector.avoidValidator(racer.getValidatorIndex(), nowNanos));
            closeLinks(racing);
        }
    }

    /**
     * Adjusts the active links to the envelope rate and to backlog reports, returns to the home validator and closes idle links.
     *
     * @param isCongested whether validators keep refusing this gateway
     */
    void rebalanceLinks(int openEnvelopeCount, boolean isCongested, long nowNanos) {
        if (nowNanos - lastRebalanceNanos < rebalanceIntervalNanos || active.isEmpty()) {
            return;
        }
        lastRebalanceNanos = nowNanos;
        rebalanceIntervalNanos = REBALANCE_INTERVAL_NANOS;
        retired.stream()
                .filter(link -> link.getWindow().getOutstandingCount() == 0)
                .forEach(ValidatorLink::close);
        retired.removeIf(ValidatorLink::isClosed);
        if (!racing.isEmpty() || !candidates.isEmpty()) {
            return;
        }
        if (!isOrdered) {
            adjustToDemand(openEnvelopeCount, isCongested, nowNanos);
        }
        if (candidates.isEmpty() && nowNanos - returnNanos >= 0) {
            postponeReturn(nowNanos);
            int home = selector.getHomeValidator();
            if (!isActive(home) && selector.isAvailable(home, nowNanos)) {
                addCandidate(home);
            }
        }
    }

    void close() {
        List.of(active, racing, candidates, retired).forEach(LinkSet::closeLinks);
        source = null;
    }

    @Override
    public String toString() {
        return "source=" + source + ", active=" + active + ", racing=" + racing + ", retired=" + retired;
    }

    /** A report only doubles the load, because a censor reports nothing and would otherwise get every envelope. */
    private int computeLoad(ValidatorLink link, long nowNanos) {
        int count = link.getWindow().getOutstandingCount();
        return selector.hasBacklogSince(link.getValidatorIndex(), nowNanos - BACKLOG_PENALTY_NANOS)
                ? 2 * count + 1
                : count;
    }

    private void adjustToDemand(int openEnvelopeCount, boolean isCongested, long nowNanos) {
        int neededCount = Math.min(
                context.getGenesis().getValidatorCount(),
                demand.computeNeededCount(
                        isCongested ? openEnvelopeCount : 0, isActive(selector.getHomeValidator()), nowNanos));
        if (neededCount > active.size()) {
            addCandidates(selector.listAvailable(nowNanos), neededCount - active.size());
        } else if (demand.takeBacklogReport()) {
            List<Integer> available = selector.listAvailable(nowNanos);
            List<Integer> alternatives = selector.filterWithoutBacklog(available, nowNanos);
            boolean isOverloaded = selector.mayAllBeFaulty(alternatives.size(), available.size());
            if (isOverloaded) {
                demand.recordOverload(nowNanos);
            }
            if (!demand.isOverloaded(nowNanos)) {
                addCandidates(alternatives, LinkDemand.computeReliefCount(active.size(), openEnvelopeCount));
            } else if (isOverloaded && active.size() > neededCount) {
                retireLastLink();
            }
        } else if (!isCongested && demand.hasSurplus(active.size(), nowNanos)) {
            retireLastLink();
        }
    }

    private void addCandidates(List<Integer> validators, int maxCount) {
        validators.stream()
                .filter(validatorIndex -> !isActive(validatorIndex))
                .limit(maxCount)
                .forEach(this::addCandidate);
    }

    private void addCandidate(int validatorIndex) {
        if (!hasSpareConnection()) {
            return;
        }
        ValidatorLink link = linkFactory.apply(validatorIndex);
        candidates.add(link);
        link.getConnection().requestStatus(STATUS_TIMEOUT).whenComplete((status, failure) -> {
            if (!candidates.remove(link)) {
                return;
            }
            if (failure != null || !isCurrent(status)) {
                link.getHealth().markUnreachable(System.nanoTime());
                link.close();
            } else {
                activateCandidate(link);
            }
        });
    }

    /** A validator that is cut off from its peers stays in the phase ACTIVE. */
    private boolean isCurrent(ValidatorStatus status) {
        return status.getPhase() == ValidatorStatus.Phase.ACTIVE
                && TimeUnit.MILLISECONDS.toNanos(status.getMillisSinceCheckpoint())
                        <= 2 * context.getProgress().getTimeoutNanos();
    }

    private void activateCandidate(ValidatorLink link) {
        // Ordered envelopes at two validators would overtake one another.
        if (active.isEmpty()
                || !racing.isEmpty()
                || (isOrdered && active.get(0).getWindow().getOutstandingCount() > 0)) {
            link.close();
        } else if (link.getValidatorIndex() == selector.getHomeValidator()) {
            retireLastLink();
            active.add(0, link);
        } else {
            active.add(link);
        }
    }

    private void retireLastLink() {
        ValidatorLink link = active.remove(active.size() - 1);
        retired.add(link);
        if (link.equals(source)) {
            link.stopWatching();
            source = null;
        }
    }

    private boolean hasSpareConnection() {
        return context.getConnectionBudget().hasSpareConnection(selector.getMemberIndex());
    }

    private boolean isActive(int validatorIndex) {
        return active.stream().anyMatch(link -> link.getValidatorIndex() == validatorIndex);
    }

    private void postponeReturn(long nowNanos) {
        returnNanos = nowNanos + ThreadLocalRandom.current().nextLong(RETURN_SPREAD_NANOS / 10, RETURN_SPREAD_NANOS);
    }

    private static void closeLinks(List<ValidatorLink> links) {
        links.forEach(ValidatorLink::close);
        links.clear();
    }
}
