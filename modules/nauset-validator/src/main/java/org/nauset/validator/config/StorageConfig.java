package org.nauset.validator.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.Setting;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.s3.S3Config;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.file.FileKind;

/**
 * Where a validator stores its history, and how much of it.
 *
 * @param retentionBytes the size above which the oldest blocks leave dataDirectory, or StoreSettings.UNLIMITED_RETENTION
 * @param archiveDirectory receives every block from archiveFirstHeight on; null if there is no archive
 * @param objectStore receives the archive's complete files, or null
 * @param minFreeDiskBytes the free space below which submissions are refused
 */
@Setting(
        key = "data_directory",
        defaultValue = "data",
        description = "The log. A missing directory counts as a lost disk.")
@Setting(
        key = "retention_bytes",
        defaultValue = "unlimited",
        description = "The size above which the oldest blocks leave `data_directory`.")
@Setting(
        key = "archive_directory",
        description = "Receives every block, and must be outside `data_directory`. Without it, retention deletes"
                + " this node's only copy.")
@Setting(
        key = "archive_first_height",
        defaultValue = "1",
        description = "The lowest height that the archive must hold.")
@Setting(
        key = "archive_url",
        description = "The S3 bucket to which the archive's files move: `https://HOST[:PORT]/BUCKET[/PREFIX]`."
                + " Requests go to that host alone, without proxies, redirects, instance metadata or AWS"
                + " variables. Plain http is accepted only on loopback.")
@Setting(key = "archive_region", defaultValue = "us-east-1", description = "The bucket's region.")
@Setting(
        key = "archive_credentials_file",
        description = "A TOML file with `access_key_id` and `secret_access_key`, which other users cannot read. A"
                + " change needs no restart.")
@Setting(
        key = "min_free_disk_bytes",
        defaultValue = "1 GiB",
        description =
                "The free space below which submissions are refused. Below half of it, the disk counts as" + " full.")
@Setting(
        key = "block_cache_bytes",
        defaultValue = "64 MiB",
        description = "The heap for the newest blocks, and as much again for recently read ones.")
@Setting(
        key = "scrub_bytes_per_second",
        defaultValue = "32 MiB",
        description = "The rate at which each of the two directories, and the bucket, is read to find damage.")
public record StorageConfig(
        Path dataDirectory,
        long retentionBytes,
        @Nullable Path archiveDirectory,
        @Nullable S3Config objectStore,
        long archiveFirstHeight,
        long minFreeDiskBytes,
        long blockCacheBytes,
        long scrubBytesPerSecond) {

    private static final long MIN_RETENTION_BYTES = 1L << 20;

    public static StorageConfig read(ConfigFile config) {
        Path dataDirectory = config.getPath("data_directory", "data").normalize();
        Path archiveDirectory = config.hasKey("archive_directory")
                ? config.getPath("archive_directory").normalize()
                : null;
        if (archiveDirectory != null && archiveDirectory.startsWith(dataDirectory)) {
            throw config.createError(
                    "archive_directory", "would be lost with the data; expected a path outside data_directory");
        }
        if (archiveDirectory == null && config.hasKey("archive_first_height")) {
            throw config.createError("archive_first_height", "has no effect without archive_directory");
        }
        S3Config objectStore = S3Config.read(config);
        if (archiveDirectory == null && objectStore != null) {
            throw config.createError("archive_url", "needs archive_directory, for the indexes and the newest files");
        }
        return new StorageConfig(
                dataDirectory,
                config.getLong(
                        "retention_bytes", StoreSettings.UNLIMITED_RETENTION, MIN_RETENTION_BYTES, Long.MAX_VALUE),
                archiveDirectory,
                objectStore,
                config.getLong("archive_first_height", 1, 1, ByteReader.MAX_COUNTER),
                config.getLong("min_free_disk_bytes", StoreSettings.DEFAULT_MIN_FREE_DISK_BYTES, 0, Long.MAX_VALUE),
                config.getLong("block_cache_bytes", StoreSettings.DEFAULT_BLOCK_CACHE_BYTES, 1L << 20, 1L << 40),
                config.getLong(
                        "scrub_bytes_per_second", StoreSettings.DEFAULT_SCRUB_BYTES_PER_SECOND, 1L << 10, 1L << 30));
    }

    /** Resolves the symbolic links in the parts of both paths that exist, which blocks on a hung volume. */
    static boolean isInside(Path path, Path directory) throws IOException {
        return path.startsWith(directory)
                || path.toFile()
                        .getCanonicalFile()
                        .toPath()
                        .startsWith(directory.toFile().getCanonicalFile().toPath());
    }

    /** Throws if a symbolic link puts the archive inside dataDirectory. Blocks on a hung volume. */
    public void checkArchiveLocation() throws IOException {
        if (archiveDirectory != null) {
            new ArchiveDisk(archiveDirectory, dataDirectory).checkLocation();
        }
    }

    /** Throws if the archive's directory has no marker, and its volume is evidently not the one that is mounted there. */
    public void checkArchiveVolume() throws IOException {
        if (archiveDirectory != null
                && !Files.exists(archiveDirectory.resolve(FileKind.ARCHIVE_MARKER.formatName(0)))) {
            new ArchiveMountPoint(archiveDirectory, dataDirectory).checkNewArchive();
        }
    }

    public StoreSettings createSettings(Genesis genesis, int validatorIndex) {
        StoreSettings defaults = StoreSettings.createDefaults(genesis, validatorIndex);
        return defaults.withBlockCacheBytes(blockCacheBytes)
                .withRetention(
                        retentionBytes,
                        archiveDirectory == null ? null : new ArchiveDisk(archiveDirectory, dataDirectory))
                .withObjectStorage(objectStore == null ? null : ObjectStorages.createStorage(objectStore, genesis))
                .withArchiveFirstHeight(archiveFirstHeight)
                .withMinFreeDiskBytes(minFreeDiskBytes)
                .withScrub(scrubBytesPerSecond, defaults.scrubPauseMillis());
    }
}
