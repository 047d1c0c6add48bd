package org.nauset.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.bouncycastle.util.Arrays;

/**
 * Ed25519 through the Amazon Corretto Crypto Provider (ACCP).
 *
 * <p>Libraries disagree on crafted signatures, and signature validity is part of consensus. ACCP's verdict is the
 * protocol's rule, so there is no fallback to another verifier. ACCP throws for a message above 1 MiB, so callers bound
 * what they sign and verify.
 */
public final class Ed25519Keys {
    public static final int SEED_SIZE_BYTES = 32;
    public static final int PUBLIC_KEY_SIZE_BYTES = 32;
    public static final int SIGNATURE_SIZE_BYTES = 64;

    private static final String ALGORITHM = "Ed25519";
    // The DER bytes that precede a raw key (RFC 8410).
    private static final byte[] PUBLIC_KEY_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
    private static final byte[] PRIVATE_KEY_PREFIX = HexFormat.of().parseHex("302e020100300506032b657004220420");

    private Ed25519Keys() {}

    /** Returns the signing key of a 32-byte seed. */
    public static SigningKey createSigningKey(byte[] seed) {
        KeySizes.checkSize("Ed25519 seed", seed, SEED_SIZE_BYTES);
        try {
            PrivateKey privateKey = NativeProvider.createKeyFactory()
                    .generatePrivate(new PKCS8EncodedKeySpec(Arrays.concatenate(PRIVATE_KEY_PREFIX, seed)));
            return new NativeSigningKey(privateKey, derivePublicKey(seed));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot create an Ed25519 signing key", e);
        }
    }

    /** Returns the public key of a 32-byte seed, without loading the native library. */
    public static byte[] derivePublicKey(byte[] seed) {
        KeySizes.checkSize("Ed25519 seed", seed, SEED_SIZE_BYTES);
        byte[] publicKey = new byte[PUBLIC_KEY_SIZE_BYTES];
        Ed25519.generatePublicKey(seed, 0, publicKey, 0);
        return publicKey;
    }

    /**
     * Decodes a 32-byte public key. Callers should cache the result, and must have checked the key once with {@link
     * #isAdmissibleKey}: a small-order key accepts signatures that anyone can compute.
     */
    public static VerifyingKey decodeVerifyingKey(byte[] publicKey) {
        KeySizes.checkSize("Ed25519 public key", publicKey, PUBLIC_KEY_SIZE_BYTES);
        try {
            return new NativeVerifyingKey(NativeProvider.createKeyFactory()
                    .generatePublic(new X509EncodedKeySpec(Arrays.concatenate(PUBLIC_KEY_PREFIX, publicKey))));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot decode an Ed25519 public key", e);
        }
    }

    /** Returns whether {@code publicKey} canonically encodes a point of prime order. */
    public static boolean isAdmissibleKey(byte[] publicKey) {
        return publicKey.length == PUBLIC_KEY_SIZE_BYTES && Ed25519.validatePublicKeyFull(publicKey, 0);
    }

    /** Loads ACCP on first use. The provider instance is private and is not installed in the JVM. */
    private static final class NativeProvider {
        private static final String KEY_FACTORY_PROPERTY = "com.amazon.corretto.crypto.provider.registerEdKeyFactory";
        private static final Provider PROVIDER = createProvider();

        // Signature objects are stateful, and a provider lookup per call would allocate and take a lock.
        static final ThreadLocal<Signature> SIGNATURE = ThreadLocal.withInitial(NativeProvider::createSignature);

        static KeyFactory createKeyFactory() throws GeneralSecurityException {
            return KeyFactory.getInstance(ALGORITHM, PROVIDER);
        }

        private static Provider createProvider() {
            Throwable loadingError = AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError();
            if (loadingError != null) {
                throw new IllegalStateException(
                        "cannot load the native Ed25519 library on os.name=%s os.arch=%s: %s"
                                .formatted(
                                        System.getProperty("os.name"),
                                        System.getProperty("os.arch"),
                                        loadingError.getMessage()),
                        loadingError);
            }
            // Without its own key factory, ACCP converts the key on every call. The constructor reads the property,
            // so a new instance has the factory even if the application loaded ACCP earlier.
            System.setProperty(KEY_FACTORY_PROPERTY, "true");
            return new AmazonCorrettoCryptoProvider();
        }

        private static Signature createSignature() {
            try {
                return Signature.getInstance(ALGORITHM, PROVIDER);
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("ACCP provides no Ed25519 signature", e);
            }
        }
    }

    private static final class NativeSigningKey implements SigningKey {
        private final PrivateKey privateKey;
        private final byte[] publicKey;

        NativeSigningKey(PrivateKey privateKey, byte[] publicKey) {
            this.privateKey = privateKey;
            this.publicKey = publicKey;
        }

        @Override
        public byte[] sign(byte[] message) {
            Signature signer = NativeProvider.SIGNATURE.get();
            try {
                signer.initSign(privateKey);
                signer.update(message);
                return signer.sign();
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("Ed25519 signing failed", e);
            }
        }

        @Override
        public byte[] getPublicKey() {
            return publicKey.clone();
        }
    }

    private record NativeVerifyingKey(PublicKey publicKey) implements VerifyingKey {
        @Override
        public boolean verify(byte[] message, byte[] signature) {
            if (signature.length != SIGNATURE_SIZE_BYTES) {
                return false;
            }
            Signature verifier = NativeProvider.SIGNATURE.get();
            try {
                verifier.initVerify(publicKey);
                verifier.update(message);
                return verifier.verify(signature);
            } catch (SignatureException e) {
                return false;
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("ACCP rejected its own Ed25519 key", e);
            }
        }
    }
}
