package org.nauset.client.internal.routing;

/** One transmission of an envelope over one link. */
final class EnvelopeCopy {
    /** A copy only moves to a later state. */
    enum State {
        /** Counts against the link's window. */
        IN_FLIGHT,
        /** The envelope was late and is being resent. Its receipt will show whether this copy was lost. */
        REPLACED,
        RELEASED
    }

    final RoutedEnvelope envelope;
    final Link link;
    long sentMillis;
    /** False while its request waits for signatures, which is no delay of the validator. */
    boolean isTransmitted;

    /** True for a copy that was sent beside the regular one. Whatever becomes of it, that one is resent as if there were no other. */
    boolean isHedge;

    State state = State.IN_FLIGHT;

    EnvelopeCopy(RoutedEnvelope envelope, Link link, long sentMillis) {
        this.envelope = envelope;
        this.link = link;
        this.sentMillis = sentMillis;
    }

    void recordTransmission(long nowMillis) {
        if (envelope.startMillis == sentMillis) {
            envelope.startMillis = nowMillis;
        }
        sentMillis = nowMillis;
        isTransmitted = true;
        envelope.recordTransmission(link.validatorIndex, nowMillis);
    }
}
