package org.nauset.protocol.crypto;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import supranational.blst.P2;
import supranational.blst.P2_Affine;

/** Feldman's commitment to a {@link SecretPolynomial}: each coefficient times the generator of G2. Immutable. */
final class PolynomialCommitment implements Commitment {
    /** Uncompressed, because decompression costs a square root per point. */
    private static final int POINT_SIZE_BYTES = 2 * BlsKeys.PUBLIC_KEY_SIZE_BYTES;

    /** From the highest degree to the constant term. */
    private final List<P2_Affine> points;

    private PolynomialCommitment(List<P2_Affine> points) {
        this.points = points;
    }

    static PolynomialCommitment commitCoefficients(List<BigInteger> coefficients) {

        return new PolynomialCommitment(coefficients.stream()
                .map(coefficient -> P2.generator().mult(coefficient).to_affine())
                .toList());
    }

    /**
     * Decodes points of the curve. It does not check the subgroup; see {@link #isInSubgroup}.
     *
     * @throws IllegalArgumentException unless {@code encoded} holds exactly {@code threshold} points
     */
    static PolynomialCommitment decodeCommitment(byte[] encoded, int threshold) {
        KeySizes.checkSize("the commitment", encoded, threshold * POINT_SIZE_BYTES);

        try {
            return new PolynomialCommitment(IntStream.range(0, threshold)
                    .mapToObj(index -> new P2_Affine(
                            Arrays.copyOfRange(encoded, index * POINT_SIZE_BYTES, (index + 1) * POINT_SIZE_BYTES)))
                    .toList());
        } catch (RuntimeException e) {
            throw new IllegalArgumentException("the commitment has a value that is not a point of the curve", e);
        }
    }

    static PolynomialCommitment addCommitments(List<PolynomialCommitment> commitments) {
        return new PolynomialCommitment(IntStream.range(
                        0, commitments.get(0).points.size())
                .mapToObj(index -> {
                    P2 sum = new P2();
                    commitments.forEach(commitment -> sum.add(commitment.points.get(index)));
                    return sum.to_affine();
                })
                .toList());
    }

    @Override
    public byte[] encodeCommitment() {
        ByteBuffer encoded = ByteBuffer.allocate(points.size() * POINT_SIZE_BYTES);
        points.forEach(point -> encoded.put(point.serialize()));
        return encoded.array();
    }

    @Override
    public boolean isInSubgroup() {
        return points.stream().allMatch(P2_Affine::in_group);
    }

    @Override
    public byte[] getPublicKey() {
        return points.get(points.size() - 1).compress();
    }

    @Override
    public byte[] computeSharePublicKey(int shareIndex) {
        BigInteger x = BigInteger.valueOf(shareIndex + 1L);
        P2 value = new P2();
        points.forEach(point -> value.mult(x).add(point));
        return value.compress();
    }

    @Override
    public Commitment multiplyCommitment(BigInteger factor) {
        return new PolynomialCommitment(points.stream()
                .map(point -> new P2(point).mult(factor).to_affine())
                .toList());
    }
}
