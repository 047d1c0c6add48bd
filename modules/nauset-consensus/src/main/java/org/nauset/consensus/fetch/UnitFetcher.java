package org.nauset.consensus.fetch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.dag.ParentResolver;
import org.nauset.consensus.dag.PendingUnit;
import org.nauset.consensus.dag.PendingUnits;
import org.nauset.consensus.dag.Slot;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.FetchReply;
import org.nauset.consensus.message.FetchRequest;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CorePorts;
import org.nauset.protocol.unit.UnitReference;

/**
 * Asks the peer that sent a pending unit for its missing ancestors. Each peer has at most one open request, so invented
 * parents cost only their sender's request. A slot is normally asked of one peer at a time.
 */
public final class UnitFetcher {
    /** A parent normally arrives before its child, or within this time of jitter and queueing. */
    private static final long FETCH_DELAY_MILLIS = 30;
    /** After this time other peers are asked for the same slots. */
    private static final long CLAIM_MILLIS = 200;

    private static final long REQUEST_TIMEOUT_MILLIS = 1000;
    private static final long RETRY_DELAY_MILLIS = 100;
    private static final long POLL_INTERVAL_MILLIS = 10;
    /** Replies to anchors this far above the quorum round overlap, so few such requests may be open. */
    private static final int DEEP_REQUEST_ROUNDS = 4;

    private static final int MAX_DEEP_REQUESTS = 2;

    private record OpenRequest(UnitReference anchor, List<Slot> claimedSlots, long sentMillis, boolean isDeep) {}

    private static final class Source {
        @Nullable
        OpenRequest request;

        long nextRequestMillis;
        boolean hasProgress;
        /** Its last request brought nothing, so its next one does not stop other peers from being asked. */
        boolean isUnreliable;
    }

    private final UnitGraph graph;
    private final PendingUnits pendingUnits;
    private final ParentResolver resolver;
    private final WithholdingDetector withholding;
    private final IntPredicate isForker;
    private final CorePorts ports;
    private final List<Source> sources;
    private final Map<Slot, OpenRequest> claims = new HashMap<>();
    private long nextPollMillis;
    private long requestCount;

    public UnitFetcher(
            int validatorCount,
            UnitGraph graph,
            PendingUnits pendingUnits,
            ParentResolver resolver,
            WithholdingDetector withholding,
            IntPredicate isForker,
            CorePorts ports) {
        this.withholding = withholding;
        this.isForker = isForker;
        this.graph = graph;
        this.pendingUnits = pendingUnits;
        this.resolver = resolver;
        this.ports = ports;
        nextPollMillis = ports.clock().getMonotonicMillis();
        sources = Stream.generate(Source::new).limit(validatorCount).toList();
        sources.forEach(source -> source.nextRequestMillis = nextPollMillis);
    }

    /** The peer has delivered a new unit. Its own broadcasts do not show that it answers requests. */
    public void recordProgress(int peer, UnitMessage message) {
        sources.get(peer).hasProgress |= !message.strongParentDigests().isEmpty();
    }

    public void handleReply(int peer, FetchReply reply, boolean hasNewParentList) {
        Source source = sources.get(peer);
        source.hasProgress |= hasNewParentList;
        if (source.request != null && source.request.anchor().equals(reply.anchor())) {
            closeRequest(source, source.request);
            nextPollMillis = ports.clock().getMonotonicMillis();
        }
    }

    /** Returns when to call it again. */
    public long sendRequests() {
        long nowMillis = ports.clock().getMonotonicMillis();
        if (pendingUnits.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowMillis >= nextPollMillis) {
            nextPollMillis = nowMillis + POLL_INTERVAL_MILLIS;
            for (int peer : listPeersWithOverdueUnits(nowMillis)) {
                PendingUnit oldest = Objects.requireNonNull(pendingUnits.findOldestUnit(peer));
                PendingUnit newest = Objects.requireNonNull(pendingUnits.findNewestUnit(peer));
                // Asking only for the oldest unit's parents would gain one round per round trip, which is too slow.
                if (!requestAncestors(peer, oldest, nowMillis)
                        && !newest.equals(oldest)
                        && nowMillis >= newest.getReceivedMillis() + getFetchDelayMillis(newest)) {
                    requestAncestors(peer, newest, nowMillis);
                }
            }
        }
        return nextPollMillis;
    }

