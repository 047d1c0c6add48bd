package org.nauset.validator.peer;

/**
 * Two processes with one key replace each other's connections at the peers. So the one that should not sign
 * dials later. It still accepts connections.
 */
public enum YieldPolicy {
    NEVER,
    /** For a process that may have to sign once the other has stopped. */
    GRADUALLY,
    /** For a process that cannot sign. Its first delay outlasts the other's recovery. */
    AT_ONCE;

    private static final long MIN_DELAY_MILLIS = 2000;
    /** Also the longest wait of a yielding process that its peers cannot dial, after the other one has stopped. */
    private static final long MAX_DELAY_MILLIS = 32_000;

    long computeDelayMillis(long previousDelayMillis, boolean wasConnectionStable) {
        return switch (this) {
            case NEVER -> 0;
            case GRADUALLY ->
                wasConnectionStable ? 0 : Math.clamp(4 * previousDelayMillis, MIN_DELAY_MILLIS, MAX_DELAY_MILLIS);
            case AT_ONCE -> MAX_DELAY_MILLIS;
        };
    }
}
