package org.nauset.storage;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.disk.BadSectorDisk;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.RemoteReadException;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.TreeListing;
import org.nauset.storage.history.Archive;
import org.nauset.storage.index.EntryKey;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.RetainedRange;
import org.nauset.storage.object.BucketDisk;
import org.nauset.storage.object.ObjectDamageException;
import org.nauset.storage.object.ObjectStorage;
import org.nauset.storage.offline.OfflineDirectory;
import org.nauset.storage.offline.OfflineLog;

/**
 * Reads the safety records and blocks of data and archive directories, of any format, for an offline audit. It takes no
 * lock and changes nothing, so it can run beside the validator. It holds no file open, and follows blocks into the archive.
 * A block counts as intact if any directory has an intact copy. Every method throws {@link StorageException} if it cannot
 * read what it needs.
 */
public final class LogReader {
    private interface Lookup<T> {
        @Nullable
        T run(OfflineDirectory directory) throws IOException;
    }

    private final StoreSettings settings;
    private final List<OfflineLog> logs = new ArrayList<>();

    /** The block files and then the segments of the data directories, and the archives of format 1. */
    private final List<OfflineDirectory> logDirectories = new ArrayList<>();

    private final List<Disk> archiveDisks = new ArrayList<>();
    private final NavigableMap<String, Bytes> safetyRecords = new TreeMap<>();
    private volatile List<OfflineDirectory> archives = List.of();
    private @Nullable LongRanges storedHeights;
    private long lastFileHeight;
    private LongRanges releasedHeights = LongRanges.EMPTY;

    /** The logs as of the latest {@link #isRemoved}. */
    private final List<OfflineLog> currentLogs = new ArrayList<>();

    private LogReader(StoreSettings settings) {
        this.settings = settings;
    }

    public static LogReader open(Genesis genesis, List<Disk> disks) {
        return open(StoreSettings.createDefaults(genesis, 0), disks);
    }

    /**
     * Uses only the genesis, the number of heights per block file and the object store from settings. The store supplies the released
     * files of an archive among disks, and is a further archive.
     */
    public static LogReader open(StoreSettings settings, List<Disk> disks) {
        LogReader reader = new LogReader(settings);
        ObjectStorage storage = settings.objectStorage();
        BucketDisk bucket = storage == null
                ? null
                : new BucketDisk(storage.store(), settings.genesis(), storage.readAheadExecutor());
        List<Disk> maskedDisks = disks.stream()
                .<Disk>map(disk -> new BadSectorDisk(
                        bucket != null ? bucket.addReleasedFiles(disk) : Archive.addReleasedFiles(disk, settings)))
                .toList();
        for (Disk disk : maskedDisks) {
            try {
                reader.addDirectory(disk, maskedDisks);
            } catch (IOException | MalformedException exception) {
                throw createException(disk, exception);
            }
        }
        if (bucket != null) {
            try {
                reader.addDirectory(bucket, List.of());
            } catch (IOException | MalformedException exception) {
                throw createException(bucket, exception);
            }
        }
        return reader;
    }

    /** Expects the files that archiveDisk has released, without reading it otherwise. A bucket alone cannot show where it should end. */
    public synchronized void expectReleasedFiles(Disk archiveDisk) {
        try {
            releasedHeights = new TreeListing(archiveDisk, FileKind.RELEASE_RECORD)
                    .findNumbers(LongRanges.from(0))
                    .expandValues(settings.fileBlockCount())
                    .intersect(LongRanges.from(1));
            lastFileHeight = Math.max(lastFileHeight, releasedHeights.getLast());
        } catch (IOException exception) {
            throw createException(archiveDisk, exception);
        }
    }

    /** The heights of the files of {@link #expectReleasedFiles} that no source stores. */
    public synchronized LongRanges readMissingReleasedHeights() {
        return releasedHeights.subtract(readStoredHeights());
    }

    public Map<String, Bytes> getSafetyRecords() {
        return Collections.unmodifiableMap(safetyRecords);
    }

    /** The height from which no block should be missing: 1 with an archive, and otherwise where retention has stopped. */
    public long getFirstExpectedHeight() {
        return findExpectedRange(logs).firstHeight();
    }

