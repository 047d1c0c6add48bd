package org.nauset.client.internal.routing;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Opens and closes a gateway's links: home and uniformly random validators, which nearby liars cannot capture. All
 * gateways react to the same events, so each opens links slowly unless it has nowhere to send.
 */
final class LinkPool {
    /** With a third of the validators faulty, all six standbys of one gateway in 1,400 are. */
    private static final int BASE_LINK_COUNT = 7;
    /** A gateway keeps one more link for each multiple of this rate, and counts as busy from the first. */
    private static final int INSTRUCTIONS_PER_SECOND_PER_LINK = 100;
    /** The mean interval between changes of the pool: 50 handshakes per second and validator from 9,000 gateways. */
    private static final long MAINTENANCE_INTERVAL_MILLIS = 3000;

    private static final long BUSY_MAINTENANCE_INTERVAL_MILLIS = 300;

    /** With this many refusing links per parallel handshake, the cluster is probably starting or full. */
    private static final int MAX_REFUSING_COUNT = 3;

    /** A handshake of this age, times the unfinished attempts, no longer delays the next one. */
    private static final long HANDSHAKE_HEDGE_MILLIS = 1000;

    private static final long BACKLOG_HANDSHAKE_HEDGE_MILLIS = 500;

    /** Without a usable link or a sign of an outage, the number of handshakes doubles at this interval. */
    private static final long SILENCE_HEDGE_MILLIS = 700;

    private static final long SILENCE_STEP_MILLIS = 100;
    /** A new gateway's first timeout is half of the promised latency, so it cannot try further links one by one. */
    private static final int FIRST_FAILOVER_LINK_COUNT = 3;

    /** From this many open envelopes a gateway may have two recent handshakes, and one more for each factor of four. */
    private static final int PARALLEL_HANDSHAKE_ENVELOPE_COUNT = 128;

    private static final int OUTAGE_FAILURE_COUNT = 3;
    private static final long MIN_RECONNECT_MILLIS = 25;
    private static final long MAX_RECONNECT_MILLIS = 800;
    /** A backlog shortens the backoff for this many failures, which outlast a restart of the cluster. */
    private static final int FAST_RECONNECT_COUNT = 64;
    /** Ranges of exponential backoff. */
    private static final long MIN_REPLACEMENT_MILLIS = 2000;

    private static final long MAX_REPLACEMENT_MILLIS = 16_000;
    /** With a third of the validators faulty, this many random ones all are for one gateway in 700. More late links mean a slow cluster. */
    private static final int FAST_REPLACEMENT_COUNT = 6;

    private static final long MAX_SLOW_REPLACEMENT_MILLIS = 30_000;
    /** A validator that closes a handshake of this age had no CPU time for it. It exceeds the timeout of a TCP connect. */
    private static final long QUEUED_HANDSHAKE_MILLIS = 8000;

    private static final long MIN_PENALTY_MILLIS = 12_000;
    private static final long MAX_PENALTY_MILLIS = 300_000;
    private static final long SURPLUS_IDLE_MILLIS = 30_000;

    /** How urgently the gateway needs another link. */
    enum Demand {
        NONE,
        /** Validators are working off a backlog, so standbys can wait. */
        DEFERRED,
        /** Validators have just started, and other gateways need their first link. */
        POSTPONED,

        /** Every window is full. */
        CAPACITY,
        /** No validator has answered yet, an envelope is late, or no link accepts it. */
        FAILOVER,
        /** The present links have all been tried. */
        REPLACEMENT
    }

    private record Penalty(int faultCount, long endMillis) {}

    private final GatewayPorts ports;
    private final Function<Link, GatewayConnection.Listener> listenerFactory;
    private final Consumer<Link> closeHandler;
    private final long windowUnitCount;
    private ValidatorDirectory directory;
    private List<Integer> preferred = List.of();
    /** -1 if the epoch has no preferred validator. */
    private int homeIndex;
    /** The validators that need a new link after a change of the epoch. */
    private final Queue<Integer> changedValidators = new ArrayDeque<>();
    /** Nearest first. */
    private final List<Link> links = new ArrayList<>();
    /** The preferred validators, then the others in random order. Cycling through it reaches an honest one. */
    private int[] validatorOrder = {};

