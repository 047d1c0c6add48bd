package org.nauset.protocol.key;

import java.nio.charset.StandardCharsets;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.KeyUnavailableException;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.file.ConfigException;

/**
 * Keys that never leave a hardware security module. Thread-safe. Every call blocks up to a timeout, restores a lost connection if it can, and
 * otherwise throws {@link KeyUnavailableException}.
 */
public interface Hsm {
    /** @throws ConfigException without the module nauset-pkcs11 */
    static Hsm loadImplementation() {
        String message = "key_uri needs Java 25, and nauset-pkcs11 on the class path";
        try {
            return ServiceLoader.load(Hsm.class, Hsm.class.getClassLoader())
                    .findFirst()
                    .orElseThrow(() -> new ConfigException(message));
        } catch (ServiceConfigurationError | UnsupportedClassVersionError error) {
            throw new ConfigException(message, error);
        }
    }

    /** Returns the Ed25519 key, or null if the token has none with that name. */
    @Nullable
    SigningKey findSigningKey(KeyUri uri);

    /** Returns the Ed25519 key, which is generated unless it exists. */
    SigningKey generateSigningKey(KeyUri uri);

    /** @throws ConfigException if the token has another key with that name */
    SigningKey importSigningKey(KeyUri uri, byte[] seed);

    /** Like {@link #importSigningKey}, but the copy signs once, because the caller may then delete seed. */
    default SigningKey importVerifiedKey(KeyUri uri, byte[] seed) {
        SigningKey key = importSigningKey(uri, seed);
        key.sign("nauset key import".getBytes(StandardCharsets.US_ASCII));
        return key;
    }

    /** Encrypts with the AES-GCM key of that name, which is generated unless it exists. The result identifies the key. */
    byte[] wrapSecret(KeyUri uri, byte[] associatedData, byte[] secret);

    /** @throws ConfigException if the token lacks the key, or if wrappedSecret or associatedData has changed */
    byte[] unwrapSecret(KeyUri.Token token, byte[] associatedData, byte[] wrappedSecret);

    /** Destroys the AES keys of that name, if any. */
    void destroyWrappingKey(KeyUri uri);
}
