package org.nauset.validator.config;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.crypto.KeyUnavailableException;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.key.Hsm;
import org.nauset.protocol.key.KeyUri;
import org.nauset.protocol.key.SecretWrapper;

/**
 * A key directory whose secrets an HSM wraps, if the validator has one. Each {@link EpochSecrets#getGroupName group} has its own
 * wrapping key, which is destroyed with its last secret, so backups of old shares become useless. A secret that cannot be
 * unwrapped is an error and never counts as missing, because the caller would erase it.
 */
public final class WrappingSecretStore implements SecretStore {
    private static final String ERASED_SUFFIX = ".erased";

    private record CachedSecret(Bytes content, Bytes plaintext) {}

    private final Path directory;
    private final DirectorySecretStore files;
    private final SecretWrapper wrapper;
    /** By name. Reading shares then needs no HSM. */
    private final Map<String, CachedSecret> cache = new ConcurrentHashMap<>();

    public WrappingSecretStore(Path directory, SecretWrapper wrapper) {
        this.directory = directory;
        this.wrapper = wrapper;
        files = new DirectorySecretStore(directory);
    }

    /** Fails unless each wrapped secret can be read. */
    void checkSecrets() {
        listSecretNames().forEach(this::readSecret);
    }

    /** Wraps the secrets from before the validator had an HSM. */
    void wrapPlaintextSecrets() {
        for (String name : listSecretNames()) {
            Bytes content = files.readSecret(name);
            if (content != null && !SecretWrapper.isWrapped(content)) {
                writeSecret(name, content);
            }
        }
    }

    @Override
    public List<String> listNames() {
        return files.listNames();
    }

    @Override
    public @Nullable Bytes readSecret(String name) {
        Bytes content = files.readSecret(name);
        if (content == null || !SecretWrapper.isWrapped(content)) {
            return content;
        }
        CachedSecret cached = cache.get(name);
        if (cached == null || !cached.content().equals(content)) {
            cached = new CachedSecret(
                    content, callHsm(() -> wrapper.unwrapSecret(directory.resolve(name), name, content)));
            cache.put(name, cached);
        }
        return cached.plaintext();
    }

    @Override
    public void writeSecret(String name, Bytes value) {
        if (wrapper.uri() == null || !EpochSecrets.isSecretName(name)) {
            files.writeSecret(name, value);
            return;
        }
        Bytes content = callHsm(() -> wrapper.wrapSecret(EpochSecrets.getGroupName(name), name, value));
        files.writeSecret(name, content);
        cache.put(name, new CachedSecret(content, value));
    }

    /** An empty file with a suffix stays until the key is destroyed, so that the caller repeats an interrupted erasure. */
    @Override
    public void eraseSecret(String name) {
        cache.remove(name);
        if (wrapper.uri() == null || !EpochSecrets.isSecretName(name)) {
            files.eraseSecret(name);
            return;
        }
        String groupName = EpochSecrets.getGroupName(name.replace(ERASED_SUFFIX, ""));
        String markerName = name.replace(ERASED_SUFFIX, "") + ERASED_SUFFIX;
        files.writeSecret(markerName, Bytes.EMPTY);
        if (!name.equals(markerName)) {
            files.eraseSecret(name);
        }
        if (listSecretNames().stream().map(EpochSecrets::getGroupName).noneMatch(groupName::equals)) {
            callHsm(() -> {
                wrapper.destroyKey(groupName);
                return groupName;
            });
        }
        files.eraseSecret(markerName);
    }

    @Override
    public @Nullable SigningKey findReferencedKey(Bytes reference) {
        KeyUri uri = wrapper.uri();
        String label = new String(reference.toByteArray(), StandardCharsets.UTF_8);
        return uri == null ? null : callHsm(() -> Hsm.loadImplementation().findSigningKey(uri.withLabel(label)));
    }

    @Override
    public Bytes generateSeed() {
        return files.generateSeed();
    }

    /** Without incomplete and erased files, which have a suffix. */
    private List<String> listSecretNames() {
        return files.listNames().stream()
                .filter(name -> EpochSecrets.isSecretName(name) && !name.contains("."))
                .toList();
    }

    private static <T extends @Nullable Object> T callHsm(Supplier<T> call) {
        try {
            return call.get();
        } catch (KeyUnavailableException | ConfigException exception) {
            throw new SecretStoreException(String.valueOf(exception.getMessage()), exception);
        }
    }
}