    private final Map<Integer, Penalty> penalties = new HashMap<>();
    private final DialBackoffs backoffs = new DialBackoffs();

    private int maxHandshakeCount = 1;
    private int orderIndex;
    private int connectFailureCount;
    private int homeFailureCount;

    /** Since envelopes were last on time. */
    private int replacementCount;
    /** The validators whose last handshake expired in their queue, since the gateway last had a link. */
    private final BitSet saturatedValidators = new BitSet();
    /** The further expiries while more than f validators are saturated, which liars alone cannot cause. */
    private int expiredHandshakeCount;

    private boolean hasHadInclusion;
    /** Whether the last link became ready too quickly for validators that are cold or saturated. */
    private boolean wasHandshakeFast;

    private int measurementIndex;
    private long nextConnectMillis = ClusterTiming.DISTANT_PAST;
    private long nextReplacementMillis = ClusterTiming.DISTANT_PAST;
    /** Long.MAX_VALUE while there is a link to home, or no home. */
    private long nextHomeMillis = ClusterTiming.DISTANT_PAST;

    private long nextMaintenanceMillis;

    LinkPool(
            GatewayPorts ports,
            ValidatorDirectory directory,
            int windowUnitCount,
            Function<Link, GatewayConnection.Listener> listenerFactory,
            Consumer<Link> closeHandler) {
        this.ports = ports;
        this.directory = directory;
        this.windowUnitCount = windowUnitCount;
        this.listenerFactory = listenerFactory;
        this.closeHandler = closeHandler;
        drawValidatorOrder();
        nextMaintenanceMillis = ports.getMillis() + drawInterval(MAINTENANCE_INTERVAL_MILLIS);
    }

    /**
     * Closes the links to removed validators. Maintenance then renews those with another key or address, and gives added
     * validators the links that they would get in a new pool.
     */
    void changeDirectory(ValidatorDirectory next, long nowMillis) {
        ValidatorDirectory previous = directory;
        directory = next;
        drawValidatorOrder();
        Arrays.stream(validatorOrder)
                .limit(links.size())
                .filter(index -> !previous.hasValidator(index))
                .forEach(changedValidators::add);
        for (Link link : List.copyOf(links)) {
            if (!next.hasValidator(link.validatorIndex)) {
                closeLink(link, nowMillis);
            } else if (!next.isUnchanged(link.validatorIndex, previous)) {
                changedValidators.add(link.validatorIndex);
            }
        }
        changedValidators.removeIf(index -> !next.hasValidator(index));
        nextMaintenanceMillis = nowMillis + drawInterval(MAINTENANCE_INTERVAL_MILLIS);
    }

    private void drawValidatorOrder() {
        int memberIndex = ports.getIdentity().memberIndex();
        preferred = directory.listPreferred(memberIndex);
        homeIndex = preferred.isEmpty() ? -1 : preferred.get(0);
        nextHomeMillis = homeIndex < 0 || findLink(homeIndex) != null ? Long.MAX_VALUE : ClusterTiming.DISTANT_PAST;
        validatorOrder = Ints.toArray(directory.listValidators(
                memberIndex, new Random(ports.getRandom().nextLong())));
        interleavePreferred();
        orderIndex = 0;
    }

    /** The preferred validators may all be faulty, so two random ones follow each but the first. */
    private void interleavePreferred() {
        int randomIndex = preferred.size();
        for (int index = 2; index < randomIndex && randomIndex + 2 <= validatorOrder.length; index += 3) {
            Ints.rotate(validatorOrder, 2, index, randomIndex + 2);
            randomIndex += 2;
        }
    }

    private @Nullable Link findLink(int validatorIndex) {
        return findNearest(link -> link.validatorIndex == validatorIndex);
    }

    /** Nearest first. The caller must not modify the list. */
    List<Link> getLinks() {
        return links;
    }

    @Nullable
    Link findNearest(Predicate<Link> filter) {
        for (Link link : links) {
            if (filter.test(link)) {
                return link;
            }
        }
        return null;
    }

    /** Whether a link that is not suspect may soon answer its status call. */
    boolean expectsAnswer(long pollMillis, long timeoutMillis, long nowMillis) {
        boolean isPolling = nowMillis - pollMillis < timeoutMillis / 2;
        return countConnecting(timeoutMillis, nowMillis) > 0
                || (isPolling && findNearest(link -> link.isReady() && link.isAwaitingStatus()) != null);
    }

