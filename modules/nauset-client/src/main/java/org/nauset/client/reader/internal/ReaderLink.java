package org.nauset.client.reader.internal;

/** What one reader knows about one validator. Times are milliseconds since the reader's start. */
final class ReaderLink {
    static final long UNKNOWN_ROUND_TRIP = Long.MAX_VALUE;

    final int validatorIndex;

    boolean isPreferred;
    boolean isConnected;
    boolean isAwaitingStatus;
    /** The first reply of a connection includes its handshake, so it is no round trip sample. */
    boolean hasReplied;

    long connectMillis;
    long requestMillis;
    /** When to request the next status, or to connect again. */
    long dueMillis;

    long suspectUntilMillis;
    long roundTripMillis = UNKNOWN_ROUND_TRIP;
    /** The end position of the validator's newest checkpoint. */
    long certifiedPosition;
    /** The highest position that any validator had certified at its last status. */
    long expectedPosition;
    /** Since its last block. */
    int failureCount;

    ReaderLink(int validatorIndex) {
        this.validatorIndex = validatorIndex;
    }

    boolean isSuspect(long nowMillis) {
        return nowMillis < suspectUntilMillis;
    }
}
