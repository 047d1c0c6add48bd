package org.nauset.validator.submission;

/** An exponential moving average of an amount per millisecond. Not thread-safe. */
final class DecayingRate {
    private final double timeConstantMillis;
    private double amountPerMilli;

    DecayingRate(double timeConstantMillis) {
        this.timeConstantMillis = timeConstantMillis;
    }

    double getAmountPerMilli() {
        return amountPerMilli;
    }

    /** Records an amount that is spread evenly over the elapsedMillis since the previous call. */
    void recordAmount(double amount, double elapsedMillis) {
        if (elapsedMillis == 0) {
            amountPerMilli += amount / timeConstantMillis;
        } else {
            double weight = 1 - StrictMath.exp(-elapsedMillis / timeConstantMillis);
            amountPerMilli += weight * (amount / elapsedMillis - amountPerMilli);
        }
    }
}
