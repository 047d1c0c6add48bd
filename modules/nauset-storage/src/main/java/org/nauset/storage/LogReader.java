package org.nauset.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.index.EntryKey;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.RetainedRange;
import org.nauset.storage.offline.OfflineDirectory;
import org.nauset.storage.recovery.LogTail;

/**
 * Reads the safety records and blocks of data and archive directories, of any format, for an offline audit. It takes no
 * lock and changes nothing, so it can run beside the validator; it sees the files as of {@link #open} and holds none open.
 * A block counts as intact if any directory has an intact copy. Every method throws {@link StorageException} if it cannot
 * read what it needs.
 */
public final class LogReader {
    private interface Lookup<T> {
        @Nullable
        T run(OfflineDirectory directory) throws IOException;
    }

    private final List<OfflineDirectory> directories = new ArrayList<>();
    private final NavigableMap<String, Bytes> safetyRecords = new TreeMap<>();
    private long firstExpectedHeight = Long.MAX_VALUE;

    private LogReader() {}

    public static LogReader open(Genesis genesis, List<Disk> disks) {
        return open(StoreSettings.createDefaults(genesis, 0), disks);
    }

    /** Uses only the genesis and the number of heights per block file from settings. */
    public static LogReader open(StoreSettings settings, List<Disk> disks) {
        LogReader reader = new LogReader();
        for (Disk disk : disks) {
            try {
                reader.addDirectory(settings, disk, disks);
            } catch (IOException | MalformedException exception) {
                throw createException(disk, exception);
            }
        }
        return reader;
    }

    public Map<String, Bytes> getSafetyRecords() {
        return Collections.unmodifiableMap(safetyRecords);
    }

    /** The height from which no block should be missing: 1 with an archive, and otherwise where retention has stopped. */
    public long getFirstExpectedHeight() {
        return firstExpectedHeight;
    }

    /** Reads the table of every file at the first call. */
    public LongRanges readStoredHeights() {
        LongRanges heights = LongRanges.EMPTY;
        for (OfflineDirectory directory : directories) {
            try {
                heights = heights.unite(directory.getHeights());
            } catch (IOException exception) {
                throw createException(directory.getDisk(), exception);
            }
        }
        return heights;
    }

    /** Returns null if the block is not stored. Its content matches its header; the checkpoint's signature is unchecked. */
    public @Nullable CertifiedBlock readBlock(long height) {
        return findFirst(directory -> directory.readBlock(height, BlockRecords::readBlock));
    }

    /** Like {@link #readBlock}, for the block that holds position. */
    public @Nullable CertifiedBlock findBlock(long position) {
        return findFirst(directory -> directory.findBlock(position));
    }

    /** The position of the instruction or cancellation with this sequence number, or null. */
    public @Nullable Long findPositionBySequence(Digest clientId, long sequence) {
        return findFirst(directory -> {
            long position = directory.findPosition(new EntryKey(clientId, false, sequence));
            return position == BlockArchive.NOT_FOUND ? null : position;
        });
    }

    private void addDirectory(StoreSettings settings, Disk disk, List<Disk> allDisks) throws IOException {
        LogDirectory root = LogDirectory.readTree(disk, settings.genesis());
        boolean isArchive = addBlockFiles(settings, root)
                || !root.listing().getNumbers(FileKind.ARCHIVE_MARKER).isEmpty();
        if (isArchive) {
            firstExpectedHeight = 1;
        }
        if (!root.getSegments().isEmpty()) {
            addSegments(root, listPayloadSources(settings.genesis(), allDisks));
            addBlockFiles(
                    settings,
                    LogDirectory.readTree(root.createHistoryFiles(settings).getDisk(), settings.genesis()));
        } else if (!isArchive) {
            throw new IOException("no log found; expected a data or archive directory");
        }
    }

    /** Returns false if there are none. They are searched first, because an archive holds most of the history. */
    private boolean addBlockFiles(StoreSettings settings, LogDirectory root) {
        LongRanges numbers = root.listing().getNumbers(FileKind.BLOCKS);
        StoreFiles files = StoreFiles.createForBlockFiles(root.files().getDisk(), settings);
        directories.addFirst(OfflineDirectory.openBlockFiles(
                root.listing().subdirectories().isEmpty() ? files.withoutSubdirectories() : files,
                numbers,
                settings.fileBlockCount()));
        return !numbers.isEmpty();
    }

    private void addSegments(LogDirectory root, List<OfflineDirectory> payloadSources) throws IOException {
        LongRanges numbers = root.getSegments();
        LogTail tail = LogTail.findTail(root);
        OfflineDirectory segments = OfflineDirectory.openSegments(
                root.files(), numbers.intersect(LongRanges.of(0, tail.getLastSegment())), payloadSources);
        directories.add(segments);
        tail.state().safetyRecords().forEach(safetyRecords::putIfAbsent);
        RetainedRange retained = tail.state().retained();
        firstExpectedHeight = Math.min(firstExpectedHeight, retained.firstHeight());
        // An archive of format 1 holds segments before those that its last state names as retained.
        if (numbers.getFirst() < tail.state().progress().undeleted().firstSegment()
                && !segments.getHeights().isEmpty()) {
            firstExpectedHeight =
                    Math.min(firstExpectedHeight, segments.getHeights().getFirst());
        }
    }

    private static List<OfflineDirectory> listPayloadSources(Genesis genesis, List<Disk> disks) throws IOException {
        List<OfflineDirectory> sources = new ArrayList<>();
        for (Disk disk : disks) {
            LogDirectory root = LogDirectory.readRoot(disk, genesis, StoreFiles.ANY_VALIDATOR);
            sources.add(OfflineDirectory.openSegments(root.files(), root.getSegments(), List.of()));
        }
        return sources;
    }

    /** A failure in one directory counts only if no other has a result. */
    private <T> @Nullable T findFirst(Lookup<T> lookup) {
        StorageException failure = null;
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
        return new StorageException("cannot read directory=" + disk + ": " + cause.getMessage(), cause);
    }
}
