package org.nauset.consensus.fetch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.ParentResolver;
import org.nauset.consensus.dag.PendingUnit;
import org.nauset.consensus.dag.PendingUnits;
import org.nauset.consensus.dag.Slot;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.fork.ForkFetchPolicy;
import org.nauset.consensus.message.FetchReply;
import org.nauset.consensus.message.FetchRequest;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CorePorts;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitReference;

/**
 * Asks the peer that sent a pending unit for its missing ancestors. Each peer has at most one open request, so invented
 * parents cost only their sender's request. A slot is normally asked of one peer at a time. Units far above the quorum round are
 * left to the {@link BacklogFetch}.
 */
public final class UnitFetcher {
    /** A parent normally arrives before its child, or within this time of jitter and queueing. */
    static final long FETCH_DELAY_MILLIS = 30;
    /** After this time other peers are asked for the same slots. */
    private static final long CLAIM_MILLIS = 200;

    /** A peer answers within this time of handling a request, even if it waits for a certificate. */
    private static final long REPLY_TIMEOUT_MILLIS = 500;

    private static final long RETRY_DELAY_MILLIS = 100;

    /** A connection with queued units delivers one within this time. */
    private static final long SILENCE_MILLIS = 1000;

    private static final long POLL_INTERVAL_MILLIS = 10;

    private static final int OMISSION_SEARCH_ROUNDS = 8;

    /** @param slots those that the peer must supply */
    private record OpenRequest(
            UnitReference anchor,
            List<Slot> slots,
            long sentMillis,
            long transferMillis,
            boolean mayAwaitCertificate) {}

    private static final class Source {
        @Nullable
        OpenRequest request;

        long closedMillis;
        /** When its latest unrequested unit arrived. */
        long broadcastMillis = Long.MIN_VALUE;

        boolean hasProgress;
        /** Its last request brought nothing, so its next one is shared with a second peer. */
        boolean isUnreliable;

        boolean isRetryDelayed(long nowMillis, long delayMillis) {
            return isUnreliable && nowMillis < closedMillis + delayMillis;
        }
    }

    private final int ownIndex;
    private final UnitGraph graph;
    private final PendingUnits pendingUnits;
    private final ParentResolver resolver;
    private final WithholdingDetector withholding;
    private final ForkFetchPolicy forkPolicy;
    private final CorePorts ports;
    private final DeliveryTracker deliveries;
    private final QueueingDelay queueingDelay;
    private final FailedSources failedSources;
    private final RelaySubscriber relays;
    private final BacklogFetch backlog;
    private final List<Source> sources;
    private final SlotClaims claims;
    private final HeavySlots heavySlots;
    private final IntPredicate hasFullWindow;
    private long nextPollMillis;
    private long requestCount;
    private int descentCount;

    /**
     * @param heavyBytes the size of the heavy unit in a slot, or 0
     * @param hasFullWindow true for a peer whose reply would be dropped for now
     */
    public UnitFetcher(
            CoreContext context,
            UnitGraph graph,
            PendingUnits pendingUnits,
            ParentResolver resolver,
            ForkFetchPolicy forkPolicy,
            DeliveryTracker deliveries,
            ToLongFunction<Slot> heavyBytes,
            IntPredicate hasFullWindow) {
        this.hasFullWindow = hasFullWindow;
        heavySlots = new HeavySlots(graph, heavyBytes);
        withholding = new WithholdingDetector(context.getValidatorCount(), graph.getStartRound());
        this.forkPolicy = forkPolicy;
        this.graph = graph;
        this.pendingUnits = pendingUnits;
        this.resolver = resolver;
        this.deliveries = deliveries;
        ownIndex = context.getOwnIndex();
        ports = context.ports();
        queueingDelay = new QueueingDelay(context, graph);
        failedSources = new FailedSources(context.getValidatorCount(), context::getNowMillis);
        relays = new RelaySubscriber(context, graph, resolver, failedSources, heavySlots);
        claims = new SlotClaims((slot, sentMillis) -> context.getNowMillis()
                < sentMillis
                        + CLAIM_MILLIS
                        + heavySlots.getTransferMillis(slot)
                        + queueingDelay.getDelayMillis(sentMillis));
        backlog = new BacklogFetch(context, graph, pendingUnits, queueingDelay);
        nextPollMillis = ports.clock().getMonotonicMillis();
        sources =
                Stream.generate(Source::new).limit(context.getValidatorCount()).toList();
    }