    /** The handshakes that are younger than timeoutMillis. */
    private int countConnecting(long timeoutMillis, long nowMillis) {
        return countLinks(
                link -> link.getState() == Link.State.CONNECTING && nowMillis - link.getStateMillis() < timeoutMillis);
    }

    void recordStatus(Link link, long nowMillis) {
        link.recordStatus(nowMillis);
        saturatedValidators.clear();
        if (expiredHandshakeCount > 0) {
            expiredHandshakeCount = 0;
            nextConnectMillis = Math.min(nextConnectMillis, nowMillis);
        }
        links.sort(Comparator.comparingLong(Link::getRank));
        if (link.getState() == Link.State.CONNECTING) {
            wasHandshakeFast = nowMillis - link.getStateMillis() < BACKLOG_HANDSHAKE_HEDGE_MILLIS;
            link.transitionTo(Link.State.READY, nowMillis);
        }
    }

    /** Only an inclusion ends the backoff, because a validator may accept connections and then end them. */
    void recordInclusion(Link link) {
        hasHadInclusion = true;
        connectFailureCount = 0;
        backoffs.recordInclusion(link.validatorIndex);
        if (link.validatorIndex == homeIndex) {
            homeFailureCount = 0;
        }
    }

    /** The penalty doubles with each fault, and is forgotten after a long time without one. */
    void addPenalty(Link link, long nowMillis) {
        if (hasPenalty(link, nowMillis)) {
            return;
        }
        Penalty previous = penalties.get(link.validatorIndex);
        int faultCount =
                previous == null || nowMillis - previous.endMillis() > MAX_PENALTY_MILLIS ? 0 : previous.faultCount();
        long durationMillis = Backoff.drawDelay(MIN_PENALTY_MILLIS, faultCount, MAX_PENALTY_MILLIS, ports.getRandom());
        penalties.put(link.validatorIndex, new Penalty(faultCount + 1, nowMillis + durationMillis));
    }

    boolean indicatesOutage() {
        return connectFailureCount >= OUTAGE_FAILURE_COUNT;
    }

    boolean hasFailed(Link link) {
        return penalties.containsKey(link.validatorIndex);
    }

    boolean hasPenalty(Link link, long nowMillis) {
        Penalty penalty = penalties.get(link.validatorIndex);
        return penalty != null && nowMillis < penalty.endMillis();
    }

    void closeFailedLink(Link link, ErrorCode code, long nowMillis) {
        if (link.getState() != Link.State.CONNECTING) {
            addPenalty(link, nowMillis);
        }
        // An error such as NOT_ENROLLED is conclusive only from many validators, so the next one is asked soon.
        int attemptIndex = code == ErrorCode.UNAVAILABLE || code == ErrorCode.OVERLOADED ? connectFailureCount++ : 0;
        long maxDelayMillis = MAX_RECONNECT_MILLIS / (attemptIndex < FAST_RECONNECT_COUNT ? maxHandshakeCount : 1);
        nextConnectMillis =
                nowMillis + Backoff.drawDelay(MIN_RECONNECT_MILLIS, attemptIndex, maxDelayMillis, ports.getRandom());
        backoffs.recordFailure(link.validatorIndex, MIN_RECONNECT_MILLIS, maxDelayMillis, nowMillis);
        postponeMaintenance(nowMillis);
        if (link.validatorIndex == homeIndex) {
            nextHomeMillis = nowMillis + drawReplacementDelay(homeFailureCount++);
        }
        boolean isExpired = isExpiredHandshake(link, nowMillis);
        saturatedValidators.set(link.validatorIndex, isExpired);
        if (saturatedValidators.cardinality() <= directory.getCommittee().getFaultBound()) {
            expiredHandshakeCount = 0;
        } else if (isExpired) {
            // The queues must shrink until a handshake fits into the validators' timeout.
            nextConnectMillis = nowMillis + drawReplacementDelay(expiredHandshakeCount++);
            nextHomeMillis = Math.max(nextHomeMillis, nextConnectMillis);
        }
        closeLink(link, nowMillis);
    }

