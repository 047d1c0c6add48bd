package org.nauset.protocol.crypto;

import java.math.BigInteger;
import java.util.Optional;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.Pack;

/** Public-key encryption: HPKE (RFC 9180) in base mode, with X25519, HKDF-SHA256 and AES-128-GCM. */
public final class HpkeKeys {
    public static final int SEED_SIZE_BYTES = 32;
    public static final int PUBLIC_KEY_SIZE_BYTES = 32;

    private static final byte[] NO_ASSOCIATED_DATA = new byte[0];
    private static final BigInteger FIELD_PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));

    private HpkeKeys() {}

    /** Returns the seed of one of many independent key pairs. It reveals nothing about the others. */
    public static byte[] deriveSeed(byte[] rootSeed, int keyIndex) {
        HKDFBytesGenerator generator = new HKDFBytesGenerator(new SHA256Digest());
        generator.init(new HKDFParameters(rootSeed, null, Pack.intToBigEndian(keyIndex)));
        byte[] seed = new byte[SEED_SIZE_BYTES];
        generator.generateBytes(seed, 0, seed.length);
        return seed;
    }

    public static byte[] derivePublicKey(byte[] seed) {
        HPKE scheme = createScheme();
        return scheme.serializePublicKey(scheme.deriveKeyPair(seed).getPublic());
    }

    /** True if publicKey is the canonical encoding of a point that does not have small order. */
    public static boolean isAdmissibleKey(byte[] publicKey) {
        // X25519 multiplies by a multiple of the cofactor, so with any private key, exactly the points of small order
        // give zero.
        return new BigInteger(1, Arrays.reverse(publicKey)).compareTo(FIELD_PRIME) < 0
                && X25519.calculateAgreement(
                        new byte[X25519.SCALAR_SIZE], 0, publicKey, 0, new byte[X25519.POINT_SIZE], 0);
    }

    /** Returns the encapsulated key followed by the ciphertext; empty if {@code publicKey} has small order. */
    public static Optional<byte[]> encryptMessage(byte[] publicKey, byte[] context, byte[] plaintext) {
        HPKE scheme = createScheme();
        try {
            byte[][] output = scheme.seal(
                    scheme.deserializePublicKey(publicKey), context, NO_ASSOCIATED_DATA, plaintext, null, null, null);
            return Optional.of(Arrays.concatenate(output[1], output[0]));
        } catch (InvalidCipherTextException | IllegalStateException e) {
            return Optional.empty();
        }
    }

    /** Returns empty unless {@code message} was encrypted to the key of {@code seed} with this {@code context}. */
    public static Optional<byte[]> decryptMessage(byte[] seed, byte[] context, byte[] message) {
        if (message.length < PUBLIC_KEY_SIZE_BYTES) {
            return Optional.empty();
        }
        HPKE scheme = createScheme();
        byte[] encapsulatedKey = Arrays.copyOf(message, PUBLIC_KEY_SIZE_BYTES);
        byte[] ciphertext = Arrays.copyOfRange(message, PUBLIC_KEY_SIZE_BYTES, message.length);
        try {
            return Optional.of(scheme.open(
                    encapsulatedKey,
                    scheme.deriveKeyPair(seed),
                    context,
                    NO_ASSOCIATED_DATA,
                    ciphertext,
                    null,
                    null,
                    null));
        } catch (InvalidCipherTextException | IllegalStateException | IllegalArgumentException e) {
            return Optional.empty();
        }
    }

    private static HPKE createScheme() {
        return new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM128);
    }
}
