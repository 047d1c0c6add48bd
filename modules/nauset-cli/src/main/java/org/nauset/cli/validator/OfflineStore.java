package org.nauset.cli.validator;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.nauset.cli.CommandException;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.LogStore;
import org.nauset.storage.StoreExecutors;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.LocalDisk;

/** Durable changes to the data directory of a validator that is not running. */
public final class OfflineStore {
    private OfflineStore() {}

    /** Creates the log of a validator whose key has never signed. For any other key, this could cause a fork. */
    public static void initializeStore(Path dataDirectory, Genesis genesis, int validatorIndex) {
        if (Files.exists(dataDirectory)) {
            throw new CommandException(dataDirectory + ": the data directory already exists");
        }
        updateStore(dataDirectory, genesis, validatorIndex, SigningState::initializeStore);
    }

    static void markRecovering(Path dataDirectory, Genesis genesis, int validatorIndex) {
        updateStore(dataDirectory, genesis, validatorIndex, SigningState::markRecovering);
    }

    private static void updateStore(
            Path dataDirectory, Genesis genesis, int validatorIndex, Consumer<ValidatorStore> update) {
        // Closing the store writes and fsyncs on this thread, so no background task needs to run.
        StoreExecutors executors = StoreExecutors.shareExecutor(_ -> {}, failure -> {
            throw new CommandException(dataDirectory + ": " + failure.getMessage(), failure);
        });
        try (LogStore store = LogStore.open(
                new LocalDisk(dataDirectory), StoreSettings.createDefaults(genesis, validatorIndex), executors)) {
            update.accept(store);
        }
    }
}
