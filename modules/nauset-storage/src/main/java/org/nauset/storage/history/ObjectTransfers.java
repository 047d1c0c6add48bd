package org.nauset.storage.history;

import java.io.Closeable;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.ReadOnlyDisk;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileBuilder;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.FileScan;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.LogCursor;
import org.nauset.storage.object.ContentIdentity;
import org.nauset.storage.object.ObjectConflictException;
import org.nauset.storage.object.ObjectDamageException;
import org.nauset.storage.object.ObjectEncoder;
import org.nauset.storage.object.ObjectNames;
import org.nauset.storage.object.ObjectReader;
import org.nauset.storage.object.ObjectStorage;
import org.nauset.storage.object.ObjectStore;
import org.nauset.storage.object.PartialObject;
import org.nauset.storage.object.ReleasedFileDisk;

/**
 * Moves one block file between the archive directory and the object store. The file's heights select its object. Each operation can be
 * repeated after a crash.
 */
final class ObjectTransfers {
    private final int fileBlockCount;
    private final Genesis genesis;
    private final ObjectStorage storage;
    private final ObjectStore store;
    private final ObjectNames names;

    /** The archive without its released files. */
    private final StoreFiles localFiles;

    ObjectTransfers(StoreSettings settings, ObjectStorage storage, ObjectStore store, StoreFiles localFiles) {
        this.storage = storage;
        this.store = store;
        this.localFiles = localFiles;
        genesis = settings.genesis();
        fileBlockCount = settings.fileBlockCount();
        names = new ObjectNames(genesis);
    }

    /**
     * Uploads a file, after the index of a complete one or the end mark of an unfinished one. An intact object is not written again, which a bucket may refuse.
     *
     * @param hasConflicted an earlier upload has found other content, so that no damaged reply permits a replacement
     * @throws ObjectConflictException if the object has other content
     */
    void uploadFile(LongRanges heights, boolean hasConflicted) throws IOException {
        long number = getFileNumber(heights);
        try (DiskFile file = openLocalFile(FileKind.BLOCKS, number)) {
            ObjectEncoder encoder = new ObjectEncoder(file);
            try (LogCursor cursor = new LogCursor(localFiles)) {
                for (BlockRow row : scanRows(localFiles, heights)) {
                    readValidBlock(cursor, row);
                }
            }
            String key = formatBlocksKey(heights);
            if (needsUpload(key, encoder.getIdentity(), hasConflicted)) {
                if (isComplete(heights)) {
                    uploadDerivedFile(FileKind.INDEX, number);
                } else if (localFiles.hasFile(FileKind.END_MARK, heights.getLast())) {
                    uploadDerivedFile(FileKind.END_MARK, heights.getLast());
                }
                encoder.uploadTo(store, key);
            }
        } finally {
            localFiles.evictDataFile(number);
        }
    }

    /**
     * Reads the whole object back, and then replaces the file by a release record.
     *
     * @throws ObjectDamageException if the object differs from the file
     */
    void releaseFile(long number) throws IOException {
        try (Closeable _ = localFiles.getDisk().acquireFileLock(number)) {
            ContentIdentity identity = computeLocalIdentity(number);
            createReader().checkContent(formatKey(FileKind.BLOCKS, number), identity);
            FileBuilder record = localFiles.createBuilder(FileKind.RELEASE_RECORD, number);
            record.addRecord(RecordType.CONTENT_IDENTITY, identity::write);
            localFiles.publishFile(record);
            localFiles.deleteFileDurably(FileKind.BLOCKS, number);
        }
    }

    /** Downloads and verifies the object with these heights, and publishes its blocks together with the others of the archive's file. */
    void restoreBlocks(LongRanges objectHeights, BlockFiles target) throws IOException {
        long number = getFileNumber(objectHeights);
        StoreFiles objectFiles = localFiles.withDisk(openObjectAsDisk(formatBlocksKey(objectHeights)));
        try (Closeable _ = localFiles.getDisk().acquireFileLock(number);
                StagedFile staged = new StagedFile(localFiles, FileKind.IMPORTED_BLOCKS, number);
                LogCursor cursor = new LogCursor(objectFiles)) {
            Iterator<BlockRow> rows = scanRows(objectFiles, objectHeights).iterator();
            if (!isComplete(objectHeights)) {
                // An import may have added blocks that the index omits.
                target.refreshIndex(number);
            }
            for (long height : objectHeights.unite(target.getIndexedHeights(number))) {
                BlockContent block = objectHeights.contains(height)
                        ? new BlockContent(readValidBlock(cursor, rows.next()))
                        : target.readForMerge(height);
                if (block != null) {
                    staged.addBlock(block);
                }
            }
            staged.publishTo(target.getIndex());
        }
    }

