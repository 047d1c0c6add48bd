package org.nauset.consensus.forwarding;

/** An exponentially weighted rate per second. */
final class RateMeter {
    /** Several rounds, so that one large unit is no lasting load. */
    private static final double TIME_CONSTANT_MILLIS = 500;

    private double rate;
    private long updateMillis;

    RateMeter(long nowMillis) {
        updateMillis = nowMillis;
    }

    /** Records amount as spread evenly since the previous call, which may have the same nowMillis. */
    void recordAmount(double amount, long nowMillis) {
        double intervalCount = (nowMillis - updateMillis) / TIME_CONSTANT_MILLIS;
        double addedWeight = -StrictMath.expm1(-intervalCount);
        double factor = intervalCount > 0 ? addedWeight / intervalCount : 1;
        rate = rate * (1 - addedWeight) + factor * amount * 1000 / TIME_CONSTANT_MILLIS;
        updateMillis = nowMillis;
    }

    /** As of the last call of {@link #recordAmount}. */
    double getRate() {
        return rate;
    }
}
