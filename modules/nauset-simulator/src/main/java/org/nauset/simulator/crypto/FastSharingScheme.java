package org.nauset.simulator.crypto;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nauset.protocol.crypto.Commitment;
import org.nauset.protocol.crypto.SecretPolynomial;
import org.nauset.protocol.crypto.SharingScheme;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** Secret sharing for {@link FastSignatureSchemes}: a commitment is its polynomial, and a ciphertext is tagged plaintext. */
enum FastSharingScheme implements SharingScheme {
    INSTANCE;

    private static final BigInteger ORDER = BigInteger.valueOf(PrimeField.MODULUS);

    private record OpenCommitment(SecretPolynomial polynomial) implements Commitment {
        OpenCommitment(Stream<BigInteger> coefficients) {
            this(new SecretPolynomial(ORDER, coefficients.toList()));
        }

        @Override
        public byte[] encodeCommitment() {
            ByteWriter writer = new ByteWriter();
            polynomial.getCoefficients().forEach(coefficient -> writer.writeLong(coefficient.longValue()));
            return writer.toBytes().toByteArray();
        }

        @Override
        public boolean isInSubgroup() {
            return true;
        }

        @Override
        public byte[] getPublicKey() {
            return computeSharePublicKey(SecretPolynomial.SECRET_INDEX);
        }

        @Override
        public byte[] computeSharePublicKey(int shareIndex) {
            return FastSignatureSchemes.createShareKey(polynomial.computeShare(shareIndex))
                    .getPublicKey();
        }

        @Override
        public Commitment multiplyCommitment(BigInteger factor) {
            return new OpenCommitment(polynomial.getCoefficients().stream().map(factor::multiply));
        }
    }

    @Override
    public BigInteger getGroupOrder() {
        return ORDER;
    }

    @Override
    public SigningKey createShareKey(byte[] share) {
        BigInteger value = new BigInteger(1, share);
        if (value.signum() == 0 || value.compareTo(ORDER) >= 0) {
            throw new IllegalArgumentException("the share is zero or not below the group order");
        }
        return FastSignatureSchemes.createShareKey(share);
    }

    @Override
    public Commitment computeCommitment(SecretPolynomial polynomial) {
        return new OpenCommitment(polynomial);
    }

    @Override
    public Commitment decodeCommitment(byte[] encoded, int threshold) {
        if (encoded.length != threshold * Long.BYTES) {
            throw new IllegalArgumentException("commitmentBytes=" + encoded.length + " for threshold=" + threshold);
        }
        return new OpenCommitment(IntStream.range(0, threshold)
                .mapToObj(index -> new BigInteger(1, encoded, index * Long.BYTES, Long.BYTES)));
    }

    @Override
    public Commitment addCommitments(List<Commitment> commitments) {
        List<List<BigInteger>> terms = commitments.stream()
                .map(commitment -> ((OpenCommitment) commitment).polynomial.getCoefficients())
                .toList();
        return new OpenCommitment(IntStream.range(0, terms.getFirst().size())
                .mapToObj(
                        index -> terms.stream().map(term -> term.get(index)).reduce(BigInteger.ZERO, BigInteger::add)));
    }

    @Override
    public byte[] deriveEncryptionKey(byte[] seed) {
        return seed;
    }

    @Override
    public Optional<byte[]> encryptMessage(byte[] publicKey, byte[] context, byte[] plaintext) {
        return Optional.of(new ByteWriter()
                .writeDigest(Digest.computeSha256(Bytes.wrap(publicKey), Bytes.wrap(context)))
                .writeFixedBytes(Bytes.wrap(plaintext))
                .toBytes()
                .toByteArray());
    }

    @Override
    public Optional<byte[]> decryptMessage(byte[] seed, byte[] context, byte[] message) {
        byte[] plaintext = Arrays.copyOfRange(message, Math.min(Digest.SIZE_BYTES, message.length), message.length);
        return encryptMessage(seed, context, plaintext)
                .filter(expected -> Arrays.equals(expected, message))
                .map(_ -> plaintext);
    }
}
