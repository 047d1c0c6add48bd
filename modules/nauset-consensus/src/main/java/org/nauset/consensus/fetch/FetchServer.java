package org.nauset.consensus.fetch;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.context.ServingBudget;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.fork.AlertCertificates;
import org.nauset.consensus.fork.AlertSender;
import org.nauset.consensus.message.AlertCertificate;
import org.nauset.consensus.message.FetchReply;
import org.nauset.consensus.message.FetchRequest;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.RelaySubscription;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CorePorts;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitReference;

/**
 * Answers a {@link FetchRequest} with the missing ancestors, oldest first, and forwards units to subscribers. It runs on
 * the consensus thread, so it limits both the bytes and the time that it spends, per peer and in total (journal/flooding.md).
 */
public final class FetchServer {
    /** A lagging peer asks many validators, so a low rate per peer serves it. */
    private static final long PEER_BYTES_PER_MILLISECOND = 4096;
    /** Lets one validator relay about twice the standard load for creators that withhold their units. */
    private static final long TOTAL_BYTES_PER_MILLISECOND = 8 * PEER_BYTES_PER_MILLISECOND;

    static final long BURST_BYTES = 4L << 20;
    /** The burst of a peer whose own units are current, so that it needs only a few rounds. It exceeds the relays' debt. */
    private static final long CURRENT_PEER_BURST_BYTES = 3 * BURST_BYTES / 8;
    /** A peer is current up to this many rounds below the quorum round. */
    private static final int CURRENT_PEER_ROUNDS = 4;
    /** A peer that lacks a certified unit this far below its own newest one gets the block instead. */
    private static final int SERVED_ROUNDS_BELOW_PEER = 32;
    /** A unit's parents count as held by its creator for this long. Later, the creator may have lost its disk. */
    private static final long HELD_PARENTS_MILLIS = 1000;
    /** What visiting one unit and sending its header and parent list cost. */
    private static final long UNIT_COST_BYTES = 1024;

    /** What a millisecond of serving costs: one peer gets at most 1% of the thread, and all together 8%. */
    private static final long MILLISECOND_COST_BYTES = 100 * PEER_BYTES_PER_MILLISECOND;

    private final UnitGraph graph;
    private final AlertSender alertSender;
    private final AlertCertificates certificates;
    private final CorePorts ports;
    private final UnitEncoder encoder;
    /** Each peer's latest request; an honest peer has only one open. */
    private final Map<Integer, FetchRequest> waitingRequests = new TreeMap<>();

    private final UnitPusher pusher;
    private final HiddenAncestors hiddenAncestors;

    private final ServingBudget budget;

    public FetchServer(
            CoreContext context,
            UnitGraph graph,
            AlertSender alertSender,
            AlertCertificates certificates,
            UnitEncoder encoder) {
        this.encoder = encoder;
        this.graph = graph;
        this.alertSender = alertSender;
        this.certificates = certificates;

        ports = context.ports();
        budget = new ServingBudget(
                context.getValidatorCount(), ports.clock(), PEER_BYTES_PER_MILLISECOND, TOTAL_BYTES_PER_MILLISECOND);
        hiddenAncestors = new HiddenAncestors(graph);
        pusher = new UnitPusher(context, graph, alertSender, budget, encoder);
    }

    public void handleRequest(int peer, FetchRequest request) {
        waitingRequests.put(peer, request);
    }

    public void handleSubscription(int peer, RelaySubscription subscription) {
        pusher.handleSubscription(peer, subscription);
    }

    /** Sends a newly admitted unit to its creator's subscribers. */
    public void forwardUnit(AdmittedUnit unit) {
        pusher.forwardUnit(unit);
    }

    public void pushVariants(List<UnitReference> variants) {
        pusher.pushVariants(variants, null);
    }

    /** A request for a forker's unit waits for its certificate, which saves the requester a retry. */
    public void serveRequests() {
        alertSender
                .takeNewCertificates()
                .forEach(certificate -> pusher.pushVariants(certificate.alert().units(), certificate));
        waitingRequests.entrySet().removeIf(entry -> {
            boolean isReady = !alertSender.isAwaitingCertificate(
                    entry.getKey(), entry.getValue().missingCreators());
            if (isReady) {
                serveRequest(entry.getKey(), entry.getValue());
            }
            return isReady;
        });
    }