    /** @param isNew true if the message brought the first copy of its unit */
    public void observeUnit(int peer, UnitMessage message, boolean isNew) {
        // A broadcast or forwarded unit has no parent list, and does not show that the peer answers requests.
        if (message.strongParentDigests().isEmpty()) {
            sources.get(peer).broadcastMillis = ports.clock().getMonotonicMillis();
            if (peer == message.unit().getHeader().creator()
                    && followsOmittedUnit(message.unit().getHeader())) {
                withholding.recordOmission(peer);
            }
            withholding.recordBroadcast(peer, message.unit().getHeader());
            if (!isNew && peer == message.unit().getHeader().creator()) {
                queueingDelay.recordOvertakenUnit(message.unit().getReference());
            }
        } else {
            sources.get(peer).hasProgress |= isNew;
            backlog.recordDelivery(peer, message.unit().getHeader().round(), isNew);
        }
        relays.observeUnit(peer, message, isNew);
        if (isNew && !hasOwnQueue() && peer == message.unit().getHeader().creator()) {
            relays.collectCandidates(message.unit().getHeader());
        }
    }

    public void handleAdmittedUnit(AdmittedUnit unit) {
        queueingDelay.recordAdmittedUnit(unit);
    }

    public void handleReply(int peer, FetchReply reply, boolean hasNewParentList) {
        Source source = sources.get(peer);

        if (source.request != null && source.request.anchor().equals(reply.anchor())) {
            nextPollMillis = ports.clock().getMonotonicMillis();
            boolean hasAbsentSlot = source.request.slots().stream().anyMatch(resolver::isAbsent);
            if (!source.hasProgress && hasAbsentSlot) {
                failedSources.recordFailure(peer);
            }
            source.hasProgress |= hasNewParentList;
            closeRequest(peer, source.request);
        }
    }

    /** Returns when to call it again. */
    public long sendRequests() {
        long nowMillis = ports.clock().getMonotonicMillis();
        relays.sendSubscriptions();
        if (pendingUnits.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowMillis >= nextPollMillis) {
            nextPollMillis = nowMillis + POLL_INTERVAL_MILLIS;
            claims.expireSlots(nowMillis);
            Collection<Integer> peers = listPeersWithOverdueUnits(nowMillis);
            // Copies of queued units would keep a slow link or a busy processor full.
            int backlogPeer = (backlog.isLinkSlow() || hasOwnQueue()) && isBacklogQueued()
                    ? BacklogFetch.NO_PEER
                    : backlog.selectSource(peers);
            if (peers.remove(backlogPeer)) {
                requestBacklog(backlogPeer, nowMillis);
            }
            for (int peer : peers) {
                PendingUnit oldest = Objects.requireNonNull(pendingUnits.findOldestUnit(peer));
                PendingUnit newest = Objects.requireNonNull(pendingUnits.findNewestUnit(peer));
                // Asking only for the oldest unit's parents would gain one round per round trip, which is too slow.
                if (!requestAncestors(peer, oldest, nowMillis)
                        && !newest.equals(oldest)
                        && nowMillis >= getFetchMillis(newest, newest.findAwaitedSlot())) {
                    requestAncestors(peer, newest, nowMillis);
                }
            }
        }
        return nextPollMillis;
    }

    /** Call in place of {@link #sendRequests} while fetching pauses, because relayed copies would load the link too. */
    public void cancelRelays() {
        relays.cancelSubscriptions();
    }

    /** True if creator has recently omitted this validator from its broadcasts. */
    public boolean isWithholding(int creator) {
        return creator != ownIndex && withholding.hasOmittedUnits(creator, graph.getNewestRound(creator));
    }

    public long getRequestCount() {
        return requestCount;
    }

    private boolean followsOmittedUnit(UnitHeader header) {
        int creator = header.creator();
        long firstRound = Math.max(withholding.getDeliveredRound(creator) + 1, header.round() - OMISSION_SEARCH_ROUNDS);
        return LongStream.range(firstRound, header.round())
                .anyMatch(round ->
                        header.strongParentCreators().get(creator) || graph.findFirstUnit(round, creator) != null);
    }