    /** The first position of that height. */
    public long getFirstExpectedPosition() {
        return findExpectedRange(logs).firstPosition();
    }

    /** The height up to which no block should be missing. It exceeds the stored heights if the end is incomplete or damaged. */
    public synchronized long readLastExpectedHeight() {
        long storedHeight = Math.max(0, readStoredHeights().getLast());
        return logs.stream()
                .mapToLong(log -> Math.max(log.getLastHeight(), log.hasDamagedEnd() ? storedHeight + 1 : 0))
                .reduce(Math.max(storedHeight, lastFileHeight), Math::max);
    }

    /** True if there is no archive, and retention has removed height by now. */
    public synchronized boolean isRemoved(long height) {
        if (archiveDisks.isEmpty() && height >= findExpectedRange(currentLogs).firstHeight()) {
            currentLogs.replaceAll(this::refreshLog);
        }
        return height < findExpectedRange(currentLogs).firstHeight();
    }

    /** Reads the table of every file at the first call. The archives come last, because blocks move there. */
    public synchronized LongRanges readStoredHeights() {
        if (storedHeights == null) {
            LongRanges logHeights = readHeights(logDirectories, LongRanges.EMPTY);
            List<OfflineDirectory> listedArchives = listArchives();
            storedHeights = readHeights(listedArchives, logHeights);
            lastFileHeight = listedArchives.stream()
                    .mapToLong(LogReader::readLastFileHeight)
                    .reduce(lastFileHeight, Math::max);
        }
        return storedHeights;
    }

    /** The stored heights within range. It reads no table of a block file outside of it. */
    public LongRanges readStoredHeights(LongRanges range) {
        LongRanges skippedHeights = LongRanges.from(1).subtract(range);
        return readHeights(listArchives(), readHeights(logDirectories, skippedHeights))
                .intersect(range);
    }

    /** Returns null if the block is not stored. Its content matches its header; the checkpoint's signature is unchecked. */
    public @Nullable CertifiedBlock readBlock(long height) {
        return findFirst(directory -> directory.readBlock(height, BlockRecords::readBlock), () -> archives);
    }

    /** Like {@link #readBlock}, for the block that holds position. */
    public @Nullable CertifiedBlock findBlock(long position) {
        return findFirst(directory -> directory.findBlock(position), this::listArchives);
    }

    /** The position of the instruction or cancellation with this sequence number, or null. */
    public @Nullable Long findPositionBySequence(Digest clientId, long sequence) {
        return findFirst(
                directory -> {
                    long position = directory.findPosition(new EntryKey(clientId, false, sequence));
                    return position == BlockArchive.NOT_FOUND ? null : position;
                },
                this::listArchives);
    }

    private void addDirectory(Disk disk, List<Disk> allDisks) throws IOException {
        LogDirectory root = LogDirectory.readTree(disk, settings.genesis());
        boolean isArchive = !root.listing().getNumbers(FileKind.BLOCKS).isEmpty()
                || !root.listing().getNumbers(FileKind.ARCHIVE_MARKER).isEmpty();
        if (isArchive) {
            archiveDisks.add(disk);
            archives = Stream.concat(archives.stream(), Stream.of(openBlockFiles(root)))
                    .toList();
        }
        if (!root.getSegments().isEmpty()) {
            OfflineLog log = OfflineLog.readLog(root);
            logs.add(log);
            currentLogs.add(log);
            log.tail().state().safetyRecords().forEach(safetyRecords::putIfAbsent);
            logDirectories.addFirst(openBlockFiles(
                    LogDirectory.readTree(root.createHistoryFiles(settings).getDisk(), settings.genesis())));
            logDirectories.add(OfflineDirectory.openSegments(
                    root.files(), log.getSegments(), listPayloadSources(settings.genesis(), allDisks)));
        } else if (!isArchive) {
            throw new IOException(
                    disk instanceof BucketDisk
                            ? "the bucket lists no block file of this cluster"
                            : "no log found; expected a data or archive directory");
        }
    }

    private static long readLastFileHeight(OfflineDirectory archive) {
        try {
            return archive.readLastFileHeight();
        } catch (IOException exception) {
            throw createException(archive.getDisk(), exception);
        }
    }

