package org.nauset.protocol.crypto;

import java.math.BigInteger;
import java.util.Optional;
import java.util.Set;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.Pack;

/** Public-key encryption: HPKE (RFC 9180) in base mode, with X25519, HKDF-SHA256 and AES-128-GCM. */
public final class HpkeKeys {
    public static final int SEED_SIZE_BYTES = 32;
    public static final int PUBLIC_KEY_SIZE_BYTES = 32;

    private static final byte[] NO_ASSOCIATED_DATA = new byte[0];
    private static final BigInteger FIELD_PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));

    /** Those of the curve and of its twist. A list spares validators a scalar multiplication that a flood could repeat. */
    private static final Set<BigInteger> SMALL_ORDER_COORDINATES = Set.of(
            BigInteger.ZERO,
            BigInteger.ONE,
            FIELD_PRIME.subtract(BigInteger.ONE),
            new BigInteger("00b8495f16056286fdb1329ceb8d09da6ac49ff1fae35616aeb8413b7c7aebe0", 16),
            new BigInteger("57119fd0dd4e22d8868e1c58c45c44045bef839c55b1d0b1248c50a3bc959c5f", 16));

    private HpkeKeys() {}

    /** Returns the seed of one of many independent key pairs. It reveals nothing about the others. */
    public static byte[] deriveSeed(byte[] rootSeed, int keyIndex) {
        return deriveBytes(rootSeed, new byte[0], Pack.intToBigEndian(keyIndex), SEED_SIZE_BYTES);
    }

    /** HKDF-SHA-256 (RFC 5869). */
    public static byte[] deriveBytes(byte[] secret, byte[] salt, byte[] info, int sizeBytes) {
        HKDFBytesGenerator generator = new HKDFBytesGenerator(new SHA256Digest());
        generator.init(new HKDFParameters(secret, salt, info));
        byte[] output = new byte[sizeBytes];
        generator.generateBytes(output, 0, sizeBytes);
        return output;
    }

    public static byte[] derivePublicKey(byte[] seed) {
        HPKE scheme = createScheme();
        return scheme.serializePublicKey(scheme.deriveKeyPair(seed).getPublic());
    }

    /** True if publicKey is the canonical encoding of a point that does not have small order. */
    public static boolean isAdmissibleKey(byte[] publicKey) {
        BigInteger coordinate = new BigInteger(1, Arrays.reverse(publicKey));
        return coordinate.compareTo(FIELD_PRIME) < 0 && !SMALL_ORDER_COORDINATES.contains(coordinate);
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

    /**
     * Like {@link #encryptMessage}, but deterministic: the ephemeral key pair is {@code DeriveKeyPair(ephemeralSeed)}. That
     * seed must be secret, and must never encrypt another plaintext.
     */
    public static Optional<byte[]> encryptWithEphemeralSeed(
            byte[] publicKey, byte[] context, byte[] associatedData, byte[] plaintext, byte[] ephemeralSeed) {
        HPKE scheme = createScheme();
        try {
            HPKEContextWithEncapsulation sender = scheme.setupBaseS(
                    scheme.deserializePublicKey(publicKey), context, scheme.deriveKeyPair(ephemeralSeed));
            return Optional.of(Arrays.concatenate(sender.getEncapsulation(), sender.seal(associatedData, plaintext)));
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
