package org.nauset.admin.validator;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.KeyFiles;
import org.nauset.admin.MemberProfile;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.control.Announcement;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.EpochProofFile;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.key.KeySource;
import org.nauset.protocol.key.KeyUri;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.validator.config.DirectorySecretStore;
import org.nauset.validator.config.ValidatorCredentials;

/** Creates the keys with which a validator joins a later epoch. */
public final class ValidatorJoin {
    private ValidatorJoin() {}

    /**
     * Writes a validator's directory with a new validator key and no shares.
     *
     * @param keyUri where to generate the validator key; if null, in a file
     * @param extraSettings of validator.toml
     */
    public static Announcement createValidator(
            Path directory,
            Genesis genesis,
            EpochChain epochs,
            MemberProfile profile,
            SigningKey memberKey,
            @Nullable KeyUri keyUri,
            Map<String, ?> extraSettings) {
        checkNewDirectory(directory, genesis, keyUri);
        Path keyDirectory = directory.resolve("keys");
        SigningKey validatorKey = KeyFiles.generateKey(KeySource.select(keyUri, keyDirectory.resolve("validator.key")));
        KeyFiles.createParentDirectory(keyDirectory.resolve("epochs"));
        // Only a key that was generated just now is known never to have signed.
        OfflineStore.initializeStore(directory.resolve("data"), genesis, profile.memberIndex());
        GenesisFile.write(directory.resolve("genesis.json"), genesis);
        EpochProofFile.write(directory.resolve("epochs.json"), epochs);

        Map<String, Object> settings = new LinkedHashMap<>();
        if (keyUri != null) {
            settings.put("key_uri", keyUri);
        } else {
            TlsIdentity.generate(epochs.getNewest().getClusterSigningContext(), profile.memberIndex(), validatorKey)
                    .write(keyDirectory.resolve("tls.pem"));
        }
        settings.put("genesis_file", "genesis.json");
        settings.put("validator_index", profile.memberIndex());
        settings.put("peer_listen_address", profile.peerAddress());
        settings.put("client_listen_address", profile.clientAddress());
        settings.putAll(extraSettings);
        ConfigFile.write(directory.resolve("validator.toml"), settings);
        return profile.signAnnouncement(epochs, validatorKey, memberKey);
    }

    /** Generates a validator key, in the validator's HSM if it has one. The running validator uses it once a change lists it. */
    public static SigningKey addReplacementKey(ValidatorCredentials credentials, Consumer<String> progress) {
        KeyUri configuredUri = credentials.wrapper().uri();
        if (configuredUri == null) {
            return addReplacementKey(credentials.epochKeyDirectory());
        }
        String label = credentials
                .wrapper()
                .formatLabel("validator-%.8s"
                        .formatted(credentials.secretStore().generateSeed().toHex()));
        SigningKey key = KeyFiles.generateKey(new KeySource.HsmKey(configuredUri.withLabel(label)));
        EpochSecrets.addKeyReference(
                credentials.secretStore(), key, Bytes.wrap(label.getBytes(StandardCharsets.UTF_8)));
        progress.accept("Generated a key in the HSM. After the change, set key_uri = \""
                + configuredUri.withLabel(label) + "\"");
        return key;
    }

    /** Stores a new validator key beside the shares. */
    public static SigningKey addReplacementKey(Path epochKeyDirectory) {
        return addReplacementKey(epochKeyDirectory, new DirectorySecretStore(epochKeyDirectory).generateSeed());
    }

    public static SigningKey addReplacementKey(Path epochKeyDirectory, Bytes seed) {
        SecretStore store = new DirectorySecretStore(epochKeyDirectory);
        SignatureSchemes schemes = new NativeSignatureSchemes();
        return new EpochSecrets(store, schemes, schemes.createEd25519Key(seed.toByteArray()), null)
                .addValidatorKey(seed);
    }

    public static void checkNewDirectory(Path directory, Genesis genesis, @Nullable KeyUri keyUri) {
        if (keyUri != null && KeyFiles.hasKey(new KeySource.HsmKey(keyUri))) {
            throw new ConfigException(
                    keyUri.formatName() + " already exists, and may have signed; expected an unused name");
        }
        for (String name : List.of("validator.toml", "keys", "data")) {
            if (Files.exists(directory.resolve(name))) {
                throw new ConfigException(
                        directory.resolve(name),
                        "already exists; use a new --dir, or --config for an existing validator");
            }
        }
        Path genesisFile = directory.resolve("genesis.json");
        if (Files.exists(genesisFile) && !GenesisFile.read(genesisFile).equals(genesis)) {
            throw new ConfigException(genesisFile, "belongs to another cluster");
        }
    }
}