    private OfflineDirectory openBlockFiles(LogDirectory root) {
        LongRanges numbers = root.listing().getNumbers(FileKind.BLOCKS);
        StoreFiles files = StoreFiles.createForBlockFiles(root.files().getDisk(), settings);
        boolean isSubdirectory =
                !numbers.isEmpty() && root.listing().subdirectories().isEmpty();
        return OfflineDirectory.openBlockFiles(
                isSubdirectory ? files.withoutSubdirectories() : files, numbers, settings.fileBlockCount());
    }

    private List<OfflineDirectory> listArchives() {
        List<OfflineDirectory> listedArchives = new ArrayList<>();
        for (Disk disk : archiveDisks) {
            try {
                listedArchives.add(openBlockFiles(LogDirectory.readTree(disk, settings.genesis())));
            } catch (IOException exception) {
                throw createException(disk, exception);
            }
        }
        archives = listedArchives;
        return listedArchives;
    }

    /** Scans the end of the log again only if its files have changed. */
    private OfflineLog refreshLog(OfflineLog log) {
        Disk disk = log.root().files().getDisk();
        try {
            LogDirectory root = LogDirectory.readEnds(disk, settings.genesis(), StoreFiles.ANY_VALIDATOR);
            return root.listing().equals(log.root().listing()) ? log : OfflineLog.readLog(root);
        } catch (IOException | MalformedException exception) {
            throw createException(disk, exception);
        }
    }

    private RetainedRange findExpectedRange(List<OfflineLog> sourceLogs) {
        return archiveDisks.isEmpty()
                ? sourceLogs.stream()
                        .map(OfflineLog::getExpectedRange)
                        .min(Comparator.comparingLong(RetainedRange::firstHeight))
                        .orElse(RetainedRange.EVERYTHING)
                : RetainedRange.EVERYTHING;
    }

    /** Skips a block file whose heights are all known, which spares a request for each object that a directory has too. */
    private static LongRanges readHeights(List<OfflineDirectory> directories, LongRanges knownHeights) {
        LongRanges heights = knownHeights;
        for (OfflineDirectory directory : directories) {
            try {
                heights = heights.unite(directory.omitFilesWithin(heights).getHeights());
            } catch (IOException exception) {
                throw createException(directory.getDisk(), exception);
            }
        }
        return heights;
    }

    private static List<OfflineDirectory> listPayloadSources(Genesis genesis, List<Disk> disks) throws IOException {
        List<OfflineDirectory> sources = new ArrayList<>();
        for (Disk disk : disks) {
            LogDirectory root = LogDirectory.readRoot(disk, genesis, StoreFiles.ANY_VALIDATOR);
            sources.add(OfflineDirectory.openSegments(root.files(), root.getSegments(), List.of()));
        }
        return sources;
    }

    /**
     * Searches the archives first, because they hold most of the history, and again last, because retention may have moved the
     * block meanwhile. A failure in one directory counts only if no other has a result.
     */
    private <T> @Nullable T findFirst(Lookup<T> lookup, Supplier<List<OfflineDirectory>> laterArchives) {
        StorageException failure = null;
        Iterable<OfflineDirectory> directories = Iterables.concat(
                archives, logDirectories, () -> laterArchives.get().iterator());
        for (OfflineDirectory directory : directories) {
            try {
                T result = lookup.run(directory);
                if (result != null) {
                    return result;
                }
            } catch (IOException exception) {
                failure = createException(directory.getDisk(), exception);
            }
        }
        if (failure != null) {
            throw failure;
        }
        return null;
    }

    private static StorageException createException(Disk disk, Exception cause) {
        String message = "cannot read directory=" + disk + ": " + cause.getMessage();
        boolean isOutage = !ObjectDamageException.isCauseOf(cause)
                && (hasCause(cause, RemoteReadException.class)
                        || (disk instanceof BucketDisk
                                && cause instanceof IOException
                                && !hasCause(cause, DamageException.class)));
        return isOutage ? new ObjectStoreOutageException(message, cause) : new StorageException(message, cause);
    }

    private static boolean hasCause(Exception exception, Class<? extends Exception> type) {
        return Throwables.getCausalChain(exception).stream().anyMatch(type::isInstance);
    }
}