    public long getRequestCount() {
        return requestCount;
    }

    /** The peer whose unit came first is probably the nearest, so it is asked first. */
    private Collection<Integer> listPeersWithOverdueUnits(long nowMillis) {
        NavigableMap<Long, Integer> peersByArrival = new TreeMap<>();
        for (int peer = 0; peer < sources.size(); peer++) {
            Source source = sources.get(peer);
            if (source.request != null && nowMillis >= source.request.sentMillis() + REQUEST_TIMEOUT_MILLIS) {
                source.hasProgress = false;
                closeRequest(source, source.request);
            }
            PendingUnit oldest = pendingUnits.findOldestUnit(peer);
            if (oldest != null
                    && source.request == null
                    && nowMillis
                            >= Math.max(
                                    source.nextRequestMillis,
                                    oldest.getReceivedMillis() + getFetchDelayMillis(oldest))) {
                peersByArrival.put((oldest.getReceivedMillis() - nowMillis) * sources.size() + peer, peer);
            }
        }
        return peersByArrival.values();
    }

    /** Waiting is useless for a parent that its creator does not send. */
    private long getFetchDelayMillis(PendingUnit unit) {
        Slot slot = unit.findAwaitedSlot();
        return slot != null && withholding.isWithheld(slot) ? 0 : FETCH_DELAY_MILLIS;
    }

    /** Returns false if other requests already cover the unit's missing parents. */
    private boolean requestAncestors(int peer, PendingUnit unit, long nowMillis) {
        PendingUnit anchor = unit;
        ParentResolver.MissingParents missing = resolver.findMissingParents(anchor);
        while (missing.absentSlots().isEmpty() && missing.pendingParent() != null) {
            anchor = missing.pendingParent();
            missing = resolver.findMissingParents(anchor);
        }
        List<Slot> slots = missing.absentSlots().stream()
                .filter(slot -> !isCurrent(claims.get(slot), nowMillis))
                .toList();
        Source source = sources.get(peer);
        boolean isDeep = anchor.getReference().round() > graph.getQuorumRound() + DEEP_REQUEST_ROUNDS;
        if ((slots.isEmpty() && !missing.needsParentList())
                || (isDeep && countDeepRequests(nowMillis) >= MAX_DEEP_REQUESTS)) {
            return false;
        }
        boolean isTrusted = !source.isUnreliable && !withholding.isWithheld(new Slot(graph.getQuorumRound(), peer));
        // Each peer may have linked another variant of a forker's unit, so a reply for that slot replaces no other.
        List<Slot> claimedSlots = slots.stream()
                .filter(slot -> isTrusted && !isForker.test(slot.creator()))
                .toList();
        OpenRequest request = new OpenRequest(anchor.getReference(), claimedSlots, nowMillis, isDeep);
        request.claimedSlots().forEach(slot -> claims.put(slot, request));
        source.request = request;
        source.hasProgress = false;
        BitSet missingCreators = new BitSet();
        slots.forEach(slot -> missingCreators.set(slot.creator()));
        requestCount++;
        ports.network().send(peer, new FetchRequest(anchor.getReference(), missingCreators, listHoldings(nowMillis)));
        return true;
    }

    private long countDeepRequests(long nowMillis) {
        return sources.stream()
                .map(source -> source.request)
                .filter(request -> request != null && request.isDeep() && isCurrent(request, nowMillis))
                .count();
    }

    private static boolean isCurrent(@Nullable OpenRequest request, long nowMillis) {
        return request != null && nowMillis < request.sentMillis() + CLAIM_MILLIS;
    }

    private List<FetchRequest.Holding> listHoldings(long nowMillis) {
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
        // A slot that is already requested counts as pending, so that two peers do not send it.
        claims.forEach((slot, request) -> {
            if (isCurrent(request, nowMillis)) {
                holdings.set(slot.creator(), holdings.get(slot.creator()).withPendingRound(slot.round()));
            }
        });
        return holdings;
    }

    private void closeRequest(Source source, OpenRequest request) {
        request.claimedSlots().forEach(slot -> claims.remove(slot, request));
        source.request = null;
        source.isUnreliable = !source.hasProgress;
        source.nextRequestMillis = ports.clock().getMonotonicMillis() + (source.isUnreliable ? RETRY_DELAY_MILLIS : 0);
    }
}
