package org.nauset.protocol.crypto;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.bouncycastle.util.BigIntegers;

/** A Shamir polynomial over the scalars of BLS12-381. Share {@code i} is its value at {@code x = i + 1}. */
public final class SecretPolynomial {
    /** Twice the size of the group order, so that the bias of the reduction is negligible. */
    private static final int COEFFICIENT_BIT_COUNT = 512;

    /** From the highest degree to the constant term. */
    private final List<BigInteger> coefficients;

    /** @param coefficients from the highest degree to the constant term */
    public SecretPolynomial(List<BigInteger> coefficients) {
        this.coefficients = coefficients.stream()
                .map(coefficient -> coefficient.mod(BlsKeys.GROUP_ORDER))
                .toList();
    }

    /** Outside tests, {@code random} must be a {@link java.security.SecureRandom}. */
    public static SecretPolynomial generatePolynomial(int threshold, Random random) {
        return new SecretPolynomial(Stream.generate(() -> new BigInteger(COEFFICIENT_BIT_COUNT, random))
                .limit(threshold)
                .toList());
    }

    public byte[] getSecret() {
        return encodeScalar(coefficients.get(coefficients.size() - 1));
    }

    public byte[] computeShare(int shareIndex) {
        BigInteger x = BigInteger.valueOf(shareIndex + 1L);
        BigInteger value = BigInteger.ZERO;
        for (BigInteger coefficient : coefficients) {
            value = value.multiply(x).add(coefficient).mod(BlsKeys.GROUP_ORDER);
        }
        return encodeScalar(value);
    }

    public PolynomialCommitment computeCommitment() {
        return PolynomialCommitment.commitCoefficients(coefficients);
    }

    /** Returns the share of the sum of several polynomials, from one share of each at the same index. */
    public static byte[] addShares(List<byte[]> shares) {
        return encodeScalar(shares.stream()
                .map(share -> new BigInteger(1, share))
                .reduce(BigInteger.ZERO, BigInteger::add)
                .mod(BlsKeys.GROUP_ORDER));
    }

    /** Computes the share at {@code shareIndex} from at least threshold shares of one polynomial, by their index. */
    public static byte[] interpolateShare(Map<Integer, byte[]> shares, int shareIndex) {
        BigInteger order = BlsKeys.GROUP_ORDER;
        BigInteger value = BigInteger.ZERO;
        for (Map.Entry<Integer, byte[]> share : shares.entrySet()) {
            long knownIndex = share.getKey();
            BigInteger numerator = new BigInteger(1, share.getValue());
            BigInteger denominator = BigInteger.ONE;
            for (long otherIndex : shares.keySet()) {
                if (otherIndex != knownIndex) {
                    numerator = numerator.multiply(BigInteger.valueOf(shareIndex - otherIndex));
                    denominator = denominator.multiply(BigInteger.valueOf(knownIndex - otherIndex));
                }
            }
            value = value.add(numerator.multiply(denominator.modInverse(order))).mod(order);
        }
        return encodeScalar(value);
    }

    private static byte[] encodeScalar(BigInteger value) {
        return BigIntegers.asUnsignedByteArray(BlsKeys.SCALAR_SIZE_BYTES, value);
    }
}
