package org.nauset.protocol.crypto;

import java.math.BigInteger;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import supranational.blst.P1;
import supranational.blst.P1_Affine;
import supranational.blst.P2;
import supranational.blst.P2_Affine;
import supranational.blst.Pairing;
import supranational.blst.SecretKey;

/** BLS12-381 signatures through blst: signatures in G1, public keys in G2, both compressed. */
public final class BlsKeys {
    public static final int SCALAR_SIZE_BYTES = 32;
    public static final int SIGNATURE_SIZE_BYTES = 48;
    public static final int PUBLIC_KEY_SIZE_BYTES = 96;

    /** The order of G1 and G2. */
    public static final BigInteger GROUP_ORDER =
            new BigInteger("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16);

    /** The basic scheme of the IETF BLS draft, with minimal signature size. */
    private static final String CIPHERSUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

    private static final int COMPRESSED_FLAG = 0x80;
    private static final int INFINITY_FLAG = 0x40;

    private static final SecureRandom WEIGHT_RANDOM = new SecureRandom();

    private BlsKeys() {}

    /** Returns the signing key of a big-endian scalar between 1 and the group order, exclusive of the order. */
    public static SigningKey createSigningKey(byte[] scalar) {
        KeySizes.checkSize("BLS secret key", scalar, SCALAR_SIZE_BYTES);
        BigInteger value = new BigInteger(1, scalar);
        if (value.signum() == 0 || value.compareTo(GROUP_ORDER) >= 0) {
            throw new IllegalArgumentException("BLS secret key is zero or not below the group order");
        }
        SecretKey secretKey = new SecretKey();
        secretKey.from_bendian(scalar);
        return new NativeSigningKey(secretKey);
    }

    /**
     * Decodes a compressed public key.
     *
     * @throws IllegalArgumentException if it is malformed, the point at infinity or outside G2
     */
    public static VerifyingKey decodeVerifyingKey(byte[] publicKey) {
        KeySizes.checkSize("BLS public key", publicKey, PUBLIC_KEY_SIZE_BYTES);
        if (!isCompressedFinitePoint(publicKey)) {
            throw new IllegalArgumentException("BLS public key is not a compressed finite point");
        }
        P2_Affine point;
        try {
            point = new P2_Affine(publicKey);
        } catch (RuntimeException e) {
            throw new IllegalArgumentException("BLS public key is not a point of the curve", e);
        }
        if (!point.in_group()) {
            throw new IllegalArgumentException("BLS public key is outside the subgroup G2");
        }
        return new NativeVerifyingKey(point);
    }

    /** Verifies the sum of signatures of one message under the sum of keys. False unless {@link #decodeVerifyingKey} returned each key. */
    public static boolean verifySum(List<VerifyingKey> keys, byte[] message, List<byte[]> signatures) {
        P1 signatureSum = new P1();
        try {
            signatures.forEach(signature -> signatureSum.add(new P1_Affine(signature)));
        } catch (RuntimeException e) {
            return false;
        }
        P2 keySum = new P2();
        for (VerifyingKey key : keys) {
            if (!(key instanceof NativeVerifyingKey nativeKey)) {
                return false;
            }
            keySum.add(nativeKey.publicKey());
        }
        return new NativeVerifyingKey(keySum.to_affine()).verify(message, signatureSum.compress());
    }

    /**
     * Verifies each signature for the message at its index, under a key of {@link #decodeVerifyingKey}. Random weights keep
     * errors from cancelling, so an invalid batch passes with a probability of 2^-62.
     */
    public static boolean verifyBatch(VerifyingKey key, List<byte[]> messages, List<byte[]> signatures) {
        P1 hashSum = new P1();
        P1 signatureSum = new P1();
        for (int index = 0; index < messages.size(); index++) {
            P1_Affine point = decodeSignature(signatures.get(index));
            if (point == null) {
                return false;
            }
            BigInteger weight = BigInteger.valueOf(WEIGHT_RANDOM.nextLong(1, Long.MAX_VALUE));
            hashSum.add(new P1().hash_to(messages.get(index), CIPHERSUITE).mult(weight));
            signatureSum.add(new P1(point).mult(weight));
        }
        return ((NativeVerifyingKey) key).checkPairing(hashSum.to_affine(), signatureSum.to_affine());
    }

    /** Loads the native library into this class loader. */
    public static void loadLibrary() {
        P1.generator();
    }

    /** Returns whether {@code publicKey} is the compressed public key of the scalar zero. */
    static boolean isKeyAtInfinity(byte[] publicKey) {
        return Arrays.equals(publicKey, new P2().compress());
    }

    /** Checks only the flags of the encoding. */
    public static boolean isCompressedFinitePoint(byte[] encodedPoint) {
        return (encodedPoint[0] & (COMPRESSED_FLAG | INFINITY_FLAG)) == COMPRESSED_FLAG;
    }

    /** Returns null unless signature encodes a finite point of G1. */
    private static @Nullable P1_Affine decodeSignature(byte[] signature) {
        if (signature.length != SIGNATURE_SIZE_BYTES || !isCompressedFinitePoint(signature)) {
            return null;
        }
        P1_Affine point;
        try {
            point = new P1_Affine(signature);
        } catch (RuntimeException e) {
            return null;
        }
        // The pairing ignores a torsion component. With this check, each message has exactly one valid signature.
        return point.in_group() ? point : null;
    }

    private record NativeSigningKey(SecretKey secretKey) implements SigningKey {
        @Override
        public byte[] sign(byte[] message) {
            return new P1().hash_to(message, CIPHERSUITE).sign_with(secretKey).compress();
        }

        @Override
        public byte[] getPublicKey() {
            return new P2(secretKey).compress();
        }
    }

    private record NativeVerifyingKey(P2_Affine publicKey) implements VerifyingKey {
        private static final P2_Affine NEGATED_GENERATOR = P2.generator().neg().to_affine();

        @Override
        public boolean verify(byte[] message, byte[] signature) {
            P1_Affine point = decodeSignature(signature);
            return point != null
                    && checkPairing(new P1().hash_to(message, CIPHERSUITE).to_affine(), point);
        }

        boolean checkPairing(P1_Affine messageHash, P1_Affine point) {
            // e(H(message), publicKey) * e(signature, -generator) = 1. Unlike core_verify, this runs one Miller loop
            // for both pairs and does not repeat the subgroup check of the key.
            Pairing pairing = new Pairing(true, CIPHERSUITE);
            pairing.raw_aggregate(publicKey, messageHash);
            pairing.raw_aggregate(NEGATED_GENERATOR, point);
            return pairing.as_fp12().final_exp().is_one();
        }
    }
}
