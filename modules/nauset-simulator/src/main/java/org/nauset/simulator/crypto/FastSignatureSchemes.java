package org.nauset.simulator.crypto;

import static org.nauset.simulator.crypto.PrimeField.addElements;
import static org.nauset.simulator.crypto.PrimeField.invertElement;
import static org.nauset.simulator.crypto.PrimeField.multiplyElements;
import static org.nauset.simulator.crypto.PrimeField.reduceValue;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.DealtKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SecretPolynomial;
import org.nauset.protocol.crypto.SharingScheme;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.ThresholdDealer;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.simulator.engine.SeededRandom;

/**
 * Signatures that cost one hash and have no secrecy: a public key equals its secret. Simulated liars sign only with
 * the keys that they are given.
 *
 * <p>The threshold scheme has the algebra of BLS in a small field: a signature is the secret times the message's hash,
 * and the secret is Shamir-shared. Too few shares, or one wrong share, interpolate to an invalid signature.
 */
public class FastSignatureSchemes implements SignatureSchemes {
    private record HashKey(Bytes secret) implements SigningKey, VerifyingKey {
        @Override
        public byte[] sign(byte[] message) {
            Bytes digest = Digest.computeSha256(secret, Bytes.wrap(message)).toBytes();
            return Arrays.copyOf(digest.toByteArray(), Ed25519Keys.SIGNATURE_SIZE_BYTES);
        }

        @Override
        public byte[] getPublicKey() {
            return secret.toByteArray();
        }

        @Override
        public boolean verify(byte[] message, byte[] signature) {
            return Arrays.equals(sign(message), signature);
        }
    }

    private record LinearKey(long secret) implements SigningKey, VerifyingKey {
        @Override
        public byte[] sign(byte[] message) {
            long hash = Digest.computeSha256(Bytes.EMPTY, Bytes.wrap(message)).word0();
            return encodeElement(multiplyElements(secret, reduceValue(hash)), BlsKeys.SIGNATURE_SIZE_BYTES);
        }

        @Override
        public byte[] getPublicKey() {
            return encodeElement(secret, BlsKeys.PUBLIC_KEY_SIZE_BYTES);
        }

        @Override
        public boolean verify(byte[] message, byte[] signature) {
            return Arrays.equals(sign(message), signature);
        }
    }

    /** The substitute for an Ed25519 key with a 32-byte seed. */
    public static SigningKey createSigningKey(byte[] seed) {
        return new HashKey(Bytes.wrap(seed));
    }

    /** The substitute for a BLS key, from a secret share of {@link #dealKeys}. */
    public static SigningKey createShareKey(byte[] secretShare) {
        return new LinearKey(new BigInteger(1, secretShare).longValueExact());
    }

    /** Deals shareCount shares, any threshold of which can sign. */
    public static DealtKeys dealKeys(int threshold, int shareCount, SeededRandom random) {
        SharingScheme scheme = FastSharingScheme.INSTANCE;
        List<BigInteger> coefficients = random.longs(threshold, 1, PrimeField.MODULUS)
                .mapToObj(BigInteger::valueOf)
                .toList();
        return ThresholdDealer.dealPolynomial(
                scheme, new SecretPolynomial(scheme.getGroupOrder(), coefficients), shareCount);
    }

    @Override
    public SigningKey createEd25519Key(byte[] seed) {
        return createSigningKey(seed);
    }

    @Override
    public SharingScheme getSharingScheme() {
        return FastSharingScheme.INSTANCE;
    }

    @Override
    public VerifyingKey decodeEd25519Key(byte[] publicKey) {
        return new HashKey(Bytes.wrap(publicKey));
    }

    @Override
    public boolean isAdmissibleEd25519Key(byte[] publicKey) {
        return publicKey.length == Ed25519Keys.PUBLIC_KEY_SIZE_BYTES;
    }

    @Override
    public VerifyingKey decodeBlsKey(byte[] publicKey) {
        return new LinearKey(decodeElement(publicKey));
    }

    @Override
    public VerifyingKey decodeShareKey(byte[] publicKey) {
        return decodeElement(publicKey) == 0 ? (_, _) -> false : decodeBlsKey(publicKey);
    }

    @Override
    public boolean verifySignatures(VerifyingKey key, List<byte[]> messages, List<byte[]> signatures) {
        return IntStream.range(0, messages.size())
                .allMatch(index -> key.verify(messages.get(index), signatures.get(index)));
    }

    @Override
    public boolean verifyShareSum(List<VerifyingKey> keys, byte[] message, List<byte[]> shares) {
        return IntStream.range(0, keys.size()).allMatch(index -> keys.get(index).verify(message, shares.get(index)));
    }

    @Override
    public byte[] combineShares(int[] signerIndexes, byte[][] shares) {
        // The sum is kept as one fraction, which needs one inversion instead of one per share.
        long sumNumerator = 0;
        long sumDenominator = 1;
        for (int i = 0; i < shares.length; i++) {
            long numerator = decodeElement(shares[i]);
            if (!Arrays.equals(
                    Arrays.copyOf(shares[i], BlsKeys.SIGNATURE_SIZE_BYTES),
                    encodeElement(numerator, BlsKeys.SIGNATURE_SIZE_BYTES))) {
                return new byte[BlsKeys.SIGNATURE_SIZE_BYTES];
            }
            long denominator = 1;
            for (int j = 0; j < shares.length; j++) {
                if (j != i) {
                    long difference = (long) signerIndexes[j] - signerIndexes[i];
                    numerator = multiplyElements(numerator, signerIndexes[j] + 1L);
                    denominator = multiplyElements(
                            denominator, difference < 0 ? difference + PrimeField.MODULUS : difference);
                }
            }
            sumNumerator = addElements(
                    multiplyElements(sumNumerator, denominator), multiplyElements(numerator, sumDenominator));
            sumDenominator = multiplyElements(sumDenominator, denominator);
        }
        return encodeElement(
                multiplyElements(sumNumerator, invertElement(sumDenominator)), BlsKeys.SIGNATURE_SIZE_BYTES);
    }

    @Override
    public byte[] computeShareHint(byte[] share) {
        return new byte[BlsKeys.SIGNATURE_SIZE_BYTES];
    }

    private static byte[] encodeElement(long element, int sizeBytes) {
        return ByteBuffer.allocate(sizeBytes).putLong(element).array();
    }

    private static long decodeElement(byte[] encoded) {
        return reduceValue(ByteBuffer.wrap(encoded).getLong());
    }
}
