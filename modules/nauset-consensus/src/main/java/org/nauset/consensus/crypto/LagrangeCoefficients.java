package org.nauset.consensus.crypto;

import static org.nauset.protocol.crypto.BlsKeys.GROUP_ORDER;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * Lagrange coefficients in the form {@code weights[i] * commonFactor} modulo the group order.
 *
 * <p>Coefficient i is {@code P / d[i]}, where P is the product of all x and {@code d[i] = x[i] * product(x[j] - x[i])}.
 * With L the least common multiple of all d, the weight is the signed integer {@code L / d[i]} and the common factor is
 * {@code P / L}. The x are small, so the d share most of their factors and the weights are much shorter than field
 * elements. The cost of a multi-scalar multiplication is proportional to that length (journal/cryptography.md).
 */
record LagrangeCoefficients(List<BigInteger> weights, BigInteger commonFactor) {
    /** Returns the coefficients that interpolate at 0 from the points {@code x = signerIndex + 1}. */
    static LagrangeCoefficients computeAtZero(int[] signerIndexes) {
        List<BigInteger> denominators = new ArrayList<>(signerIndexes.length);
        BigInteger numerator = BigInteger.ONE;
        BigInteger commonMultiple = BigInteger.ONE;
        for (int i = 0; i < signerIndexes.length; i++) {
            BigInteger denominator = computeDenominator(signerIndexes, i);
            if (denominator.signum() == 0) {
                throw new IllegalArgumentException("signerIndex=%s is repeated".formatted(signerIndexes[i]));
            }
            denominators.add(denominator);
            numerator = numerator.multiply(BigInteger.valueOf(signerIndexes[i] + 1L));
            BigInteger magnitude = denominator.abs();
            commonMultiple = commonMultiple.multiply(magnitude.divide(magnitude.gcd(commonMultiple.mod(magnitude))));
        }
        List<BigInteger> weights = new ArrayList<>(signerIndexes.length);
        for (BigInteger denominator : denominators) {
            weights.add(commonMultiple.divide(denominator).remainder(GROUP_ORDER));
        }
        return new LagrangeCoefficients(
                weights,
                numerator.multiply(commonMultiple.modInverse(GROUP_ORDER)).mod(GROUP_ORDER));
    }

    private static BigInteger computeDenominator(int[] signerIndexes, int i) {
        BigInteger denominator = BigInteger.ONE;
        // Factors accumulate in a long until the next one could overflow it.
        long partialProduct = signerIndexes[i] + 1L;
        for (int j = 0; j < signerIndexes.length; j++) {
            if (j == i) {
                continue;
            }
            long difference = (long) signerIndexes[j] - signerIndexes[i];
            if (Long.numberOfLeadingZeros(Math.abs(partialProduct)) + Long.numberOfLeadingZeros(Math.abs(difference))
                    <= Long.SIZE) {
                denominator = denominator.multiply(BigInteger.valueOf(partialProduct));
                partialProduct = 1;
            }
            partialProduct *= difference;
        }
        return denominator.multiply(BigInteger.valueOf(partialProduct));
    }
}
