package org.nauset.validator.config;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.KeyUnavailableException;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.key.Hsm;
import org.nauset.protocol.key.KeyUri;
import org.nauset.protocol.key.SecretWrapper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A key directory whose secrets an HSM wraps, if the validator has one. Each {@link EpochSecrets#getGroupName group} has its own
 * wrapping key, which is destroyed with its last secret, so backups of old shares become useless. A secret that cannot be
 * unwrapped is an error, because the caller would erase a missing one, unless the epoch proofs show that it is dispensable.
 */
public final class WrappingSecretStore implements SecretStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(WrappingSecretStore.class);
    private static final String ERASED_SUFFIX = ".erased";

    private record CachedSecret(Bytes content, @Nullable Bytes plaintext) {}

    private final Path directory;
    private final DirectorySecretStore files;
    private final SecretWrapper wrapper;
    private final GenesisShareFiles genesisFiles;
    /** By name. Reading shares then needs no HSM. */
    private final Map<String, CachedSecret> cache = new ConcurrentHashMap<>();

    /** By label, for an outage of the HSM, during which the validator must still enter an epoch. */
    private final Map<String, SigningKey> foundKeys = new ConcurrentHashMap<>();

    /** The unused groups whose key this process has searched for. Their attempts have ended, so none gets a new key. */
    private final Set<String> destroyedGroupNames = ConcurrentHashMap.newKeySet();

    WrappingSecretStore(Path directory, SecretWrapper wrapper, GenesisShareFiles genesisFiles) {
        this.genesisFiles = genesisFiles;
        this.directory = directory;
        this.wrapper = wrapper;
        files = new DirectorySecretStore(directory);
    }

    /** Fails unless each wrapped secret can be read or is dispensable. Another site with this token may have destroyed its key. */
    void checkSecrets(Predicate<String> isDispensable) {
        for (String name : listSecretNames()) {
            try {
                readSecret(name);
            } catch (SecretStoreException exception) {
                Bytes content = files.readSecret(name);
                boolean isUnusable = wrapper.uri() != null && exception.getCause() instanceof ConfigException;
                if (content == null || !isUnusable || !isDispensable.test(name)) {
                    throw exception;
                }
                cache.put(name, new CachedSecret(content, null));
            }
        }
    }

    /**
     * Returns why a restart in epoch could not read a secret that this process holds in memory, or null. It calls the HSM, whose
     * outage proves no loss. Thread-safe.
     */
    public @Nullable String findLostSecret(Epoch epoch) {
        if (wrapper.uri() == null) {
            return null;
        }
        try {
            if (!genesisFiles.areReplacedIn(epoch)) {
                genesisFiles.checkFiles(wrapper);
            }
            cache.forEach((name, secret) -> {
                if (secret.plaintext() != null) {
                    wrapper.unwrapSecret(directory.resolve(name), name, secret.content());
                }
            });
            return null;
        } catch (ConfigException exception) {
            return "a restart would fail, so first restore the key or refresh the shares: " + exception.getMessage();
        } catch (KeyUnavailableException outage) {
            return null;
        }
    }

    /** Moves the replacement keys from before the validator had an HSM into it, so that none signs from memory. */
    void importReplacementKeys(KeyUri uri, SigningKey configuredKey) {
        for (String name : listSecretNames()) {
            Bytes seed = EpochSecrets.isValidatorKeyName(name) ? readSecret(name) : null;
            if (seed == null || seed.getLength() != Ed25519Keys.SEED_SIZE_BYTES) {
                continue;
            }
            Bytes publicKey = Bytes.wrap(Ed25519Keys.derivePublicKey(seed.toByteArray()));
            if (publicKey.equals(Bytes.wrap(configuredKey.getPublicKey()))) {
                files.eraseSecret(name);
                continue;
            }
            String label = wrapper.formatLabel("validator-%.16s".formatted(publicKey.toHex()));
            try {
                SigningKey key = Hsm.loadImplementation().importVerifiedKey(uri.withLabel(label), seed.toByteArray());
                EpochSecrets.addKeyReference(this, key, Bytes.wrap(label.getBytes(StandardCharsets.UTF_8)));
            } catch (KeyUnavailableException exception) {
                throw new ConfigException(
                        directory.resolve(name),
                        "with key_uri, this validator key must move into the HSM, unless it is retired and you delete it: "
                                + exception.getMessage(),
                        exception);
            }
            LOGGER.info(
                    "Moved the validator key in file={} to {}",
                    name,
                    uri.withLabel(label).formatName());
        }
    }

    /** Wraps the secrets from before the validator had an HSM. */
    void wrapPlaintextSecrets() {
        genesisFiles.wrapPlaintextFiles(wrapper);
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
            runInHsm(() -> wrapper.destroyKey(groupName));
        }
        files.eraseSecret(markerName);
    }

    @Override
    public void eraseGenesisShares(Epoch epoch) {
        if (genesisFiles.areReplacedIn(epoch)) {
            runInHsm(() -> genesisFiles.eraseFiles(wrapper));
        }
    }

    @Override
    public void destroyUnusedKeys(Stream<String> groupNames) {
        Set<String> usedGroupNames =
                listSecretNames().stream().map(EpochSecrets::getGroupName).collect(Collectors.toSet());
        runInHsm(() -> groupNames
                .filter(name -> !usedGroupNames.contains(name) && !destroyedGroupNames.contains(name))
                .forEach(name -> {
                    wrapper.destroyKey(name);
                    destroyedGroupNames.add(name);
                }));
    }

    @Override
    public @Nullable SigningKey findReferencedKey(Bytes reference) {
        KeyUri uri = wrapper.uri();
        String label = new String(reference.toByteArray(), StandardCharsets.UTF_8);
        if (uri == null) {
            return null;
        }
        try {
            SigningKey key = callHsm(() -> Hsm.loadImplementation().findSigningKey(uri.withLabel(label)));
            return foundKeys.compute(label, (_, _) -> key);
        } catch (SecretStoreException exception) {
            SigningKey key = foundKeys.get(label);
            if (key == null) {
                throw exception;
            }
            return key;
        }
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

    private static void runInHsm(Runnable call) {
        callHsm(() -> {
            call.run();
            return call;
        });
    }

    private static <T extends @Nullable Object> T callHsm(Supplier<T> call) {
        try {
            return call.get();
        } catch (KeyUnavailableException | ConfigException exception) {
            throw new SecretStoreException(String.valueOf(exception.getMessage()), exception);
        }
    }
}
