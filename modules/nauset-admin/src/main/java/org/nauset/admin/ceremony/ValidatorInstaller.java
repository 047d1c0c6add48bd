package org.nauset.admin.ceremony;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.nauset.admin.KeyFiles;
import org.nauset.admin.enrolment.ClientFiles;
import org.nauset.admin.validator.OfflineStore;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.key.KeyUri;
import org.nauset.protocol.key.SecretWrapper;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.validator.config.GenesisShareFiles;

/** Turns a member's directory into a validator's directory. It replaces no existing file. */
final class ValidatorInstaller {
    private final MemberDirectory directory;
    private final Genesis genesis;
    private final int memberIndex;
    private final Consumer<String> progress;
    private final Path genesisFile;
    private final Path configFile;
    private final Path beaconShareFile;
    private final Path checkpointShareFile;

    ValidatorInstaller(MemberDirectory directory, Genesis genesis, int memberIndex, Consumer<String> progress) {
        this.directory = directory;
        this.genesis = genesis;
        this.memberIndex = memberIndex;
        this.progress = progress;
        genesisFile = directory.getGenesisFile();
        configFile = directory.directory().resolve("validator.toml");
        beaconShareFile = directory.getKeyFile("beacon-share.key");
        checkpointShareFile = directory.getKeyFile("checkpoint-share.key");
    }

    void checkGenesis() {
        if (Files.exists(genesisFile) && !GenesisFile.read(genesisFile).equals(genesis)) {
            throw new ConfigException(
                    genesisFile,
                    "is already installed with another genesis_digest="
                            + GenesisFile.read(genesisFile)
                                    .computeSigningContext()
                                    .clusterId());
        }
    }

    /**
     * Initializes the store only if nothing suggests that the validator could have signed. Otherwise a missing store
     * is a lost disk, and a new one would let the validator sign a round twice.
     */
    void initializeStore(boolean hasInstallationRecord) {
        writeIfAbsent(genesisFile, file -> GenesisFile.write(file, genesis));
        Path dataDirectory = directory.directory().resolve("data");
        if (!hasInstallationRecord
                && Stream.of(configFile, beaconShareFile, checkpointShareFile).noneMatch(Files::exists)) {
            OfflineStore.completeStore(dataDirectory, genesis, memberIndex);
        } else if (Files.exists(dataDirectory)) {
            progress.accept("Kept " + dataDirectory + ".");
        } else {
            progress.accept("This validator was installed before, so " + dataDirectory
                    + " is not initialized again. Without its data, the validator recovers from its peers.");
        }
    }

    void writeFiles(SharePair shares, SigningKey validatorKey, NetworkAddress metricsAddress) {
        KeyUri keyUri = directory.readValidatorUri();
        SecretWrapper wrapper = SecretWrapper.createForValidator(
                keyUri, genesis.computeSigningContext().clusterId().toBytes(), memberIndex);
        writeShare(wrapper, beaconShareFile, GenesisShareFiles.BEACON_NAME, shares.beaconShare());
        writeShare(wrapper, checkpointShareFile, GenesisShareFiles.CHECKPOINT_NAME, shares.checkpointShare());
        Map<String, Object> settings = new LinkedHashMap<>();
        if (keyUri != null) {
            settings.put("key_uri", keyUri);
        } else {
            writeIfAbsent(
                    directory.getKeyFile("tls.pem"),
                    file -> TlsIdentity.generate(genesis.computeSigningContext(), memberIndex, validatorKey)
                            .write(file));
        }
        settings.put("genesis_file", genesisFile.getFileName());
        settings.put("validator_index", memberIndex);
        settings.put("metrics_listen_address", metricsAddress);
        writeIfAbsent(configFile, file -> ConfigFile.write(file, settings));
        writeIfAbsent(
                directory.directory().resolve("member.toml"),
                file -> ClientFiles.writeConfig(
                        file, genesisFile, memberIndex, directory.getMemberKey(), CallerRole.MEMBER));
    }

    private void writeShare(SecretWrapper wrapper, Path shareFile, String name, Bytes share) {
        KeyFiles.createParentDirectory(shareFile);
        writeIfAbsent(shareFile, file -> wrapper.writeKeyFile(file, name, share));
        if (!share.equals(wrapper.readKeyFile(shareFile, name))) {
            throw new ConfigException(shareFile, "is not this member's share; move it away, and repeat this step");
        }
    }

    private void writeIfAbsent(Path file, Consumer<Path> writer) {
        if (Files.exists(file)) {
            progress.accept("Kept " + file + ".");
        } else {
            writer.accept(file);
        }
    }
}
