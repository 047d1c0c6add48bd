package org.nauset.validator.submission;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.consensus.port.ForwardingEnvelopeQueue;
import org.nauset.consensus.port.UnitAncestry;
import org.nauset.protocol.api.FreshnessProofs;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.DigestTree;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.FreshnessProof;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitReference;

/**
 * Puts gateways' nonces into own units, between those with envelopes, and proves that a block has ordered them. Thread-safe. The
 * open ProveFreshness calls bound its size. A request whose unit is never ordered gets no proof.
 */
public final class NonceQueue extends ForwardingEnvelopeQueue {
    /** While envelopes wait, at most one of this many units holds nonces. */
    private static final int UNIT_INTERVAL = 4;

    /** The same while units leave envelopes in the queue, so that nonces take little of the capacity. */
    private static final int BACKLOG_UNIT_INTERVAL = 16;

    private static final class Request {
        final Digest nonce;
        final Consumer<FreshnessProof> proofHandler;

        /** Null until a unit takes the nonce. */
        @Nullable
        NonceUnit unit;

        int nonceIndex;

        Request(Digest nonce, Consumer<FreshnessProof> proofHandler) {
            this.nonce = nonce;
            this.proofHandler = proofHandler;
        }
    }

    private static final class NonceUnit {
        final DigestTree tree;
        final Set<Request> requests;

        /** Null until the unit is signed. */
        @Nullable
        Unit signedUnit;

        NonceUnit(Set<Request> requests) {
            this.requests = requests;
            tree = new DigestTree(
                    requests.stream().map(request -> request.nonce).toList());
        }
    }

    private final Runnable wakeUpCallback;

    // The monitor of this object guards all state below.
    private final Map<UnitReference, NonceUnit> unorderedUnits = new HashMap<>();
    private Set<Request> queuedRequests = new LinkedHashSet<>();
    private @Nullable NonceUnit takenUnit;
    private long unitCountSinceNonces = BACKLOG_UNIT_INTERVAL;
    private boolean hasBacklog;

    /** @param wakeUpCallback runs on the calling thread when a nonce is added */
    public NonceQueue(EnvelopeQueue envelopes, Runnable wakeUpCallback) {
        super(envelopes);
        this.wakeUpCallback = wakeUpCallback;
    }

    /** Returns the action that cancels the request. */
    public Runnable addNonce(Digest nonce, Consumer<FreshnessProof> proofHandler) {
        Request request = new Request(nonce, proofHandler);
        synchronized (this) {
            queuedRequests.add(request);
        }
        wakeUpCallback.run();
        return () -> cancelRequest(request);
    }

    /** Runs the handlers of the proofs that block completes. */
    public void handleCertifiedBlock(CertifiedBlock block) {
        for (BatchUnit ordered : block.batch()) {
            NonceUnit unit;
            List<Request> requests;
            synchronized (this) {
                unit = unorderedUnits.remove(ordered.reference());
                if (unit == null) {
                    continue;
                }
                requests = List.copyOf(unit.requests);
            }
            FreshnessProof sharedPart =
                    FreshnessProofs.createSharedPart(block, Objects.requireNonNull(unit.signedUnit));
            for (Request request : requests) {
                request.proofHandler.accept(FreshnessProofs.createProof(sharedPart, unit.tree, request.nonceIndex));
            }
        }
    }

    /** Peers see no envelope in a unit of nonces, so its creator has to keep the rounds from slowing to the idle interval. */
    @Override
    public synchronized boolean isEmpty() {
        return queuedRequests.isEmpty() && unorderedUnits.isEmpty() && super.isEmpty();
    }

    @Override
    public List<Envelope> takeEnvelopes(UnitAncestry ancestry) {
        List<Envelope> envelopes = super.takeEnvelopes(ancestry);
        synchronized (this) {
            hasBacklog = !envelopes.isEmpty() && !super.isEmpty();
        }
        return envelopes;
    }

    @Override
    public synchronized @Nullable Digest takeNonceRoot(boolean hasOtherEnvelopes) {
        unitCountSinceNonces++;
        boolean hasEnvelopes = hasOtherEnvelopes || !super.isEmpty();
        if (queuedRequests.isEmpty()
                || (hasEnvelopes && unitCountSinceNonces < (hasBacklog ? BACKLOG_UNIT_INTERVAL : UNIT_INTERVAL))) {
            return null;
        }
        unitCountSinceNonces = 0;
        NonceUnit unit = new NonceUnit(queuedRequests);
        queuedRequests = new LinkedHashSet<>();
        int nonceIndex = 0;
        for (Request request : unit.requests) {
            request.unit = unit;
            request.nonceIndex = nonceIndex++;
        }
        takenUnit = unit;
        return unit.tree.getRoot();
    }

    @Override
    public synchronized void recordNonceUnit(Unit signedUnit) {
        NonceUnit unit = Objects.requireNonNull(takenUnit);
        takenUnit = null;
        unit.signedUnit = signedUnit;
        if (!unit.requests.isEmpty()) {
            unorderedUnits.put(signedUnit.getReference(), unit);
        }
    }

    private synchronized void cancelRequest(Request request) {
        NonceUnit unit = request.unit;
        if (unit == null) {
            queuedRequests.remove(request);
        } else if (unit.requests.remove(request) && unit.requests.isEmpty() && unit.signedUnit != null) {
            unorderedUnits.remove(unit.signedUnit.getReference());
        }
    }
}