    /** A frozen validator closes nothing, so the gateway's own timeout does not count. */
    private boolean isExpiredHandshake(Link link, long nowMillis) {
        long ageMillis = nowMillis - link.getStateMillis();
        return !hasEstablishedLink()
                && ageMillis >= QUEUED_HANDSHAKE_MILLIS
                && ageMillis < GatewayConnection.HANDSHAKE_TIMEOUT_MILLIS * 9 / 10;
    }

    boolean hasWarmLinks() {
        return countLinks(link -> link.getState() != Link.State.CONNECTING) >= getWarmLinkCount();
    }

    /** Any 2f + 1 validators include f + 1 honest ones. */
    private long getWarmLinkCount() {
        return Math.min(2L * directory.getCommittee().getFaultBound() + 1, BASE_LINK_COUNT);
    }

    private boolean hasEstablishedLink() {
        return findNearest(link -> link.getState() != Link.State.CONNECTING) != null;
    }

    /**
     * Returns when to call it again.
     *
     * @param openUnitCount how many units the open envelopes would fill
     */
    long maintainLinks(
            Demand demand,
            long instructionsPerSecond,
            int openEnvelopeCount,
            long openUnitCount,
            long timeoutMillis,
            long nowMillis) {
        maxHandshakeCount = 1
                + IntMath.log2(
                                Math.max(1, 4 * openEnvelopeCount / PARALLEL_HANDSHAKE_ENVELOPE_COUNT),
                                RoundingMode.FLOOR)
                        / 2;
        long targetCount = Math.min(
                validatorOrder.length,
                getWarmLinkCount()
                        + Math.min(BASE_LINK_COUNT, Math.max(0, preferred.size() - 1))
                        + Math.max(openUnitCount, instructionsPerSecond / INSTRUCTIONS_PER_SECOND_PER_LINK));
        boolean isBusy = instructionsPerSecond >= INSTRUCTIONS_PER_SECOND_PER_LINK;

        if (demand == Demand.NONE && replacementCount > 0) {
            replacementCount = 0;
            nextReplacementMillis = Math.min(nextReplacementMillis, nowMillis + MIN_REPLACEMENT_MILLIS);
        }
        if (nowMillis >= nextHomeMillis) {
            openLink(homeIndex, nowMillis);
        }
        if (demand.compareTo(Demand.CAPACITY) >= 0 && nowMillis >= nextConnectMillis) {
            meetDemand(demand, targetCount, nowMillis);
        }

        long intervalMillis = isBusy ? BUSY_MAINTENANCE_INTERVAL_MILLIS : MAINTENANCE_INTERVAL_MILLIS;
        if (nowMillis >= nextMaintenanceMillis || nextMaintenanceMillis - nowMillis > 2 * intervalMillis) {
            nextMaintenanceMillis = nowMillis + drawInterval(intervalMillis);
            boolean canWait = demand == Demand.POSTPONED
                    || (demand == Demand.DEFERRED && links.size() >= MAX_REFUSING_COUNT)
                    || computeHandshakeAllowance(nowMillis) <= 0;
            if (expiredHandshakeCount == 0 ? isBusy || !canWait : !canWait && nowMillis >= nextConnectMillis) {
                changeOneLink(targetCount, isBusy, nowMillis);
            }
        }
        long dueMillis = Math.min(
                nextHomeMillis,
                links.size() == targetCount && changedValidators.isEmpty() ? Long.MAX_VALUE : nextMaintenanceMillis);
        if (demand.compareTo(Demand.FAILOVER) >= 0 && links.size() < targetCount && findSilenceMillis(nowMillis) >= 0) {
            dueMillis = Math.min(dueMillis, nowMillis + SILENCE_STEP_MILLIS);
        }
        return demand == Demand.NONE
                ? dueMillis
                : Math.min(
                        dueMillis, nextConnectMillis > nowMillis ? nextConnectMillis : nowMillis + timeoutMillis / 2);
    }

    void closeLinks(long nowMillis) {
        List.copyOf(links).forEach(link -> closeLink(link, nowMillis));
    }