    private void serveRequest(int peer, FetchRequest request) {
        long startMillis = ports.clock().getMonotonicMillis();
        long burstBytes = graph.getNewestRound(peer) + CURRENT_PEER_ROUNDS >= graph.getQuorumRound()
                ? CURRENT_PEER_BURST_BYTES
                : BURST_BYTES;
        long budgetBytes =
                Math.min(burstBytes - budget.getDebtBytes(peer), ports.network().getSendCapacityBytes(peer) / 2);
        long costBytes = sendAncestors(peer, request, budgetBytes);
        // The first millisecond may be a mere tick of the clock. The limit keeps a process pause from blocking the
        // peer.
        long timeCostBytes = (ports.clock().getMonotonicMillis() - startMillis - 1) * MILLISECOND_COST_BYTES;
        budget.addDebt(peer, Math.max(costBytes, Math.min(timeCostBytes, 2 * BURST_BYTES)));
    }

    /** Returns the cost in bytes. */
    private long sendAncestors(int peer, FetchRequest request, long budgetBytes) {
        AdmittedUnit anchor = graph.findUnit(request.anchor());
        if (anchor == null || budgetBytes <= 0) {
            ports.network().send(peer, new FetchReply(request.anchor(), List.of()));
            return 0;
        }
        NavigableMap<UnitReference, AdmittedUnit> hidden = hiddenAncestors.collectUnits(peer, anchor, request);
        NavigableMap<UnitReference, AdmittedUnit> ancestors = collectAncestors(peer, anchor, request);
        ancestors.putAll(hidden);
        Reply reply = new Reply(peer, budgetBytes, reference -> isRequestedParent(anchor, request, reference));
        for (AdmittedUnit unit : ancestors.values()) {
            UnitReference reference = unit.getReference();
            if (!request.holdings().get(reference.creator()).isPending(reference.round())
                    || isRequestedParent(anchor, request, reference)) {
                reply.sendUnit(unit);
            }
        }
        reply.sentUnits.stream()
                .map(AdmittedUnit::getReference)
                .filter(hidden::containsKey)
                .forEach(unit -> hiddenAncestors.recordSentUnit(peer, unit));
        reply.recordRequestsIfFull();
        // Holdings do not show which variant of a fork the peer has. These come last, because it may have them all.
        List.copyOf(reply.sentUnits).stream()
                .flatMap(unit -> unit.getHeader().listParents(unit.getStrongParentDigests()).stream())
                .filter(parent -> graph.countUnits(parent.round(), parent.creator()) > 1)
                .map(graph::findUnit)
                .filter(Objects::nonNull)
                .forEach(reply::sendUnit);
        ports.network().send(peer, new FetchReply(request.anchor(), anchor.getStrongParentDigests()));
        return reply.sentBytes + (ancestors.size() + 1) * UNIT_COST_BYTES;
    }

