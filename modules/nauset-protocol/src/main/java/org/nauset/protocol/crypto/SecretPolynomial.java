package org.nauset.protocol.crypto;

import com.google.common.hash.Hashing;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bouncycastle.util.BigIntegers;

/** A Shamir polynomial modulo a group order. Share {@code i} is its value at {@code x = i + 1}. */
public final class SecretPolynomial {
    /** The share index of the secret itself. */
    public static final int SECRET_INDEX = -1;

    /** Twice the size of the group order, so that the bias of the reduction is negligible. */
    private static final int COEFFICIENT_BIT_COUNT = 512;

    private final BigInteger order;
    private final List<BigInteger> coefficients;

    /** @param coefficients from the highest degree to the constant term */
    public SecretPolynomial(BigInteger order, List<BigInteger> coefficients) {
        this.order = order;
        this.coefficients =
                coefficients.stream().map(coefficient -> coefficient.mod(order)).toList();
    }

    /** For BLS12-381. Outside tests, {@code random} must be a {@link java.security.SecureRandom}. */
    public static SecretPolynomial generatePolynomial(int threshold, Random random) {
        return new SecretPolynomial(
                BlsKeys.GROUP_ORDER,
                Stream.generate(() -> new BigInteger(COEFFICIENT_BIT_COUNT, random))
                        .limit(threshold)
                        .toList());
    }

    /** Expands a secret random {@code seed}, which must serve no other purpose. */
    public static SecretPolynomial derivePolynomial(BigInteger order, int threshold, byte[] seed) {
        return new SecretPolynomial(
                order,
                IntStream.range(0, threshold)
                        .mapToObj(index -> new BigInteger(
                                1, Hashing.hmacSha512(seed).hashInt(index).asBytes()))
                        .toList());
    }

    /** Returns a copy with another constant term. */
    public SecretPolynomial withSecret(byte[] secret) {
        List<BigInteger> replaced = new ArrayList<>(coefficients);
        replaced.set(replaced.size() - 1, new BigInteger(1, secret));
        return new SecretPolynomial(order, replaced);
    }

    /** From the highest degree to the constant term. */
    public List<BigInteger> getCoefficients() {
        return coefficients;
    }

    public byte[] getSecret() {
        return computeShare(SECRET_INDEX);
    }

    public byte[] computeShare(int shareIndex) {
        BigInteger x = BigInteger.valueOf(shareIndex + 1L);
        BigInteger value = BigInteger.ZERO;
        for (BigInteger coefficient : coefficients) {
            value = value.multiply(x).add(coefficient).mod(order);
        }
        return encodeScalar(value);
    }

    /** Returns the share of the sum of several polynomials, from one share of each at the same index. */
    public static byte[] addShares(BigInteger order, List<byte[]> shares) {
        return encodeScalar(shares.stream()
                .map(share -> new BigInteger(1, share))
                .reduce(BigInteger.ZERO, BigInteger::add)
                .mod(order));
    }

    /** Computes the share at {@code shareIndex} from at least threshold shares of one polynomial, by their index. */
    public static byte[] interpolateShare(BigInteger order, Map<Integer, byte[]> shares, int shareIndex) {
        BigInteger value = BigInteger.ZERO;
        for (Map.Entry<Integer, byte[]> share : shares.entrySet()) {
            BigInteger weight = computeLagrangeWeight(order, shares.keySet(), share.getKey(), shareIndex);
            value = value.add(weight.multiply(new BigInteger(1, share.getValue())))
                    .mod(order);
        }
        return encodeScalar(value);
    }

    /** The factor of the share at {@code knownIndex} in the interpolation of {@code shareIndex} from {@code knownIndexes}. */
    public static BigInteger computeLagrangeWeight(
            BigInteger order, Set<Integer> knownIndexes, int knownIndex, int shareIndex) {
        BigInteger numerator = BigInteger.ONE;
        BigInteger denominator = BigInteger.ONE;
        for (long otherIndex : knownIndexes) {
            if (otherIndex != knownIndex) {
                numerator = numerator.multiply(BigInteger.valueOf(shareIndex - otherIndex));
                denominator = denominator.multiply(BigInteger.valueOf(knownIndex - otherIndex));
            }
        }
        return numerator.multiply(denominator.modInverse(order)).mod(order);
    }

    private static byte[] encodeScalar(BigInteger value) {
        return BigIntegers.asUnsignedByteArray(BlsKeys.SCALAR_SIZE_BYTES, value);
    }
}