    private void meetDemand(Demand demand, long targetCount, long nowMillis) {
        int missingCount = computeHandshakeAllowance(nowMillis);
        if (demand != Demand.CAPACITY) {
            missingCount = countLinks(link -> link.window.isRefusing()) >= MAX_REFUSING_COUNT * maxHandshakeCount
                    ? 0
                    : Math.min(missingCount, Math.min(2, maxHandshakeCount) - countLinks(LinkPool::isUsable));
        }
        if (demand == Demand.FAILOVER && needsFirstFailover()) {
            missingCount = Math.max(missingCount, FIRST_FAILOVER_LINK_COUNT - countLinks(link -> !isLate(link)));
        }
        if (missingCount > 0 && links.size() < targetCount) {
            for (; missingCount > 0 && links.size() < targetCount; missingCount--) {
                openNextLink(/* isStandby= */ false, nowMillis);
            }
            postponeMaintenance(nowMillis);
        } else if (demand == Demand.REPLACEMENT
                && nowMillis >= nextReplacementMillis
                && computeHandshakeAllowance(nowMillis) > 0) {
            int doublingCount = Math.max(0, ++replacementCount - FAST_REPLACEMENT_COUNT);
            nextReplacementMillis = nowMillis
                    + Backoff.drawDelay(
                            MIN_REPLACEMENT_MILLIS, doublingCount, MAX_SLOW_REPLACEMENT_MILLIS, ports.getRandom());
            if (!openNextLink(/* isStandby= */ false, nowMillis)) {
                reconnectSilentLink(HANDSHAKE_HEDGE_MILLIS << Math.min(doublingCount, 4), nowMillis);
            } else if (links.size() > targetCount) {
                links.stream()
                        .filter(link -> link.validatorIndex != homeIndex && link.getState() != Link.State.CONNECTING)
                        .min(Comparator.comparing(LinkPool::isUsable).thenComparingLong(Link::getStateMillis))
                        .ifPresent(link -> {
                            addPenalty(link, nowMillis);
                            closeLink(link, nowMillis);
                        });
            }
        }
    }

    /** Whether no envelope has been included yet, although validators have time for handshakes. */
    boolean isNewInResponsiveCluster() {
        return !hasHadInclusion && wasHandshakeFast && !indicatesOutage();
    }

    private boolean needsFirstFailover() {
        return isNewInResponsiveCluster() && findNearest(LinkPool::isLate) != null;
    }

    private static boolean isLate(Link link) {
        return link.isSuspect() || link.isProofLate;
    }

    /** Cold validators finish few handshakes per second, so those go first to the gateways with the most envelopes. */
    private int computeHandshakeAllowance(long nowMillis) {
        if (expiredHandshakeCount > 0) {
            // Home has its own schedule, and must not keep the others from being tried.
            return 1
                    - countLinks(link -> link.validatorIndex != homeIndex
                            && nowMillis - link.getStateMillis() < QUEUED_HANDSHAKE_MILLIS * 3 / 2);
        }
        long hedgeMillis = maxHandshakeCount > 1 ? BACKLOG_HANDSHAKE_HEDGE_MILLIS : HANDSHAKE_HEDGE_MILLIS;
        int attemptCount = Math.max(1, countConnecting(Long.MAX_VALUE, nowMillis) / maxHandshakeCount);
        int doublingCount = (int) Math.min(BASE_LINK_COUNT, findSilenceMillis(nowMillis) / SILENCE_HEDGE_MILLIS);
        return Math.max(
                maxHandshakeCount - countConnecting(hedgeMillis * attemptCount, nowMillis),
                Math.min(BASE_LINK_COUNT, 1 << doublingCount) - countConnecting(Long.MAX_VALUE, nowMillis));
    }

    /**
     * The age of the oldest handshake if no link has answered, or else -1. Validators that are starting have refused
     * connections before, whereas frozen ones stay silent.
     */
    private long findSilenceMillis(long nowMillis) {
        if (indicatesOutage() || expiredHandshakeCount > 0 || hasEstablishedLink()) {
            return -1;
        }
        return links.stream()
                .mapToLong(link -> nowMillis - link.getStateMillis())
                .max()
                .orElse(-1);
    }

    private void postponeMaintenance(long nowMillis) {
        nextMaintenanceMillis = Math.max(nextMaintenanceMillis, nowMillis + drawInterval(MAINTENANCE_INTERVAL_MILLIS));
    }

