package org.nauset.protocol.crypto;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Shamir sharing of a BLS key by a trusted dealer, which learns every share. */
public final class ThresholdDealer {
    private ThresholdDealer() {}

    /**
     * Deals {@code shareCount} shares, any {@code threshold} of which can sign. Outside tests, {@code random} must be a
     * {@link java.security.SecureRandom}.
     */
    public static DealtKeys dealKeys(int threshold, int shareCount, Random random) {
        if (threshold < 1 || threshold > shareCount) {
            throw new IllegalArgumentException(
                    "threshold=%s; expected 1 to shareCount=%s".formatted(threshold, shareCount));
        }
        SecretPolynomial polynomial = SecretPolynomial.generatePolynomial(threshold, random);
        List<byte[]> secretShares = IntStream.range(0, shareCount)
                .mapToObj(polynomial::computeShare)
                .toList();
        return new DealtKeys(
                derivePublicKey(polynomial.getSecret()),
                secretShares,
                secretShares.stream().map(ThresholdDealer::derivePublicKey).toList());
    }

    private static byte[] derivePublicKey(byte[] scalar) {
        return BlsKeys.createSigningKey(scalar).getPublicKey();
    }
}
