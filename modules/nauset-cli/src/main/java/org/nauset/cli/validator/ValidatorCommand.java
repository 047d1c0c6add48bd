package org.nauset.cli.validator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.nauset.admin.CommandException;
import org.nauset.admin.validator.OfflineStore;
import org.nauset.admin.validator.StoredEpochs;
import org.nauset.cli.ConfigOption;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.storage.ArchiveSetup;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.validator.config.StorageConfig;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.runtime.LibraryPreloader;
import org.nauset.validator.runtime.Validator;
import org.nauset.validator.runtime.ValidatorExtensions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset validator}. */
@Command(
        name = "validator",
        description = "Runs and maintains one validator.",
        subcommands = {JoinCommand.class, ImportArchiveCommand.class})
public final class ValidatorCommand {
    @Command(
            name = "run",
            description = "Runs one validator in the foreground, until SIGTERM or SIGINT.",
            footer = "%nA failed write or fsync, unless the disk is full, a violated invariant or an exception on"
                    + " any thread logs one error and exits with code 1. Nothing unsaved is ever acknowledged, so"
                    + " SIGKILL is safe too.")
    int runValidator(@Mixin ConfigOption configOption) {
        LibraryPreloader.startPreloading();
        return Validator.run(ValidatorConfig.read(configOption.getFile()), ValidatorExtensions.NONE);
    }

    @Command(
            name = "unmark-recovering",
            description =
                    "Removes the mark from an original data directory. On a restored copy, this can cause a fork.")
    void removeMark(@Mixin ConfigOption configOption) {
        ValidatorConfig config = ValidatorConfig.read(configOption.getFile());
        OfflineStore.removeMark(config.storage().dataDirectory(), config.genesis(), config.validatorIndex());
        System.err.println(config.storage().dataDirectory() + " is not marked as recovering.");
    }

    @Command(
            name = "mark-recovering",
            description = "Marks a data directory that was restored from a backup, so that the validator asks its peers"
                    + " what it may sign.")
    void markRecovering(@Mixin ConfigOption configOption) {
        ValidatorConfig config = ValidatorConfig.read(configOption.getFile());
        OfflineStore.markRecovering(config.storage().dataDirectory(), config.genesis(), config.validatorIndex());
        System.err.println("Marked " + config.storage().dataDirectory() + " as recovering.");
    }

    @Command(name = "init-archive", description = "Marks archive_directory as the archive. Its volume must be mounted.")
    void initializeArchive(
            @Mixin ConfigOption configOption,
            @Option(
                            names = "--new-volume",
                            description =
                                    "Confirms that the validator's earlier archive, if any, is lost and not merely unmounted.")
                    boolean isNewVolume) {
        ValidatorConfig config = ValidatorConfig.read(configOption.getFile());
        markArchive(
                config.storage(),
                config.storage().createSettings(config.genesis(), config.validatorIndex()),
                configOption.getFile(),
                isNewVolume);
    }

    public static void markArchive(
            StorageConfig storage, StoreSettings settings, Path configFile, boolean isNewVolume) {
        checkArchive(storage, configFile);
        ArchiveSetup.initializeArchive(new LocalDisk(storage.dataDirectory()), settings, isNewVolume);
        System.err.println("Marked " + storage.archiveDirectory() + " as the archive.");
    }

    @Command(name = "generate-tls", description = "Writes a new TLS identity that the validator's keys endorse.")
    void generateTlsIdentity(
            @Mixin ConfigOption configOption,
            @Option(names = "--output", required = true, paramLabel = "FILE", description = "The new PEM file.")
                    Path outputFile) {
        ValidatorConfig config = ValidatorConfig.read(configOption.getFile());
        if (config.credentials().wrapper().uri() != null) {
            throw new CommandException("with key_uri, the validator generates a new TLS identity at each start");
        }
        EpochChain epochs = StoredEpochs.readKeyDirectory(config.credentials().epochKeyDirectory(), config.genesis())
                .appendLaterEpochs(config.importedProofs());
        List<SigningKey> keys = config.credentials()
                .listEndorsingKeys(
                        config.validatorIndex(),
                        epochs.getEpochs().reversed().stream().map(Epoch::committee));
        TlsIdentity.generate(config.genesis().computeSigningContext(), config.validatorIndex(), keys)
                .write(outputFile);
        System.err.println("Wrote " + outputFile + ". To use it, set tls_identity_file and restart the validator.");
    }

    static void checkArchive(StorageConfig storage, Path configFile) {
        if (storage.archiveDirectory() == null) {
            throw new CommandException(configFile + ": archive_directory is not set");
        }
        try {
            storage.checkArchiveLocation();
            storage.checkArchiveVolume();
        } catch (IOException exception) {
            throw new CommandException(configFile + ": " + exception.getMessage(), exception);
        }
    }
}
