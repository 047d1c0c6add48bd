package org.nauset.validator.config;

import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.function.Function;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.GenesisMember;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.protocol.tls.ValidatorTrustManager;

/** The paths of a validator's secret keys. */
record CredentialFiles(Path validatorKeyFile, Path beaconShareFile, Path checkpointShareFile, Path tlsIdentityFile) {
    static CredentialFiles read(ConfigFile config, Path dataDirectory) {
        return new CredentialFiles(
                getKeyPath(config, "validator_key_file", "keys/validator.key", dataDirectory),
                getKeyPath(config, "beacon_share_file", "keys/beacon-share.key", dataDirectory),
                getKeyPath(config, "checkpoint_share_file", "keys/checkpoint-share.key", dataDirectory),
                getKeyPath(config, "tls_identity_file", "keys/tls.pem", dataDirectory));
    }

    ValidatorCredentials loadCredentials(Genesis genesis, int validatorIndex) {
        for (Path file : List.of(validatorKeyFile, beaconShareFile, checkpointShareFile, tlsIdentityFile)) {
            TextFiles.findPermissionError(file).ifPresent(error -> {
                throw new ConfigException(file, error);
            });
        }
        GenesisMember member = genesis.members().get(validatorIndex);
        return new ValidatorCredentials(
                loadValidatorKey(genesis, validatorIndex),
                loadShare(beaconShareFile, member.beaconSharePublicKey(), validatorIndex),
                loadShare(checkpointShareFile, member.checkpointSharePublicKey(), validatorIndex),
                loadTlsIdentity(genesis, validatorIndex));
    }

    private static Path getKeyPath(ConfigFile config, String key, String defaultPath, Path dataDirectory) {
        Path path = config.getPath(key, defaultPath).normalize();
        if (path.startsWith(dataDirectory)) {
            throw config.createError(
                    key,
                    "has path=%s; expected a path outside data_directory=%s, which recovery may require you to delete"
                            .formatted(path, dataDirectory));
        }
        return path;
    }

    private SigningKey loadValidatorKey(Genesis genesis, int validatorIndex) {
        SigningKey key = readKey(validatorKeyFile, Ed25519Keys::createSigningKey);
        List<Bytes> publicKeys = genesis.members().stream()
                .map(GenesisMember::validatorPublicKey)
                .toList();
        int keyIndex = publicKeys.indexOf(Bytes.wrap(key.getPublicKey()));
        if (keyIndex < 0) {
            throw new ConfigException(
                    validatorKeyFile,
                    "no validator in genesis_file with clusterId=%s has this key, so the genesis file or the key belongs to another cluster"
                            .formatted(genesis.computeSigningContext().clusterId()));
        } else if (keyIndex != validatorIndex) {
            throw new ConfigException(
                    validatorKeyFile,
                    "genesis_file lists this key at index %s; expected the key for validator_index=%s"
                            .formatted(keyIndex, validatorIndex));
        }
        return key;
    }

    private static SigningKey readKey(Path file, Function<byte[], SigningKey> keyDecoder) {
        try {
            return keyDecoder.apply(SecretKeyFile.read(file));
        } catch (IllegalArgumentException exception) {
            throw new ConfigException(file, "invalid secret key: " + exception.getMessage(), exception);
        }
    }

    private static SigningKey loadShare(Path file, Bytes expectedPublicKey, int validatorIndex) {
        SigningKey key = readKey(file, BlsKeys::createSigningKey);
        Bytes publicKey = Bytes.wrap(key.getPublicKey());
        if (!publicKey.equals(expectedPublicKey)) {
            throw new ConfigException(
                    file,
                    "the key has publicKey=%s; the genesis file expects %s for validator_index=%s"
                            .formatted(publicKey.toHex(), expectedPublicKey.toHex(), validatorIndex));
        }
        return key;
    }

    private TlsIdentity loadTlsIdentity(Genesis genesis, int validatorIndex) {
        TlsIdentity identity = TlsIdentity.read(tlsIdentityFile);
        try {
            ValidatorTrustManager.createForValidator(
                            genesis.computeSigningContext(),
                            validatorIndex,
                            genesis.members().get(validatorIndex).validatorPublicKey())
                    .checkCertificate(identity.getCertificate());
        } catch (CertificateException exception) {
            throw new ConfigException(tlsIdentityFile, String.valueOf(exception.getMessage()), exception);
        }
        return identity;
    }
}
