package org.nauset.consensus.recovery;

/**
 * How long after its start a pass permits a unit, given that a claim may have followed each of its replies. Behind a slow link
 * every pass would expire, so the requests then ask for an extension, by which the repliers delay any later claimant.
 */
final class PassLifetime {
    /** Below the shortest wait of a claimant. */
    static final long BASE_MILLIS = 4000;

    private static final long MAX_MILLIS = 60_000;

    private long previousDurationMillis;
    private int extensionMillis;

    /** The extension that the running pass requests, or else the next one. */
    int getExtensionMillis() {
        return extensionMillis;
    }

    /** Returns the lifetime of the pass. A single long one shows only an outage, so an extension needs two. */
    long finishPass(long durationMillis) {
        long lifetimeMillis = BASE_MILLIS + extensionMillis;
        long roundTripMillis = Math.min(previousDurationMillis, durationMillis);
        previousDurationMillis = durationMillis;
        extensionMillis =
                roundTripMillis < BASE_MILLIS ? 0 : (int) (Math.min(2 * roundTripMillis, MAX_MILLIS) - BASE_MILLIS);
        return durationMillis < BASE_MILLIS ? BASE_MILLIS : lifetimeMillis;
    }

    /** True if only an extension can have let the last pass permit a unit. */
    boolean wasLastPassSlow() {
        return previousDurationMillis >= BASE_MILLIS;
    }
}