    /** The peer whose unit came first is probably the nearest, so it is asked first. */
    private Collection<Integer> listPeersWithOverdueUnits(long nowMillis) {
        NavigableMap<Long, Integer> peersByArrival = new TreeMap<>();
        for (int peer = 0; peer < sources.size(); peer++) {
            Source source = sources.get(peer);
            if (source.request != null) {
                closeRequestIfLost(peer, source.request, nowMillis);
            }
            PendingUnit oldest = pendingUnits.findOldestUnit(peer);
            if (oldest != null
                    && !forkPolicy.isForker(peer)
                    && source.request == null
                    && !source.isRetryDelayed(nowMillis, RETRY_DELAY_MILLIS)
                    && (!failedSources.hasFailed(peer) || nowMillis >= oldest.getReceivedMillis() + CLAIM_MILLIS)
                    && nowMillis >= getFetchMillis(oldest, oldest.findAwaitedSlot())
                    && !hasFullWindow.test(peer)) {
                peersByArrival.put((oldest.getReceivedMillis() - nowMillis) * sources.size() + peer, peer);
            }
        }
        return peersByArrival.values();
    }

    /** A request stays open while its reply may be in flight, because a second one would bring the same units. */
    private void closeRequestIfLost(int peer, OpenRequest request, long nowMillis) {
        long deadlineMillis = request.sentMillis() + REPLY_TIMEOUT_MILLIS;
        if (nowMillis >= deadlineMillis + queueingDelay.getDelayMillis(request.sentMillis()) + request.transferMillis()
                && !request.mayAwaitCertificate()) {
            failedSources.recordFailure(peer);
        }
        if (deliveries.getSettledMillis(peer) >= deadlineMillis) {
            sources.get(peer).hasProgress = false;
            closeRequest(peer, request);
        } else if (nowMillis >= deadlineMillis) {
            deliveries.pingPeer(peer);
        }
    }

    /** Returns when to request the ancestor of unit in slot. */
    private long getFetchMillis(PendingUnit unit, @Nullable Slot slot) {
        long receivedMillis = unit.getReceivedMillis();
        if (slot == null || isInFlight(slot)) {
            return receivedMillis + Math.max(FETCH_DELAY_MILLIS, queueingDelay.getDelayMillis(receivedMillis));
        }
        return receivedMillis + (slot.round() > 0 && relays.isRelayed(slot.creator()) ? FETCH_DELAY_MILLIS : 0);
    }

    /** False for a parent that its creator does not send, and for a parent list, which is awaited as a slot of round 0. */
    private boolean isInFlight(Slot slot) {
        int creator = slot.creator();
        // Behind an own queue every creator looks late, so only a gap is evidence.
        boolean isWithheld = (hasOwnQueue() && isQueued(slot))
                ? withholding.isSuspected(creator)
                : (withholding.isWithheld(slot) || relays.isLate(creator));
        return slot.round() > pendingUnits.getNewestDirectRound(creator)
                && creator != ownIndex
                && !isWithheld
                && ports.network().getSendCapacityBytes(creator) > 0;
    }

    /**
     * True while rounds advance and the oldest pending units of f + 1 peers, so of an honest one, lack only queued parents. A
     * liar's pending unit can end that wait, but cannot prolong it.
     */
    private boolean isBacklogQueued() {
        return !queueingDelay.isStalled()
                && IntStream.range(0, sources.size())
                        .mapToObj(pendingUnits::findOldestUnit)
                        .filter(Objects::nonNull)
                        .sorted(Comparator.comparing(PendingUnit::getReference))
                        .limit(Genesis.computeFaultBound(sources.size()) + 1L)
                        .flatMap(unit -> resolver.findMissingParents(unit).absentSlots().stream())
                        .allMatch(this::isQueued);
    }

    /** True if the slot's creator is still delivering earlier units. */
    private boolean isQueued(Slot slot) {
        return slot.round() > withholding.getDeliveredRound(slot.creator())
                && ports.clock().getMonotonicMillis() < sources.get(slot.creator()).broadcastMillis + SILENCE_MILLIS;
    }

    private boolean hasOwnQueue() {
        return queueingDelay.getMeasuredMillis() > FETCH_DELAY_MILLIS;
    }

    private void requestBacklog(int peer, long nowMillis) {
        PendingUnit anchor = backlog.openRequest(peer);
        BitSet missingCreators =
                collectCreators(resolver.findMissingParents(anchor).absentSlots());
        BitSet strongParentCreators = anchor.getHeader().strongParentCreators();
        if (!missingCreators.intersects(strongParentCreators)) {
            // The peer searches only below the requested parents.
            missingCreators.set(strongParentCreators.get(peer) ? peer : strongParentCreators.nextSetBit(0));
        }
        sendRequest(
                peer,
                new OpenRequest(anchor.getReference(), List.of(), nowMillis, 0, true),
                missingCreators,
                listHoldings());
    }

