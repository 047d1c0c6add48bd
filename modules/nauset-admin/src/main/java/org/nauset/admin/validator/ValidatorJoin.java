package org.nauset.admin.validator;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.nauset.admin.KeyFiles;
import org.nauset.admin.MemberProfile;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.control.Announcement;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.EpochProofFile;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.validator.config.DirectorySecretStore;

/** Creates the keys with which a validator joins a later epoch. */
public final class ValidatorJoin {
    private ValidatorJoin() {}

    /**
     * Writes a validator's directory with a new validator key and no shares.
     *
     * @param extraSettings of validator.toml
     */
    public static Announcement createValidator(
            Path directory,
            Genesis genesis,
            EpochChain epochs,
            MemberProfile profile,
            SigningKey memberKey,
            Map<String, ?> extraSettings) {
        checkNewDirectory(directory, genesis);
        Path keyDirectory = directory.resolve("keys");
        SigningKey validatorKey = Ed25519Keys.createSigningKey(
                KeyFiles.generateSeedFile(keyDirectory.resolve("validator.key"), new SecureRandom()));
        // Only a key that was generated just now is known never to have signed.
        OfflineStore.initializeStore(directory.resolve("data"), genesis, profile.memberIndex());
        TlsIdentity.generate(epochs.getNewest().getClusterSigningContext(), profile.memberIndex(), validatorKey)
                .write(keyDirectory.resolve("tls.pem"));
        GenesisFile.write(directory.resolve("genesis.json"), genesis);
        EpochProofFile.write(directory.resolve("epochs.json"), epochs);

        Map<String, Object> settings = new LinkedHashMap<>();
        settings.put("genesis_file", "genesis.json");
        settings.put("validator_index", profile.memberIndex());
        settings.put("peer_listen_address", profile.peerAddress());
        settings.put("client_listen_address", profile.clientAddress());
        settings.putAll(extraSettings);
        ConfigFile.write(directory.resolve("validator.toml"), settings);
        return profile.signAnnouncement(epochs, validatorKey, memberKey);
    }

    /** Stores a new validator key beside the shares. The running validator uses it once a change lists it. */
    public static SigningKey addReplacementKey(Path epochKeyDirectory) {
        return addReplacementKey(epochKeyDirectory, new DirectorySecretStore(epochKeyDirectory).generateSeed());
    }

    public static SigningKey addReplacementKey(Path epochKeyDirectory, Bytes seed) {
        SecretStore store = new DirectorySecretStore(epochKeyDirectory);
        SignatureSchemes schemes = new NativeSignatureSchemes();
        return new EpochSecrets(store, schemes, schemes.createEd25519Key(seed.toByteArray()), null)
                .addValidatorKey(seed);
    }

    public static void checkNewDirectory(Path directory, Genesis genesis) {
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
