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
        return dealPolynomial(
                NativeSharingScheme.INSTANCE, SecretPolynomial.generatePolynomial(threshold, random), shareCount);
    }

    /** Deals the first {@code shareCount} shares of {@code polynomial}. */
    public static DealtKeys dealPolynomial(SharingScheme scheme, SecretPolynomial polynomial, int shareCount) {
        List<byte[]> secretShares = IntStream.range(0, shareCount)
                .mapToObj(polynomial::computeShare)
                .toList();
        return new DealtKeys(
                scheme.createShareKey(polynomial.getSecret()).getPublicKey(),
                secretShares,
                secretShares.stream()
                        .map(share -> scheme.createShareKey(share).getPublicKey())
                        .toList());
    }
}
