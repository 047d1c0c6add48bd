package org.nauset.validator.config;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.epoch.StoredProofs;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.KeyUnavailableException;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.Setting;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.GenesisMember;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.key.KeySource;
import org.nauset.protocol.key.KeyUri;
import org.nauset.protocol.key.SecretWrapper;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.protocol.tls.ValidatorTrustManager;
import org.slf4j.LoggerFactory;

/**
 * The paths of a validator's secret keys.
 *
 * @param keyUri replaces validatorKeyFile and tlsIdentityFile
 */
@Setting(
        key = "validator_key_file",
        defaultValue = "keys/validator.key",
        description = "Signs units, until a reconfiguration replaces the key.")
@Setting(
        key = "tls_identity_file",
        defaultValue = "keys/tls.pem",
        description = "The TLS key and certificate, which the validator key endorses.")
@Setting(
        key = "key_uri",
        description = "The validator key in an HSM, in place of the previous two files. The HSM then also wraps the"
                + " shares.")
@Setting(
        key = "beacon_share_file",
        defaultValue = "keys/beacon-share.key",
        description = "The genesis share of the beacon key.")
@Setting(
        key = "checkpoint_share_file",
        defaultValue = "keys/checkpoint-share.key",
        description = "The genesis share of the checkpoint key. The validator deletes both files once a"
                + " reconfiguration has replaced the shares.")
@Setting(
        key = "epoch_key_directory",
        defaultValue = "keys/epochs",
        description = "A writable directory for the shares and keys of later epochs. Like every key file, it must"
                + " be outside `data_directory`.")
