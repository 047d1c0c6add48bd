package org.nauset.consensus.dag;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.nauset.consensus.message.VerifiedUnit;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.UnitReference;

/** Logs each valid unit and adds it to the DAG once its parents are satisfied, and detects forks on the way. */
public final class UnitAdmission {
    /**
     * A pending unit is dropped this long after it arrived or the quorum round last advanced towards it, and is fetched
     * again if anything still needs it. Counting from arrival alone would drop the broadcasts that a lagging validator
     * receives while it fetches older rounds, so it would have to fetch every round and never catch up. Only rounds
     * that an honest validator has reached count as approached, so a flood of future units still expires.
     */
    private static final long PENDING_TIMEOUT_MILLIS = 10_000;

    private static final long STORE_POLL_MILLIS = 20;

    /** Whether a unit may be admitted. A muted creator's unit needs a certified alert or a peer's quota. */
    public enum Permission {
        GRANTED,
        /** The certificate is being verified, so the unit stays pending. */
        UNDECIDED,
        DENIED
    }

    /** The consequences of admission. */
    public interface Listener {
        void handleForkProof(ForkProof proof);

        /** Called before {@link #getPermission} for each received unit that is not satisfied. */
        void requestPermission(int peer, UnitReference reference);

        Permission getPermission(UnitReference reference);

        /** False drops the copy of unit that peer has sent. It is fetched again if a pending unit needs it. */
        boolean hasWindowCapacity(int peer, VerifiedUnit unit);

        void handleAdmittedUnit(AdmittedUnit unit);
    }

    private final Committee committee;
    private final UnitGraph graph;
    private final PendingUnits pendingUnits;
    private final ParentResolver resolver;
    private final CorePorts ports;
    private final Listener listener;
    private final Deque<PendingUnit> retryQueue = new ArrayDeque<>();

    /** In log order. Bounded by the replay window. */
    private final List<ValidatorStore.LoggedUnit> blockedLoggedUnits = new ArrayList<>();

    private long retriedQuorumRound;

    /** True if a pending unit waits only for the store. */
    private boolean isAwaitingStore;

    public UnitAdmission(
            Committee committee,
            UnitGraph graph,
            PendingUnits pendingUnits,
            ParentResolver resolver,
            CorePorts ports,
            Listener listener) {
        this.committee = committee;
        this.graph = graph;
        this.pendingUnits = pendingUnits;
        this.resolver = resolver;
        this.ports = ports;
        this.listener = listener;
    }

    /**
     * @param strongParentDigests empty, or the verified preimage of the control hash
     * @return true if the unit was new here
     */
    public boolean receiveUnit(int peer, VerifiedUnit unit, List<Digest> strongParentDigests) {
        UnitReference reference = unit.getReference();
        if (reference.round() > graph.getCeiling() || ports.store().isFull()) {
            return false;
        }
        detectFork(unit.unit().signedHeader());
        if (graph.isSatisfied(reference) || !listener.hasWindowCapacity(peer, unit)) {
            return false;
        }
        listener.requestPermission(peer, reference);
        if (listener.getPermission(reference) == Permission.DENIED) {
            return false;
        }
        PendingUnit known = pendingUnits.findUnit(reference);
        PendingUnit pending = known;
        // The creator's own copy replaces a relayed one, so a relay that ignores requests cannot strand the unit.
        if (pending == null || (peer == reference.creator() && pending.sourcePeer != peer)) {
            pending = new PendingUnit(unit, peer, ports.clock().getMonotonicMillis());
            if (known != null) {
                pending.strongParentDigests = known.strongParentDigests;
                pendingUnits.removeUnit(known);
            }
        }
        if (!strongParentDigests.isEmpty()) {
            pending.strongParentDigests = strongParentDigests;
        }
        processUnit(pending);
        processRetries();
        return known == null;
    }

    /** Returns true if the list resolved a pending unit. */
    public boolean receiveParentList(UnitReference reference, List<Digest> strongParentDigests) {
        PendingUnit pending = pendingUnits.findUnit(reference);
        if (pending == null
                || !pending.strongParentDigests.isEmpty()
                || !pending.getHeader().hasStrongParents(strongParentDigests)) {
            return false;
        }
        pending.strongParentDigests = List.copyOf(strongParentDigests);
        processUnit(pending);
        processRetries();
        return true;
    }

    /** Admits an own unit. It must be durable: a decision that counted it could otherwise be lost with the power. */
    public void admitOwnUnit(VerifiedUnit unit, List<Digest> strongParentDigests, long location) {
        if (!graph.isSatisfied(unit.getReference())) {
            addLocalUnit(unit, strongParentDigests, location);
            processRetries();
        }
    }

    /**
     * Admits a logged unit again, muted creators included. Only a damaged log can lack its parents. The unit then waits until
     * they are fetched, because no peer may have it.
     */
    public void replayUnit(ValidatorStore.LoggedUnit logged) {
        if (!tryReplayUnit(logged)) {
            blockedLoggedUnits.add(logged);
        }
    }

