package org.nauset.consensus.port;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;

/**
 * Small named values that survive the loss of the data directory. Thread-safe. Calls block until their effect is durable,
 * and throw {@link SecretStoreException} if it is not.
 */
public interface SecretStore {
    /** In ascending order. */
    List<String> listNames();

    @Nullable
    Bytes readSecret(String name);

    /** Atomically creates or replaces the value. A name consists of lower-case letters, digits and hyphens. */
    void writeSecret(String name, Bytes value);

    void eraseSecret(String name);

    /** Erases the genesis shares, which are kept outside this store, unless epoch uses them. */
    default void eraseGenesisShares(Epoch epoch) {}

    /** Destroys the keys of these groups in an HSM, unless they wrap a stored value. */
    default void destroyUnusedKeys(Stream<String> groupNames) {}

    /** Returns the key in an HSM that a stored value names, or null if there is none. */
    default @Nullable SigningKey findReferencedKey(Bytes reference) {
        return null;
    }

    /** Returns 32 unpredictable bytes, without storing them. */
    Bytes generateSeed();
}
