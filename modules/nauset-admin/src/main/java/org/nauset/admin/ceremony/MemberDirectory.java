package org.nauset.admin.ceremony;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.KeyFiles;
import org.nauset.admin.UsageException;
import org.nauset.admin.ceremony.dkg.DocumentKind;
import org.nauset.admin.ceremony.dkg.MemberKeys;
import org.nauset.admin.ceremony.dkg.Roster;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.key.KeySource;
import org.nauset.protocol.key.KeyUri;
import org.nauset.protocol.key.SecretWrapper;

/** A member's private directory, which becomes its validator's directory. Key files have validator.toml's default names. */
public record MemberDirectory(Path directory) {
    private static final String MEMBER_URI_SETTING = "member_key_uri";
    private static final String VALIDATOR_URI_SETTING = "validator_key_uri";
    private static final String ENCRYPTION_KEY_NAME = "encryption-key";

    Path getMemberKeyFile() {
        return directory.resolve("member.key");
    }

    Path getGenesisFile() {
        return directory.resolve("genesis.json");
    }

    Path getKeyFile(String name) {
        return directory.resolve("keys").resolve(name);
    }

    /** The member's own copy of a document that it must never sign in two versions. */
    Path getDocumentFile(DocumentKind kind) {
        return getStateFile(kind.name().toLowerCase(Locale.ROOT) + ".json");
    }

    /** Records which keys are in an HSM, for this and all later steps. A null URI selects a file. */
    public void selectKeys(@Nullable KeyUri memberKeyUri, @Nullable KeyUri validatorKeyUri) {
        if (memberKeyUri != null && memberKeyUri.equals(validatorKeyUri)) {
            throw new UsageException("the member key and the validator key have the same URI; expected two keys");
        }
        Map<String, KeyUri> settings = new TreeMap<>();
        Optional.ofNullable(memberKeyUri).ifPresent(uri -> settings.put(MEMBER_URI_SETTING, uri));
        Optional.ofNullable(validatorKeyUri).ifPresent(uri -> settings.put(VALIDATOR_URI_SETTING, uri));
        if (Files.exists(getEncryptionKeyFile())) {
            if (!Objects.equals(memberKeyUri, readUri(MEMBER_URI_SETTING))
                    || !Objects.equals(validatorKeyUri, readValidatorUri())) {
                throw new ConfigException(
                        directory, "has keys elsewhere; expected the key URIs of its first `init`, or a new --dir");
            }
        } else if (!settings.isEmpty() || Files.exists(getUriFile())) {
            KeyFiles.createParentDirectory(getUriFile());
            ConfigFile.write(getUriFile(), settings);
        }
    }

    KeySource getMemberKey() {
        return KeySource.select(readUri(MEMBER_URI_SETTING), getMemberKeyFile());
    }

    @Nullable
    KeyUri readValidatorUri() {
        return readUri(VALIDATOR_URI_SETTING);
    }

    /** Generates the keys that do not exist yet. */
    void generateKeys() {
        for (KeySource key : List.of(getMemberKey(), getValidatorKey())) {
            if (!KeyFiles.hasKey(key)) {
                KeyFiles.generateKey(key);
            }
        }
        if (Files.exists(getEncryptionKeyFile())) {
            return;
        }
        if (readValidatorUri() == null) {
            KeyFiles.generateSeedFile(getEncryptionKeyFile(), new SecureRandom());
        } else {
            Bytes seed = Bytes.wrap(new SecureRandom().generateSeed(Ed25519Keys.SEED_SIZE_BYTES));
            createWrapper(getValidatorKey().openKey()).writeKeyFile(getEncryptionKeyFile(), ENCRYPTION_KEY_NAME, seed);
        }
    }

    MemberKeys readKeys() {
        if (!Files.exists(getMemberKeyFile()) && !Files.exists(getUriFile())) {
            throw new ConfigException(
                    getMemberKeyFile(), "no such file; expected --dir to be the directory of `nauset ceremony init`");
        }
        SigningKey memberKey = getMemberKey().openKey();
        SigningKey validatorKey = getValidatorKey().openKey();
        return new MemberKeys(
                memberKey,
                validatorKey,
                createWrapper(validatorKey).readKeyFile(getEncryptionKeyFile(), ENCRYPTION_KEY_NAME));
    }

    private KeySource getValidatorKey() {
        return KeySource.select(readValidatorUri(), getKeyFile("validator.key"));
    }

    /** With the public dealings, the encryption key yields the shares, so it is wrapped like them. */
    private SecretWrapper createWrapper(SigningKey validatorKey) {
        return new SecretWrapper(
                readValidatorUri(),
                "nauset-ceremony-%.16s"
                        .formatted(Bytes.wrap(validatorKey.getPublicKey()).toHex()));
    }

    private @Nullable KeyUri readUri(String setting) {
        return Files.exists(getUriFile()) ? KeyUri.read(ConfigFile.read(getUriFile()), setting) : null;
    }

    private Path getUriFile() {
        return getStateFile("key-uris.toml");
    }

    private Path getEncryptionKeyFile() {
        return getStateFile("encryption.key");
    }

    /**
     * Ties this directory to one roster. In another roster, a decryption key that was disclosed for a faulty dealer
     * could belong to an honest one.
     */
    void bindRoster(Roster roster) {
        checkRoster(roster);
        if (!Files.exists(getRosterDigestFile())) {
            ExchangeDirectory.writeJson(
                    getRosterDigestFile(), roster.getDigest().toBytes());
        }
    }

    void checkRoster(Roster roster) {
        if (!Files.exists(getRosterDigestFile())) {
            return;
        }
        Bytes boundDigest = JsonDocuments.parseDocument(TextFiles.readText(getRosterDigestFile(), 1024), Bytes.class);
        if (!boundDigest.equals(roster.getDigest().toBytes())) {
            throw new CommandException(
                    "roster.json has roster_digest=%s, but %s has signed for roster_digest=%s; restore that roster, or start again in a new directory"
                            .formatted(roster.getDigest(), directory, boundDigest.toHex()));
        }
    }

    private Path getRosterDigestFile() {
        return getStateFile("roster-digest.json");
    }

    private Path getStateFile(String name) {
        return directory.resolve("ceremony").resolve(name);
    }
}