    private void changeOneLink(long targetCount, boolean isBusy, long nowMillis) {
        if (!changedValidators.isEmpty()) {
            renewLink(changedValidators.element(), targetCount, nowMillis);
            return;
        }
        if (links.size() < targetCount) {
            openNextLink(/* isStandby= */ true, nowMillis);
            return;
        }
        for (Link link : Lists.reverse(links)) {
            boolean isSurplus = links.size() > targetCount
                    && nowMillis - Math.max(link.getLastSendMillis(), link.getStateMillis()) > SURPLUS_IDLE_MILLIS;
            boolean isUseless =
                    link.getState() == Link.State.FAULTY && !link.isPreferred() && !hasPenalty(link, nowMillis);
            if ((isSurplus || isUseless) && link.isIdle() && link.validatorIndex != homeIndex) {
                closeLink(link, nowMillis);
                return;
            }
        }
        if (isBusy) {
            // The start of a process distorts its first measurements, and a busy gateway overflows by round trip.
            measurementIndex = (measurementIndex + 1) % links.size();
            links.get(measurementIndex).requestStatus(nowMillis);
        }
    }

    /** The new link replaces the one to the same validator, or else, in a full pool, the oldest unused standby. */
    private void renewLink(int validatorIndex, long targetCount, long nowMillis) {
        Optional.ofNullable(findLink(validatorIndex))
                .or(() -> links.stream()
                        .filter(link -> links.size() >= targetCount && !link.isPreferred() && link.isIdle())
                        .min(Comparator.comparingLong(
                                link -> Math.max(link.getLastSendMillis(), link.getStateMillis()))))
                .ifPresent(link -> closeLink(link, nowMillis));
        openLink(validatorIndex, nowMillis);
    }

    /** A connection can stop forwarding without a reset, as after a firewall's failover. */
    private void reconnectSilentLink(long minSilenceMillis, long nowMillis) {
        links.stream()
                .filter(link -> link.getState() != Link.State.CONNECTING
                        && link.computeSilenceMillis(nowMillis) >= minSilenceMillis)
                .min(Comparator.comparingLong(Link::getStatusRequestMillis))
                .ifPresent(link -> {
                    closeLink(link, nowMillis);
                    openLink(link.validatorIndex, nowMillis);
                });
    }

    /** Returns false if every validator but home has a link or a backoff. */
    private boolean openNextLink(boolean isStandby, long nowMillis) {
        for (int count = 0; count < validatorOrder.length; count++) {
            int validatorIndex = validatorOrder[orderIndex];
            orderIndex = (orderIndex + 1) % validatorOrder.length;
            if (validatorIndex != homeIndex
                    && findLink(validatorIndex) == null
                    && backoffs.mayDial(validatorIndex, isStandby, nowMillis)) {
                openLink(validatorIndex, nowMillis);
                return true;
            }
        }
        return false;
    }

    private void openLink(int validatorIndex, long nowMillis) {
        changedValidators.removeIf(index -> index == validatorIndex);
        int preferenceRank =
                preferred.contains(validatorIndex) ? preferred.indexOf(validatorIndex) - preferred.size() : 0;
        Link link = new Link(
                validatorIndex,
                preferenceRank,
                windowUnitCount * directory.getCommittee().parameters().maxUnitBytes(),
                created -> ports.openConnection(validatorIndex, listenerFactory.apply(created)),
                nowMillis);
        // The call authenticates the connection and measures the round trip.
        link.requestStatus(nowMillis);
        links.add(link);

        if (validatorIndex == homeIndex) {
            nextHomeMillis = Long.MAX_VALUE;
        }
    }

    private void closeLink(Link link, long nowMillis) {
        links.remove(link);
        link.transitionTo(Link.State.CLOSED, nowMillis);
        link.connection.close();
        closeHandler.accept(link);
    }

    private static boolean isUsable(Link link) {
        return link.isReady() && !link.isAwaitingStatus() && !link.window.isRefusing() && !link.isProofLate;
    }

    int countLinks(Predicate<Link> filter) {
        int count = 0;
        for (Link link : links) {
            count += filter.test(link) ? 1 : 0;
        }
        return count;
    }

    private long drawReplacementDelay(int attemptIndex) {
        return Backoff.drawDelay(MIN_REPLACEMENT_MILLIS, attemptIndex, MAX_REPLACEMENT_MILLIS, ports.getRandom());
    }

    private long drawInterval(long meanMillis) {
        return ports.getRandom().nextLong(meanMillis / 3, meanMillis * 5 / 3);
    }
}