    /**
     * Reads the whole object, and returns the size of its file.
     *
     * @throws ObjectDamageException unless the object matches its release record, or else the local file
     */
    long checkObject(LongRanges heights, boolean isReleased) throws IOException {
        long number = getFileNumber(heights);
        ContentIdentity identity = isReleased
                ? new ReleasedFileDisk(localFiles.getDisk(), genesis, store, storage.readAheadExecutor())
                        .readIdentity(localFiles.formatPath(FileKind.BLOCKS, number))
                : computeLocalIdentity(number);
        createReader().checkContent(formatBlocksKey(heights), identity);
        return identity.sizeBytes();
    }

    private boolean needsUpload(String key, ContentIdentity identity, boolean hasConflicted) throws IOException {
        String conflict = "holds other blocks than the archive's verified file;"
                + " check it with `nauset audit verify`, and move it out of the bucket";
        try {
            ObjectReader reader = createReader();
            if (!reader.readIdentity(key).equals(identity)) {
                throw new ObjectConflictException(key, conflict);
            }
            reader.checkContent(key, identity);
            return false;
        } catch (ObjectDamageException damage) {
            if (hasConflicted) {
                throw new ObjectConflictException(key, conflict);
            }
            return true;
        }
    }

    /** The file holds no blocks, so any other object is replaced. */
    private void uploadDerivedFile(FileKind kind, long number) throws IOException {
        try (DiskFile file = openLocalFile(kind, number)) {
            ObjectEncoder encoder = new ObjectEncoder(file);
            String key = formatKey(kind, number);
            try {
                createReader().checkContent(key, encoder.getIdentity());
            } catch (ObjectDamageException missingOrDamaged) {
                encoder.uploadTo(store, key);
            }
        }
    }

    /** Requires an undamaged file with exactly these heights, in ascending order. */
    private List<BlockRow> scanRows(StoreFiles files, LongRanges heights) throws IOException {
        long number = getFileNumber(heights);
        FileTable table = FileScan.scanFile(files, number).getTable();
        if (table.hasDamage()
                || !table.blocks().stream()
                        .map(BlockRow::height)
                        .toList()
                        .equals(heights.streamValues().boxed().toList())) {
            throw new DamageException(FileKind.BLOCKS, number, "it lacks an intact block of heights=" + heights);
        }
        return table.blocks();
    }

    /** Requires valid hashes and a valid signature. */
    private CertifiedBlock readValidBlock(LogCursor cursor, BlockRow row) throws IOException {
        CertifiedBlock block = BlockRecords.readBlock(cursor, row);
        if (!storage.hasValidSignature().test(block.checkpoint())) {
            throw new DamageException(
                    FileKind.BLOCKS, row.getFileNumber(), "the signature at height=" + row.height() + " is invalid");
        }
        return block;
    }

    private ContentIdentity computeLocalIdentity(long number) throws IOException {
        try (DiskFile file = openLocalFile(FileKind.BLOCKS, number)) {
            return ObjectEncoder.computeIdentity(file);
        } finally {
            localFiles.evictDataFile(number);
        }
    }

    /** A disk that opens this object for every name. */
    private Disk openObjectAsDisk(String key) {
        ObjectReader reader = createReader();
        return new ForwardingDisk(new ReadOnlyDisk(List.of())) {
            @Override
            public DiskFile openForReading(String name) throws IOException {
                return reader.openFile(key, reader.readIdentity(key));
            }
        };
    }

    private long getFileNumber(LongRanges heights) throws IOException {
        if (heights.isEmpty()) {
            throw new IOException("the file has lost all of its blocks");
        }
        return heights.getFirst() / fileBlockCount;
    }

    private boolean isComplete(LongRanges heights) throws IOException {
        return heights.equals(localFiles.getFileHeights(getFileNumber(heights)));
    }

    private String formatBlocksKey(LongRanges heights) throws IOException {
        String path = localFiles.formatPath(FileKind.BLOCKS, getFileNumber(heights));
        return names.formatKey(
                isComplete(heights)
                        ? path
                        : path + PartialObject.create(heights, fileBlockCount).formatSuffix());
    }

    /** Its cache is empty, so every byte comes from the store. */
    private ObjectReader createReader() {
        return new ObjectReader(store, storage.readAheadExecutor());
    }

    private DiskFile openLocalFile(FileKind kind, long number) throws IOException {
        return localFiles.getDisk().openForReading(localFiles.formatPath(kind, number));
    }

    private String formatKey(FileKind kind, long number) {
        return names.formatKey(localFiles.formatPath(kind, number));
    }
}
