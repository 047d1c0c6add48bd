package org.nauset.validator.submission;

import java.util.ArrayList;
import java.util.List;
import org.nauset.consensus.port.DeadlineDeferral;
import org.nauset.protocol.api.CreditCost;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.KeyPublication;

/** An accepted envelope that is not final yet. The natural order is the order of inclusion in units. */
final class Submission implements Comparable<Submission> {
    /** A gateway that reconnects leaves its old stream behind; only the newest few can still be open. */
    private static final int MAX_LISTENER_COUNT = 8;

    final Envelope envelope;
    /** See {@link #computeSignerId}. */
    final Digest signerId;

    final int memberIndex;
    final int cost;
    final int creditCost;
    final long acceptedMillis;
    /** Changes only while this submission is not queued. */
    EnvelopeRun run;

    final DeadlineDeferral deferral = new DeadlineDeferral();
    /** The signature was checked in this epoch, or in a later one that began during the check. */
    int verifiedEpoch;

    boolean wasHeld;

    private final long arrivalIndex;
    private final List<OutcomeListener> listeners = new ArrayList<>(1);

    Submission(Envelope envelope, int memberIndex, int cost, long acceptedMillis, EnvelopeRun run, long arrivalIndex) {
        this.envelope = envelope;
        signerId = computeSignerId(envelope);
        this.memberIndex = memberIndex;
        this.cost = cost;
        creditCost = CreditCost.computeCost(envelope);
        this.acceptedMillis = acceptedMillis;
        this.run = run;
        this.arrivalIndex = arrivalIndex;
    }

    /** The gateway's ID, or the member's if the member signs. A revocation has its subject's client ID, but must not share its queue. */
    static Digest computeSignerId(Envelope envelope) {
        return envelope.getKind().isSignedByMember()
                ? KeyPublication.computeClientId(envelope.decodeSigningMember())
                : envelope.getClientId();
    }

    List<OutcomeListener> getListeners() {
        return listeners;
    }

    void addListener(OutcomeListener listener) {
        if (!listeners.contains(listener)) {
            if (listeners.size() == MAX_LISTENER_COUNT) {
                listeners.removeFirst();
            }
            listeners.add(listener);
        }
    }

    @Override
    public int compareTo(Submission other) {
        int result = Double.compare(run.virtualFinishTime, other.run.virtualFinishTime);
        return result != 0 ? result : Long.compare(arrivalIndex, other.arrivalIndex);
    }
}