record CredentialFiles(
        @Nullable KeyUri keyUri,
        Path validatorKeyFile,
        Path beaconShareFile,
        Path checkpointShareFile,
        Path tlsIdentityFile,
        Path epochKeyDirectory) {
    private static final String DEFAULT_EPOCH_KEY_DIRECTORY = "keys/epochs";

    static CredentialFiles read(ConfigFile config, Path dataDirectory) {
        KeyUri keyUri = KeyUri.read(config, "key_uri");
        if (keyUri != null && (config.hasKey("validator_key_file") || config.hasKey("tls_identity_file"))) {
            throw config.createError("key_uri", "replaces validator_key_file and tls_identity_file; expected neither");
        }
        return new CredentialFiles(
                keyUri,
                getKeyPath(config, "validator_key_file", "keys/validator.key", dataDirectory),
                getKeyPath(config, "beacon_share_file", "keys/beacon-share.key", dataDirectory),
                getKeyPath(config, "checkpoint_share_file", "keys/checkpoint-share.key", dataDirectory),
                getKeyPath(config, "tls_identity_file", "keys/tls.pem", dataDirectory),
                getKeyPath(config, "epoch_key_directory", DEFAULT_EPOCH_KEY_DIRECTORY, dataDirectory));
    }

    static Path readEpochKeyDirectory(ConfigFile config) {
        return config.getPath("epoch_key_directory", DEFAULT_EPOCH_KEY_DIRECTORY);
    }

    /** @param importedProofs verified, in ascending order of epoch */
    ValidatorCredentials loadCredentials(Genesis genesis, int validatorIndex, List<EpochProof> importedProofs) {
        try {
            return readCredentials(genesis, validatorIndex, importedProofs);
        } catch (KeyUnavailableException | SecretStoreException exception) {
            throw new ConfigException(String.valueOf(exception.getMessage()), exception);
        }
    }

    private ValidatorCredentials readCredentials(Genesis genesis, int validatorIndex, List<EpochProof> importedProofs) {
        SecretWrapper wrapper = SecretWrapper.createForValidator(
                keyUri, genesis.computeSigningContext().clusterId().toBytes(), validatorIndex);
        GenesisShareFiles shareFiles = new GenesisShareFiles(
                beaconShareFile,
                checkpointShareFile,
                validatorIndex < genesis.getValidatorCount() ? genesis.members().get(validatorIndex) : null);
        WrappingSecretStore store = new WrappingSecretStore(epochKeyDirectory, wrapper, shareFiles);
        Supplier<EpochChain> chain = Suppliers.memoize(() -> readChain(genesis, store, importedProofs));
        List<String> storedNames = store.listNames();
        storedNames.stream()
                .filter(EpochSecrets::isSecretName)
                .map(epochKeyDirectory::resolve)
                .filter(Files::exists)
                .forEach(CredentialFiles::checkPermissions);
        store.checkSecrets(name -> EpochSecrets.isDispensable(name, chain.get()));
        boolean usesKeyFile = keyUri == null && !Files.notExists(validatorKeyFile);
        SigningKey validatorKey;
        if (usesKeyFile) {
            checkPermissions(validatorKeyFile);
            validatorKey = new KeySource.FileKey(validatorKeyFile).openKey();
        } else {
            validatorKey = keyUri != null
                    ? new KeySource.HsmKey(keyUri).openKey()
                    : loadReplacementKey(validatorIndex, store, chain.get());
        }
        Bytes publicKey = Bytes.wrap(validatorKey.getPublicKey());
        int genesisIndex = Lists.transform(genesis.members(), GenesisMember::validatorPublicKey)
                .indexOf(publicKey);
        if (genesisIndex >= 0 && genesisIndex != validatorIndex) {
            throw new ConfigException(
                    "%s: genesis_file lists this key at index %s; expected the key for validator_index=%s"
                            .formatted(KeySource.select(keyUri, validatorKeyFile), genesisIndex, validatorIndex));
        }
        // Only a validator that knows of later shares or keys can do without those of the genesis.
        boolean needsShares = genesisIndex >= 0
                && storedNames.isEmpty()
                && importedProofs.stream()
                        .allMatch(proof -> proof.start().proposal().keepsShares());
        boolean hasShares = validatorIndex < genesis.getValidatorCount()
                && Files.exists(beaconShareFile)
                && Files.exists(checkpointShareFile);
        TlsIdentity identity = usesKeyFile
                ? loadTlsIdentity(genesis, validatorIndex, publicKey, genesisIndex >= 0)
                : loadOrGenerateTlsIdentity(genesis.computeSigningContext(), validatorIndex, validatorKey);
        if (needsShares && !hasShares) {
            throw new ConfigException(
                    Files.exists(beaconShareFile) ? checkpointShareFile : beaconShareFile,
                    "no such file or directory. If a change has replaced the genesis shares, restore epoch_key_directory, or supply the epochs.json of `nauset reconfigure status --export-epochs`");
        }
        SharePair shares = null;
        try {
            shares = hasShares ? loadShares(wrapper, genesis, validatorIndex) : null;
        } catch (ConfigException exception) {
            // Their erasure destroys the wrapping keys also of read-only files, and of a standby's copies.
            if (keyUri == null || !shareFiles.areReplacedIn(chain.get().getNewest())) {
                throw exception;
            }
        }
        return new ValidatorCredentials(validatorKey, shares, identity, epochKeyDirectory, store, wrapper);
    }

    /** The stored key that the newest known epoch lists. The operator may then destroy validator_key_file. */
    private SigningKey loadReplacementKey(int validatorIndex, SecretStore store, EpochChain chain) {
        Member member = chain.findMember(validatorIndex, Integer.MAX_VALUE);
        SigningKey key = member == null
                ? null
                : EpochSecrets.findStoredKey(store, new NativeSignatureSchemes(), member.validatorPublicKey());
        if (key == null) {
            throw new ConfigException(
                    validatorKeyFile,
                    "no such file or directory. If a change has replaced this key, restore epoch_key_directory, or supply the epochs.json of `nauset reconfigure status --export-epochs`");
        }
        return key;
    }

    private EpochChain readChain(Genesis genesis, SecretStore store, List<EpochProof> importedProofs) {
        try {
            return new StoredProofs(genesis, store, new NativeSignatureSchemes())
                    .getChain()
                    .appendLaterEpochs(importedProofs);
        } catch (MalformedException exception) {
            throw new ConfigException(epochKeyDirectory, String.valueOf(exception.getMessage()), exception);
        }
    }

    private static Path getKeyPath(ConfigFile config, String key, String defaultPath, Path dataDirectory) {
        Path path = config.getPath(key, defaultPath).normalize();
        if (isInside(path, dataDirectory)) {
            throw config.createError(
                    key,
                    "has path=%s; expected a path outside data_directory=%s, which recovery may require you to delete"
                            .formatted(path, dataDirectory));
        }
        return path;
    }

    private static boolean isInside(Path path, Path dataDirectory) {
        try {
            return StorageConfig.isInside(path, dataDirectory);
        } catch (IOException exception) {
            throw new ConfigException(path, exception);
        }
    }

    private SharePair loadShares(SecretWrapper wrapper, Genesis genesis, int validatorIndex) {
        GenesisMember member = genesis.members().get(validatorIndex);
        return new SharePair(
                loadShare(
                        wrapper,
                        beaconShareFile,
                        GenesisShareFiles.BEACON_NAME,
                        member.beaconSharePublicKey(),
                        validatorIndex),
                loadShare(
                        wrapper,
                        checkpointShareFile,
                        GenesisShareFiles.CHECKPOINT_NAME,
                        member.checkpointSharePublicKey(),
                        validatorIndex));
    }

    private static void checkPermissions(Path file) {
        TextFiles.findPermissionError(file).ifPresent(error -> {
            throw new ConfigException(file, error);
        });
    }

    private static Bytes loadShare(
            SecretWrapper wrapper, Path file, String name, Bytes expectedPublicKey, int validatorIndex) {
        checkPermissions(file);
        Bytes share = wrapper.readKeyFile(file, name);
        Bytes publicKey;
        try {
            publicKey = Bytes.wrap(BlsKeys.createSigningKey(share.toByteArray()).getPublicKey());
        } catch (IllegalArgumentException exception) {
            throw new ConfigException(file, "invalid secret key: " + exception.getMessage(), exception);
        }
        if (!publicKey.equals(expectedPublicKey)) {
            throw new ConfigException(
                    file,
                    "the key has publicKey=%s; the genesis file expects %s for validator_index=%s"
                            .formatted(publicKey.toHex(), expectedPublicKey.toHex(), validatorIndex));
        }
        return share;
    }

    /** A file may belong to a replaced key, and would let a thief of the disk pose as a key in an HSM. */
    private TlsIdentity loadOrGenerateTlsIdentity(SigningContext context, int validatorIndex, SigningKey validatorKey) {
        if (keyUri == null && Files.exists(tlsIdentityFile)) {
            checkPermissions(tlsIdentityFile);
            TlsIdentity identity = TlsIdentity.read(tlsIdentityFile);
            if (identity.isEndorsedBy(context, validatorIndex, Bytes.wrap(validatorKey.getPublicKey()))) {
                return identity;
            }
            LoggerFactory.getLogger(CredentialFiles.class)
                    .info(
                            "The current validator key has not endorsed tls_identity_file={}, so it is not used",
                            tlsIdentityFile);
        }
        return TlsIdentity.generate(context, validatorIndex, validatorKey);
    }

    /** The endorsement ties a key that the genesis file does not list to its cluster and index. */
    private TlsIdentity loadTlsIdentity(Genesis genesis, int validatorIndex, Bytes publicKey, boolean isGenesisKey) {
        checkPermissions(tlsIdentityFile);
        TlsIdentity identity = TlsIdentity.read(tlsIdentityFile);
        SigningContext context = genesis.computeSigningContext();
        try {
            ValidatorTrustManager.createForValidator(context, validatorIndex, publicKey)
                    .checkCertificate(identity.getCertificate());
        } catch (CertificateException exception) {
            throw isGenesisKey
                    ? new ConfigException(tlsIdentityFile, String.valueOf(exception.getMessage()), exception)
                    : new ConfigException(
                            validatorKeyFile,
                            "no validator in genesis_file with clusterId=%s has this key, and it has not endorsed tls_identity_file for validator_index=%s of that cluster, so the genesis file or the key belongs to another cluster"
                                    .formatted(context.clusterId(), validatorIndex),
                            exception);
        }
        return identity;
    }
}
