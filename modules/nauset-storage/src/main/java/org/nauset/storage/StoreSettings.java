package org.nauset.storage;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.object.ObjectStorage;

/**
 * The identity and limits of one store.
 *
 * @param segmentBytes the size at which the log moves to the next segment; it bounds the scan at start-up
 * @param blockCacheBytes the limit of the heap that the newest blocks retain, and that of the recently read ones
 * @param retentionBytes the size above which the oldest blocks leave the data directory, or {@link #UNLIMITED_RETENTION}
 * @param archiveDisk receives every block from archiveFirstHeight on; if null, retention deletes the only copy
 * @param objectStorage receives the archive's complete files; if null, they stay in archiveDisk
 * @param fileBlockCount the heights per block file. It is part of the format, so only tests change it.
 * @param minFreeDiskBytes the free space below which the store reports that it is nearly full
 * @param scrubBytesPerSecond the rate of the scrub, for the data directory and for the archive each
 * @param scrubPauseMillis the delay of the scrub after a start and after each pass
 */
public record StoreSettings(
        Genesis genesis,
        int validatorIndex,
        long segmentBytes,
        long blockCacheBytes,
        long retentionBytes,
        @Nullable Disk archiveDisk,
        @Nullable ObjectStorage objectStorage,
        long archiveFirstHeight,
        int fileBlockCount,
        long minFreeDiskBytes,
        long scrubBytesPerSecond,
        long scrubPauseMillis) {

    public static final long UNLIMITED_RETENTION = Long.MAX_VALUE;
    public static final long DEFAULT_SEGMENT_BYTES = 128L << 20;
    public static final long DEFAULT_BLOCK_CACHE_BYTES = 64L << 20;
    public static final long DEFAULT_MIN_FREE_DISK_BYTES = 1L << 30;

    /** Twice the growth of the log under the standard load. */
    public static final long DEFAULT_SCRUB_BYTES_PER_SECOND = 32L << 20;

    /** About 70 MB under the standard load. A file's name is its first height without the last two digits. */
    private static final int FILE_BLOCK_COUNT = 100;

    private static final long SCRUB_PAUSE_MILLIS = 60_000;

    public StoreSettings {
        MalformedException.checkRange("validator_index", validatorIndex, 0, Member.MAX_MEMBER_COUNT - 1L);
        MalformedException.checkRange("segment_bytes", segmentBytes, 1024, 1L << 30);
        MalformedException.checkRange("block_cache_bytes", blockCacheBytes, 0, Long.MAX_VALUE);
        MalformedException.checkRange("retention_bytes", retentionBytes, 1, Long.MAX_VALUE);
        MalformedException.checkRange("min_free_disk_bytes", minFreeDiskBytes, 0, Long.MAX_VALUE);
        MalformedException.checkRange("scrub_bytes_per_second", scrubBytesPerSecond, 1, Long.MAX_VALUE);
    }

    public static StoreSettings createDefaults(Genesis genesis, int validatorIndex) {
        return new StoreSettings(
                genesis,
                validatorIndex,
                DEFAULT_SEGMENT_BYTES,
                DEFAULT_BLOCK_CACHE_BYTES,
                UNLIMITED_RETENTION,
                null,
                null,
                1,
                FILE_BLOCK_COUNT,
                DEFAULT_MIN_FREE_DISK_BYTES,
                DEFAULT_SCRUB_BYTES_PER_SECOND,
                SCRUB_PAUSE_MILLIS);
    }

    /** The free space below which a disk counts as full. The default exceeds the writes that the core can have pending. */
    public long getReserveBytes() {
        return minFreeDiskBytes / 2;
    }

    public StoreSettings withSegmentBytes(long byteCount) {
        return copyWith(copy -> copy.segmentBytes = byteCount);
    }

    public StoreSettings withBlockCacheBytes(long byteCount) {
        return copyWith(copy -> copy.blockCacheBytes = byteCount);
    }

    public StoreSettings withRetention(long byteCount, @Nullable Disk archive) {
        return copyWith(copy -> {
            copy.retentionBytes = byteCount;
            copy.archiveDisk = archive;
        });
    }

    public StoreSettings withObjectStorage(@Nullable ObjectStorage storage) {
        return copyWith(copy -> copy.objectStorage = storage);
    }

    public StoreSettings withArchiveFirstHeight(long height) {
        return copyWith(copy -> copy.archiveFirstHeight = height);
    }

    public StoreSettings withFileBlockCount(int blockCount) {
        return copyWith(copy -> copy.fileBlockCount = blockCount);
    }

    public StoreSettings withMinFreeDiskBytes(long byteCount) {
        return copyWith(copy -> copy.minFreeDiskBytes = byteCount);
    }

    public StoreSettings withScrub(long bytesPerSecond, long pauseMillis) {
        return copyWith(copy -> {
            copy.scrubBytesPerSecond = bytesPerSecond;
            copy.scrubPauseMillis = pauseMillis;
        });
    }

    private StoreSettings copyWith(Consumer<MutableCopy> change) {
        MutableCopy copy = new MutableCopy();
        change.accept(copy);
        return new StoreSettings(
                genesis,
                validatorIndex,
                copy.segmentBytes,
                copy.blockCacheBytes,
                copy.retentionBytes,
                copy.archiveDisk,
                copy.objectStorage,
                copy.archiveFirstHeight,
                copy.fileBlockCount,
                copy.minFreeDiskBytes,
                copy.scrubBytesPerSecond,
                copy.scrubPauseMillis);
    }

    private final class MutableCopy {
        long segmentBytes = segmentBytes();
        long blockCacheBytes = blockCacheBytes();
        long retentionBytes = retentionBytes();

        @Nullable
        Disk archiveDisk = archiveDisk();

        @Nullable
        ObjectStorage objectStorage = objectStorage();

        long archiveFirstHeight = archiveFirstHeight();
        int fileBlockCount = fileBlockCount();
        long minFreeDiskBytes = minFreeDiskBytes();
        long scrubBytesPerSecond = scrubBytesPerSecond();
        long scrubPauseMillis = scrubPauseMillis();
    }
}
