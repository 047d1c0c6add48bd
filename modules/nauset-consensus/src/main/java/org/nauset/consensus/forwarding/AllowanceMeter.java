package org.nauset.consensus.forwarding;

/** A token bucket that checks one sender against the allowances that it was granted. */
final class AllowanceMeter {
    /** The batches of this time may arrive at once. One that is delayed for longer has timed out at its sender. */
    private static final double MAX_BURST_MILLIS = 2000;

    /** Senders act on allowances of about this age, so a burst of own envelopes does not revoke them at once. */
    private static final double GRANT_DECAY_MILLIS = 1000;

    /** A sender may exceed its allowance by one envelope, and may not know of a restart of this validator. */
    private final int toleranceBytes;

    private double bytesPerSecond;
    private double availableBytes;
    private long grantMillis;
    private long updateMillis;

    AllowanceMeter(int toleranceBytes, long nowMillis) {
        this.toleranceBytes = toleranceBytes;
        grantMillis = nowMillis;
        updateMillis = nowMillis;
    }

    /** The rate at which senders may still act, elapsedMillis after grantedBytesPerSecond was granted. */
    static double decayGrant(double grantedBytesPerSecond, long elapsedMillis) {
        return grantedBytesPerSecond * StrictMath.exp(-elapsedMillis / GRANT_DECAY_MILLIS);
    }

    void recordGrant(long grantedBytesPerSecond, long nowMillis) {
        addTokens(nowMillis);
        bytesPerSecond = Math.max((double) grantedBytesPerSecond, decayGrant(bytesPerSecond, nowMillis - grantMillis));
        grantMillis = nowMillis;
    }

    /** A refused batch is charged too, so a sender gets nothing for as long as it exceeds its allowance. */
    boolean tryChargeBatch(long sizeBytes, long nowMillis) {
        addTokens(nowMillis);
        availableBytes = Math.max(-2.0 * toleranceBytes, availableBytes - (double) sizeBytes);
        return availableBytes >= -toleranceBytes;
    }

    private void addTokens(long nowMillis) {
        availableBytes = Math.min(
                availableBytes + bytesPerSecond / 1000 * (double) (nowMillis - updateMillis),
                bytesPerSecond / 1000 * MAX_BURST_MILLIS);
        updateMillis = nowMillis;
    }
}
