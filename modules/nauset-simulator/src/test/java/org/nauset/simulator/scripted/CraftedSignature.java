package org.nauset.simulator.scripted;

import com.google.common.hash.Hashing;
import java.math.BigInteger;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.envelope.Envelope;

/** Ed25519 signatures that the owner of one key can make, and on which libraries disagree. */
enum CraftedSignature implements SigningKey {
    CANONICAL,
    /** The group order is added to the scalar. */
    NON_CANONICAL_S,
    /** The nonce is zero. */
    IDENTITY_R,
    /** The nonce is zero, and the y coordinate of R is not reduced. */
    NON_CANONICAL_R;

    private static final byte[] SEED = new byte[Ed25519Keys.SEED_SIZE_BYTES];
    private static final BigInteger GROUP_ORDER =
            BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    private static final BigInteger FIELD_PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));

    @Override
    public byte[] sign(byte[] message) {
        byte[] canonical = Ed25519Keys.createSigningKey(SEED).sign(message);
        return switch (this) {
            case CANONICAL -> canonical;
            case NON_CANONICAL_S ->
                encodeSignature(
                        decodeInteger(canonical, 0, 32),
                        decodeInteger(canonical, 32, 64).add(GROUP_ORDER));
            case IDENTITY_R -> signWithZeroNonce(BigInteger.ONE, message);
            case NON_CANONICAL_R -> signWithZeroNonce(FIELD_PRIME.add(BigInteger.ONE), message);
        };
    }

    @Override
    public byte[] getPublicKey() {
        return Ed25519Keys.derivePublicKey(SEED);
    }

    private byte[] signWithZeroNonce(BigInteger encodedPoint, byte[] message) {
        BigInteger secretScalar = decodeInteger(Hashing.sha512().hashBytes(SEED).asBytes(), 0, 32)
                .andNot(BigInteger.valueOf(7))
                .clearBit(255)
                .setBit(254);
        byte[] challenge = Hashing.sha512()
                .newHasher()
                .putBytes(encodeSignature(encodedPoint, BigInteger.ZERO), 0, 32)
                .putBytes(getPublicKey())
                .putBytes(message)
                .hash()
                .asBytes();
        return encodeSignature(
                encodedPoint,
                decodeInteger(challenge, 0, 64).multiply(secretScalar).mod(GROUP_ORDER));
    }

    private static BigInteger decodeInteger(byte[] littleEndian, int fromIndex, int toIndex) {
        BigInteger value = BigInteger.ZERO;
        for (int index = toIndex - 1; index >= fromIndex; index--) {
            value = value.shiftLeft(Byte.SIZE).or(BigInteger.valueOf(littleEndian[index] & 0xFF));
        }
        return value;
    }

    private static byte[] encodeSignature(BigInteger encodedPoint, BigInteger scalar) {
        BigInteger value = scalar.shiftLeft(256).or(encodedPoint);
        byte[] signature = new byte[Envelope.SIGNATURE_BYTES];
        for (int index = 0; index < signature.length; index++) {
            signature[index] = value.shiftRight(Byte.SIZE * index).byteValue();
        }
        return signature;
    }
}
