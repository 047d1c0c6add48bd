package org.nauset.client.internal.routing;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;

/** A signed envelope that the router sends until it is final or withdrawn. */
final class RoutedEnvelope {
    final Envelope envelope;
    final long key;
    /** True if an earlier process may have sent it, so that the time to its receipt measures nothing. */
    final boolean isResumed;
    /** When it was first sent, and until then when it was signed. */
    long startMillis;
    /** The copies that a validator may still include, oldest first. */
    final List<EnvelopeCopy> copies = new ArrayList<>(1);

    /** If true, the next transmission goes over two links. */
    boolean needsTwoCopies;

    /** True if it has waited through an outage, and yields to envelopes that can still be final in time. */
    boolean isDeferred;

    boolean wasSent;
    boolean isFinished;

    RoutedEnvelope(Envelope envelope, boolean isResumed, long nowMillis) {
        this.isResumed = isResumed;
        this.envelope = envelope;
        key = computeKey(envelope);
        startMillis = nowMillis;
    }

    static long computeKey(Envelope envelope) {
        return computeKey(envelope.getFirstSequence(), envelope.getKind().getCode());
    }

    /** An instruction and its cancellation can be open together. Sequence numbers are below 2^62. */
    static long computeKey(long firstSequence, int kindCode) {
        if (kindCode == EntryKind.OPEN_SESSION.getCode()) {
            return -1;
        }
        return firstSequence * 2 + (kindCode == EntryKind.CANCELLATION.getCode() ? 1 : 0);
    }

    int getSizeBytes() {
        return envelope.getEncoded().getLength();
    }

    boolean isInFlight() {
        return copies.stream().anyMatch(copy -> copy.state == EnvelopeCopy.State.IN_FLIGHT);
    }

    @Nullable
    EnvelopeCopy findCopy(Link link) {
        for (EnvelopeCopy copy : copies) {
            if (copy.link.equals(link)) {
                return copy;
            }
        }
        return null;
    }
}