    /** Returns false if other requests already cover the unit's missing parents. */
    private boolean requestAncestors(int peer, PendingUnit unit, long nowMillis) {
        PendingUnit anchor = unit;
        ParentResolver.MissingParents missing = resolver.findMissingParents(anchor);
        while (missing.absentSlots().isEmpty() && !missing.pendingParents().isEmpty()) {
            // After a fork each parent may lack another variant, so the peers are asked about different parents.
            anchor = missing.pendingParents()
                    .get(Math.floorMod(descentCount++, missing.pendingParents().size()));
            missing = resolver.findMissingParents(anchor);
        }
        missing = forkPolicy.takeDueParents(peer, anchor, missing);
        List<Slot> slots = heavySlots.keepOneHeavySlot(missing.absentSlots().stream()
                .filter(slot -> !isClaimed(slot) && nowMillis >= getFetchMillis(unit, slot))
                .toList());
        if ((slots.isEmpty() && !missing.needsParentList()) || backlog.isInBacklog(anchor)) {
            return false;
        }
        // Each peer may have linked another variant of a forker's unit, so a reply for that slot replaces no other.
        List<Slot> unforkedSlots = slots.stream()
                .filter(slot -> !forkPolicy.isForker(slot.creator()))
                .toList();
        long transferMillis =
                slots.stream().mapToLong(heavySlots::getTransferMillis).max().orElse(0);
        OpenRequest request = new OpenRequest(
                anchor.getReference(),
                unforkedSlots,
                nowMillis,
                transferMillis,
                slots.isEmpty() || unforkedSlots.size() < slots.size());
        claims.addClaims(unforkedSlots, peer, nowMillis, isTrusted(peer, transferMillis));
        BitSet missingCreators = collectCreators(slots);
        if (missing.needsParentList()) {
            // The list will probably name another variant, which would cost a second round trip.
            anchor.getHeader().strongParentCreators().stream()
                    .filter(forkPolicy::isForker)
                    .forEach(missingCreators::set);
        }
        List<FetchRequest.Holding> holdings = listHoldings();
        // A slot that is already requested counts as pending, so that two peers do not send it.
        claims.listClaimedSlots()
                .forEach(slot -> holdings.set(
                        slot.creator(), holdings.get(slot.creator()).withPendingRound(slot.round())));
        sendRequest(peer, request, missingCreators, holdings);
        return true;
    }

    private void sendRequest(
            int peer, OpenRequest request, BitSet missingCreators, List<FetchRequest.Holding> holdings) {
        Source source = sources.get(peer);
        source.request = request;
        source.hasProgress = false;
        requestCount++;
        ports.network().send(peer, new FetchRequest(request.anchor(), missingCreators, holdings));
    }

    private static BitSet collectCreators(List<Slot> slots) {
        BitSet creators = new BitSet();
        slots.forEach(slot -> creators.set(slot.creator()));
        return creators;
    }

    private boolean isClaimed(Slot slot) {
        return claims.isClaimed(slot) || (backlog.claimsSlot(slot) && !forkPolicy.isForker(slot.creator()));
    }

    /** A reply may have brought nothing only because it came second, which does not justify two copies of a heavy unit. */
    private boolean isTrusted(int peer, long transferMillis) {
        return (!sources.get(peer).isUnreliable || transferMillis > 0)
                && !failedSources.hasFailed(peer)
                && !withholding.isWithheld(new Slot(graph.getQuorumRound(), peer));
    }

    private List<FetchRequest.Holding> listHoldings() {
        List<FetchRequest.Holding> holdings = new ArrayList<>();
        for (int creator = 0; creator < sources.size(); creator++) {
            holdings.add(new FetchRequest.Holding(Math.max(graph.getNewestRound(creator), graph.getFloor() - 1), 0));
        }
        for (PendingUnit unit : pendingUnits.listUnits()) {
            int creator = unit.getReference().creator();
            holdings.set(
                    creator,
                    holdings.get(creator).withPendingRound(unit.getReference().round()));
        }
        return holdings;
    }

    private void closeRequest(int peer, OpenRequest request) {
        Source source = sources.get(peer);
        backlog.closeRequest(peer);
        claims.releaseClaims(request.slots(), peer, request.sentMillis());
        source.request = null;
        source.isUnreliable = !source.hasProgress;
        source.closedMillis = ports.clock().getMonotonicMillis();
    }
}
