package org.nauset.admin.validator;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.nauset.admin.CommandException;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.LogStore;
import org.nauset.storage.StartReserve;
import org.nauset.storage.StorageException;
import org.nauset.storage.StoreExecutors;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.storage.file.LogDirectory;

/** Durable changes to the data directory of a validator that is not running. */
public final class OfflineStore {
    private OfflineStore() {}

    /** Creates the log of a validator whose key has never signed. For any other key, this could cause a fork. */
    public static void initializeStore(Path dataDirectory, Genesis genesis, int validatorIndex) {
        if (Files.exists(dataDirectory)) {
            throw new CommandException(dataDirectory + ": the data directory already exists");
        }
        completeStore(dataDirectory, genesis, validatorIndex);
    }

    /** The same for a directory that may exist: a mount point, or an interrupted initialization. Keeps a signing record. */
    public static void completeStore(Path dataDirectory, Genesis genesis, int validatorIndex) {
        updateStore(dataDirectory, genesis, validatorIndex, store -> {
            if (!store.getSafetyRecords().containsKey(SigningState.RECORD_KEY)) {
                SigningState.initializeStore(store);
            }
        });
    }

    public static void markRecovering(Path dataDirectory, Genesis genesis, int validatorIndex) {
        checkLogExists(dataDirectory, genesis, validatorIndex);
        try {
            updateStore(dataDirectory, genesis, validatorIndex, SigningState::markRecovering);
        } catch (CommandException | StorageException exception) {
            // The store's own advice may be to restart the validator, which would start a backup without the mark.
            throw new CommandException(
                    dataDirectory + " is not marked: " + Throwables.getRootCause(exception)
                            + ". Do not start the validator on it; repeat this command, or start without a data directory",
                    exception);
        }
    }

    public static void removeMark(Path dataDirectory, Genesis genesis, int validatorIndex) {
        checkLogExists(dataDirectory, genesis, validatorIndex);
        updateStore(dataDirectory, genesis, validatorIndex, store -> {
            if (!SigningState.removeMark(store)) {
                throw new CommandException(
                        dataDirectory
                                + " must recover from its peers: it has no signing record, or a peer has shown an own unit that it lacks");
            }
        });
    }

    public static void updateStore(
            Path dataDirectory, Genesis genesis, int validatorIndex, Consumer<ValidatorStore> update) {
        updateStore(new LocalDisk(dataDirectory), genesis, validatorIndex, update);
    }

    static void updateStore(Disk disk, Genesis genesis, int validatorIndex, Consumer<ValidatorStore> update) {
        // Closing the store writes and fsyncs on this thread, so no background task needs to run.
        StoreExecutors executors = StoreExecutors.shareExecutor(_ -> {}, failure -> {
            throw new CommandException(disk + ": " + failure.getMessage(), failure);
        });
        try (LogStore store = StartReserve.openStore(
                disk, StoreSettings.createDefaults(genesis, validatorIndex).withMinFreeDiskBytes(0), executors)) {
            update.accept(store);
        }
    }

    /** Opening the store would create one, which the volume hides when it is mounted. */
    private static void checkLogExists(Path dataDirectory, Genesis genesis, int validatorIndex) {
        try {
            if (LogDirectory.readEnds(new LocalDisk(dataDirectory), genesis, validatorIndex)
                    .getSegments()
                    .isEmpty()) {
                throw new CommandException(
                        dataDirectory
                                + ": the log does not exist, and nothing was changed. Mount or restore the data directory and repeat this command. A validator that starts without data recovers without a mark");
            }
        } catch (IOException exception) {
            throw new CommandException(dataDirectory + ": cannot list the data directory: " + exception, exception);
        }
    }
}
