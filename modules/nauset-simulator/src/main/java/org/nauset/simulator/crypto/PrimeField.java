package org.nauset.simulator.crypto;

/** Arithmetic modulo the Mersenne prime 2^61 - 1. Arguments and results are in [0, MODULUS). */
final class PrimeField {
    static final long MODULUS = (1L << 61) - 1;

    private PrimeField() {}

    static long reduceValue(long value) {
        return Math.floorMod(value, MODULUS);
    }

    static long addElements(long left, long right) {
        long sum = left + right;
        return sum >= MODULUS ? sum - MODULUS : sum;
    }

    static long multiplyElements(long left, long right) {
        long low = left * right;
        return addElements(low & MODULUS, (Math.multiplyHigh(left, right) << 3) | (low >>> 61));
    }

    /** Raises element to MODULUS - 2, by Fermat's little theorem. */
    static long invertElement(long element) {
        long result = 1;
        long square = element;
        for (long exponent = MODULUS - 2; exponent > 0; exponent >>= 1) {
            if ((exponent & 1) == 1) {
                result = multiplyElements(result, square);
            }
            square = multiplyElements(square, square);
        }
        return result;
    }
}
