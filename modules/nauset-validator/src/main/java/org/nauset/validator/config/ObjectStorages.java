package org.nauset.validator.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.s3.S3Config;
import org.nauset.s3.S3ObjectStore;
import org.nauset.storage.LogReader;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.storage.object.ObjectReader;
import org.nauset.storage.object.ObjectStorage;

/** Connects the store and offline readers to the object store that a configuration names. */
public final class ObjectStorages {
    private ObjectStorages() {}

    /**
     * @param paths data and archive directories, and at most one TOML file with archive_url. If that file's archive_directory exists,
     *     its release records tell how far the bucket must reach.
     */
    public static LogReader openReader(Genesis genesis, List<Path> paths) {
        List<Disk> disks = new ArrayList<>();
        ObjectStorage storage = null;
        Path archiveDirectory = null;
        for (Path path : paths) {
            if (Files.isRegularFile(path) && path.toString().endsWith(".toml")) {
                ConfigFile file = ConfigFile.read(path);
                S3Config config = S3Config.read(file);
                if (config == null || storage != null) {
                    throw file.createError(
                            "archive_url", config == null ? "is missing" : "names a second object store; expected one");
                }
                storage = createStorage(config, genesis);
                archiveDirectory = file.hasKey("archive_directory") ? file.getPath("archive_directory") : null;
            } else {
                disks.add(new LocalDisk(path));
            }
        }
        LogReader reader =
                LogReader.open(StoreSettings.createDefaults(genesis, 0).withObjectStorage(storage), disks);
        if (archiveDirectory != null && Files.isReadable(archiveDirectory)) {
            reader.expectReleasedFiles(new LocalDisk(archiveDirectory));
        }
        return reader;
    }

    /** Makes no request, and holds no thread while it is idle. */
    static ObjectStorage createStorage(S3Config config, Genesis genesis) {
        SigningContext context = genesis.computeSigningContext();
        VerifyingKey key =
                BlsKeys.decodeVerifyingKey(genesis.checkpointPublicKey().toByteArray());
        return new ObjectStorage(
                new S3ObjectStore(config),
                checkpoint -> hasValidSignature(checkpoint, context, key),
                createExecutor("store-objects"),
                createExecutor("store-listing"),
                ObjectReader.READ_AHEAD_EXECUTOR);
    }

    /** The store queues at most one task. */
    private static Executor createExecutor(String threadName) {
        return new ThreadPoolExecutor(
                0,
                1,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(threadName).daemon().factory());
    }

    private static boolean hasValidSignature(Checkpoint checkpoint, SigningContext context, VerifyingKey key) {
        try {
            checkpoint.verifySignature(context, key);
            return true;
        } catch (MalformedException invalidSignature) {
            return false;
        }
    }
}
