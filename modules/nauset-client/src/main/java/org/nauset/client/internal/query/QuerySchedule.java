package org.nauset.client.internal.query;

/**
 * When a {@link QuorumQuery} sends its requests.
 *
 * @param hedgeDelayMillis the time without an answer after which twice as many validators are asked; 0 asks all at once
 * @param requestTimeoutMillis the time without progress after which a request is aborted
 * @param pollIntervalMillis the time from a validator's reply to its next request
 * @param maxFailureCount after this many failures in a row, the query no longer expects a reply from the validator
 */
public record QuerySchedule(
        long hedgeDelayMillis, long requestTimeoutMillis, long pollIntervalMillis, int maxFailureCount) {
    /** A duration that never elapses, and that can be added to a time without overflow. */
    public static final long NEVER = Long.MAX_VALUE / 4;

    /** Asks one validator, and further ones as those fail or are late. */
    public static QuerySchedule createHedged(long hedgeDelayMillis, long requestTimeoutMillis) {
        return new QuerySchedule(hedgeDelayMillis, requestTimeoutMillis, NEVER, 1);
    }

    /** Asks all validators, with requests that end by themselves. */
    public static QuerySchedule createBroadcast(long pollIntervalMillis, int maxFailureCount) {
        return new QuerySchedule(0, NEVER, pollIntervalMillis, maxFailureCount);
    }
}