    /** Drops the pending units that are no longer needed and retries the others, after blocks or muting. */
    public void retryPendingUnits() {
        retryLoggedUnits();
        long nowMillis = ports.clock().getMonotonicMillis();
        long expiryMillis = nowMillis - PENDING_TIMEOUT_MILLIS;
        boolean hasAdvanced = graph.getQuorumRound() > retriedQuorumRound;
        retriedQuorumRound = graph.getQuorumRound();
        for (PendingUnit pending : pendingUnits.listUnits()) {
            UnitReference reference = pending.getReference();
            if (hasAdvanced
                    && reference.round() > retriedQuorumRound
                    && pendingUnits.isRoundReached(reference.round())) {
                pending.progressMillis = nowMillis;
            }
            if (pending.progressMillis < expiryMillis
                    || graph.isSatisfied(reference)
                    || listener.getPermission(reference) == Permission.DENIED) {
                pendingUnits.removeUnit(pending);
            } else {
                retryQueue.add(pending);
            }
        }
        processRetries();
    }

    /** Admits the units that have waited for the store. Returns when to call it again. */
    public long retryDeferredUnits() {
        if (isAwaitingStore && !isStoreBehind()) {
            isAwaitingStore = false;
            retryPendingUnits();
        }
        return isAwaitingStore ? ports.clock().getMonotonicMillis() + STORE_POLL_MILLIS : Long.MAX_VALUE;
    }

    /** Units then stay pending. Dropping them would leave a gap behind every burst that a catch-up admits. */
    private boolean isStoreBehind() {
        return ports.store().getBacklogBytes() > pendingUnits.getLimitBytes();
    }

    /** Returns false if a parent is missing. */
    private boolean tryReplayUnit(ValidatorStore.LoggedUnit logged) {
        PendingUnit pending = new PendingUnit(VerifiedUnit.parseTrustedUnit(logged.unit(), committee), 0, 0);
        if (graph.findUnit(pending.getReference()) != null) {
            return true;
        }
        if (resolver.findBlockingSlot(pending, logged.parentHints()) != null) {
            return false;
        }
        addLocalUnit(pending.unit, pending.strongParentDigests, logged.location());
        return true;
    }

    /** Unlike at the start, their creator may have forked or been muted meanwhile. */
    private void retryLoggedUnits() {
        List<ValidatorStore.LoggedUnit> units = List.copyOf(blockedLoggedUnits);
        blockedLoggedUnits.clear();
        for (ValidatorStore.LoggedUnit logged : units) {
            UnitReference reference = logged.unit().getReference();
            if (graph.isSatisfied(reference)) {
                continue;
            }
            detectFork(logged.unit().signedHeader());
            if (listener.getPermission(reference) == Permission.GRANTED
                    && (reference.round() > graph.getCeiling() || !tryReplayUnit(logged))) {
                blockedLoggedUnits.add(logged);
            }
        }
    }

    /** Reports a fork if another unit is known in the header's slot. */
    private void detectFork(SignedHeader header) {
        UnitReference reference = header.getReference();
        AdmittedUnit admitted = graph.findFirstUnit(reference.round(), reference.creator());
        PendingUnit pending = pendingUnits.findFirstUnit(reference.round(), reference.creator());
        SignedHeader known = admitted != null
                ? admitted.getSignedHeader()
                : pending != null ? pending.unit.unit().signedHeader() : header;
        if (!known.getReference().equals(reference)) {
            listener.handleForkProof(new ForkProof(known, header));
        }
    }

    private void processRetries() {
        while (!retryQueue.isEmpty()) {
            PendingUnit pending = retryQueue.poll();
            if (pending.equals(pendingUnits.findUnit(pending.getReference()))) {
                processUnit(pending);
            }
        }
    }

    private void processUnit(PendingUnit pending) {
        // Its creator may have been muted since it arrived. No alert would list the unit, so no peer could admit it.
        Permission permission = listener.getPermission(pending.getReference());
        if (permission == Permission.DENIED) {
            pendingUnits.removeUnit(pending);
            return;
        }
        Slot blockingSlot = resolver.findBlockingSlot(pending, List.of());
        boolean isDeferred = blockingSlot == null && isStoreBehind();
        isAwaitingStore |= isDeferred;
        if (blockingSlot != null || permission == Permission.UNDECIDED || isDeferred) {
            pendingUnits.setAwaitedSlot(pending, blockingSlot);
            pendingUnits.addUnit(pending);
            return;
        }
        pendingUnits.removeUnit(pending);
        if (!graph.isSatisfied(pending.getReference())
                && listener.hasWindowCapacity(pending.sourcePeer, pending.unit)) {
            List<UnitReference> hints = resolver.computeParentHints(pending.getHeader(), pending.strongParentDigests);
            addToGraph(
                    pending.unit,
                    pending.strongParentDigests,
                    ports.store().appendUnit(pending.unit.unit(), hints),
                    new Arrival(pending.sourcePeer, pending.receivedMillis));
        }
    }

    private void addLocalUnit(VerifiedUnit unit, List<Digest> strongParentDigests, long location) {
        addToGraph(
                unit,
                strongParentDigests,
                location,
                new Arrival(unit.getReference().creator(), ports.clock().getMonotonicMillis()));
    }

    private void addToGraph(VerifiedUnit unit, List<Digest> strongParentDigests, long location, Arrival arrival) {
        listener.handleAdmittedUnit(graph.addUnit(unit, strongParentDigests, location, arrival));
        retryQueue.addAll(pendingUnits.releaseWaiters(unit.getReference()));
    }
}