    /** The requested parents and their ancestors above the requester's newest rounds, in ascending order of round. */
    private NavigableMap<UnitReference, AdmittedUnit> collectAncestors(
            int peer, AdmittedUnit anchor, FetchRequest request) {
        long lowestCertifiedRound = graph.getNewestRound(peer) - SERVED_ROUNDS_BELOW_PEER;
        Set<UnitReference> heldUnits = collectHeldUnits(peer);
        long[] heldRounds = request.holdings().stream()
                .mapToLong(FetchRequest.Holding::newestRound)
                .toArray();
        heldUnits.forEach(unit -> heldRounds[unit.creator()] = Math.max(heldRounds[unit.creator()], unit.round()));
        NavigableMap<UnitReference, AdmittedUnit> ancestors = new TreeMap<>();
        // By round, the creators whose slot needs no further visit. Each is a parent of about n units.
        Map<Long, BitSet> visitedCreators = new HashMap<>();
        Deque<UnitReference> stack = new ArrayDeque<>(anchor.getHeader().listParents(anchor.getStrongParentDigests()));
        stack.removeIf(parent -> !request.missingCreators().get(parent.creator()) || heldUnits.contains(parent));
        while (!stack.isEmpty()) {
            AdmittedUnit unit = graph.findUnit(stack.pop());
            if (unit == null
                    || (unit.isCertified() && unit.getReference().round() < lowestCertifiedRound)
                    || ancestors.putIfAbsent(unit.getReference(), unit) != null) {
                continue;
            }
            UnitHeader header = unit.getHeader();
            BitSet unvisitedCreators = (BitSet) header.strongParentCreators().clone();
            unvisitedCreators.andNot(visitedCreators.computeIfAbsent(header.round() - 1, _ -> new BitSet()));
            for (UnitReference parent : unvisitedCreators.isEmpty()
                    ? header.weakParents()
                    : header.listParents(unit.getStrongParentDigests())) {
                int creator = parent.creator();
                BitSet visited = visitedCreators.computeIfAbsent(parent.round(), _ -> new BitSet());
                if (!visited.get(creator)) {
                    visited.set(
                            creator,
                            graph.countUnits(parent.round(), creator) == (graph.findUnit(parent) == null ? 0 : 1));
                    if (parent.round() > heldRounds[creator]) {
                        stack.push(parent);
                    }
                }
            }
        }
        return ancestors;
    }

    /** The parents of a unit that peer has just created. It holds them, whatever its request claims. */
    private Set<UnitReference> collectHeldUnits(int peer) {
        AdmittedUnit newest = graph.findFirstUnit(graph.getNewestRound(peer), peer);
        return newest == null
                        || ports.clock().getMonotonicMillis()
                                > newest.getArrival().receivedMillis() + HELD_PARENTS_MILLIS
                ? Set.of()
                : Set.copyOf(newest.getHeader().listParents(newest.getStrongParentDigests()));
    }

    /** The requester may hold another variant in the slot of a parent that it names. */
    private static boolean isRequestedParent(AdmittedUnit anchor, FetchRequest request, UnitReference reference) {
        return request.missingCreators().get(reference.creator())
                && anchor.getHeader()
                        .listParents(anchor.getStrongParentDigests())
                        .contains(reference);
    }

    /** The units sent for one request, each once and after its certificate. */
    private final class Reply {
        final Set<AdmittedUnit> sentUnits = new LinkedHashSet<>();
        long sentBytes;
        private final int peer;
        private final long budgetBytes;
        private final Predicate<UnitReference> isNamed;
        private final Set<AlertCertificate> sentCertificates = new HashSet<>();

        Reply(int peer, long budgetBytes, Predicate<UnitReference> isNamed) {
            this.isNamed = isNamed;
            this.peer = peer;
            this.budgetBytes = budgetBytes;
        }

        void sendUnit(AdmittedUnit unit) {
            UnitReference reference = unit.getReference();
            if (sentBytes >= budgetBytes
                    || sentUnits.contains(unit)
                    || !alertSender.recordRequest(peer, reference, () -> isNamed.test(reference))
                    || pusher.consumePush(peer, reference)) {
                return;
            }
            sentUnits.add(unit);
            AlertCertificate certificate = certificates.findCertificate(reference);
            if (certificate != null && sentCertificates.add(certificate)) {
                ports.network().send(peer, certificate);
                sentBytes += certificate.encode().getLength();
            }
            PeerMessage message = encoder.createUnitMessage(peer, unit, unit.getStrongParentDigests());
            ports.network().send(peer, message);
            sentBytes += (message instanceof UnitMessage ? unit.getPayloadBytes() : 0) + UNIT_COST_BYTES;
        }

        /**
         * Counts all sent units as named if they have exhausted budgetBytes. Otherwise uncertified ancestors that peer refuses
         * could displace the named parent from every reply, and no request would demand their alert.
         */
        void recordRequestsIfFull() {
            if (sentBytes >= budgetBytes) {
                // sendUnit has already counted the named ones.
                sentUnits.stream()
                        .map(AdmittedUnit::getReference)
                        .forEach(unit -> alertSender.recordRequest(peer, unit, () -> !isNamed.test(unit)));
            }
        }
    }
}
