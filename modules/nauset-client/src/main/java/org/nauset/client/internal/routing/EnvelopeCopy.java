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
    final long sentMillis;
    State state = State.IN_FLIGHT;

    EnvelopeCopy(RoutedEnvelope envelope, Link link, long sentMillis) {
        this.envelope = envelope;
        this.link = link;
        this.sentMillis = sentMillis;
    }
}
