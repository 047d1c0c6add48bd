package org.nauset.storage.history;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileBuilder;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.index.BlockIndex;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.FileScan;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.LogCursor;
import org.nauset.storage.object.ContentIdentity;
import org.nauset.storage.object.ObjectDamageException;
import org.nauset.storage.object.ObjectEncoder;
import org.nauset.storage.object.ObjectNames;
import org.nauset.storage.object.ObjectReader;
import org.nauset.storage.object.ObjectStorage;
import org.nauset.storage.object.ObjectStore;
import org.nauset.storage.object.ReleasedFileDisk;

/** Moves one complete block file between the archive directory and the object store. Each operation can be repeated after a crash. */
final class ObjectTransfers {
    private interface BlockConsumer {
        void acceptBlock(CertifiedBlock block) throws IOException;
    }

    private final Genesis genesis;
    private final ObjectStorage storage;
    private final ObjectStore store;
    private final ObjectNames names;

    /** The archive without its released files. */
    private final StoreFiles localFiles;

    private final LongAdder uploadedBytes = new LongAdder();

    ObjectTransfers(StoreSettings settings, ObjectStorage storage, ObjectStore store, StoreFiles localFiles) {
        this.storage = storage;
        this.store = store;
        this.localFiles = localFiles;
        genesis = settings.genesis();
        names = new ObjectNames(genesis);
    }

    long getUploadedBytes() {
        return uploadedBytes.sum();
    }

    /**
     * Uploads a file and its index. Only an object that is damaged or has the same content is replaced, because any other may be the
     * only copy of another history.
     */
    void uploadFile(long number) throws IOException {
        try (DiskFile file = openLocalFile(FileKind.BLOCKS, number)) {
            ObjectEncoder encoder = new ObjectEncoder(file);
            readValidBlocks(localFiles, number, _ -> {});
            String key = formatKey(FileKind.BLOCKS, number);
            ContentIdentity existing = findIdentity(key);
            if (existing != null && !existing.equals(encoder.getIdentity())) {
                throw new IOException("object=" + key + " holds other blocks than the archive's verified file;"
                        + " check it with `nauset audit verify`, and move it out of the bucket");
            }
            try (DiskFile index = openLocalFile(FileKind.INDEX, number)) {
                uploadedBytes.add(new ObjectEncoder(index).uploadTo(store, formatKey(FileKind.INDEX, number)));
            }
            uploadedBytes.add(encoder.uploadTo(store, key));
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
            ContentIdentity identity;
            try (DiskFile file = openLocalFile(FileKind.BLOCKS, number)) {
                identity = ObjectEncoder.computeIdentity(file);
            }
            createReader().checkContent(formatKey(FileKind.BLOCKS, number), identity);
            // Release 0.3.0 would take the file for lost.
            localFiles.upgradeArchiveMarker(number);
            FileBuilder record = localFiles.createBuilder(FileKind.RELEASE_RECORD, number);
            record.addRecord(RecordType.CONTENT_IDENTITY, identity::write);
            localFiles.publishFile(record);
            localFiles.deleteFileDurably(FileKind.BLOCKS, number);
        }
    }

    /** Downloads and verifies a whole file, and publishes it in place of what the archive has of it. */
    void restoreFile(long number, Disk bucket, BlockIndex index) throws IOException {
        try (Closeable _ = localFiles.getDisk().acquireFileLock(number);
                StagedFile staged = new StagedFile(localFiles, FileKind.IMPORTED_BLOCKS, number)) {
            readValidBlocks(localFiles.withDisk(bucket), number, block -> staged.addBlock(new BlockContent(block)));
            staged.publishTo(index);
        }
    }

    /** Reads the whole object, and throws {@link ObjectDamageException} unless it matches its release record. */
    void checkObject(long number) throws IOException {
        new ReleasedFileDisk(localFiles.getDisk(), genesis, store, storage.readAheadExecutor())
                .checkObject(localFiles.formatPath(FileKind.BLOCKS, number));
    }

    /** Requires every block of the file, in ascending order, with valid hashes and a valid signature. */
    private void readValidBlocks(StoreFiles files, long number, BlockConsumer consumer) throws IOException {
        FileTable table = FileScan.scanFile(files, number).getTable();
        LongRanges heights = files.getFileHeights(number);
        if (table.hasDamage()
                || !table.blocks().stream()
                        .map(BlockRow::height)
                        .toList()
                        .equals(heights.streamValues().boxed().toList())) {
            throw new DamageException(FileKind.BLOCKS, number, "it lacks an intact block of heights=" + heights);
        }
        try (LogCursor cursor = new LogCursor(files)) {
            for (BlockRow row : table.blocks()) {
                CertifiedBlock block = BlockRecords.readBlock(cursor, row);
                if (!storage.hasValidSignature().test(block.checkpoint())) {
                    throw new DamageException(
                            FileKind.BLOCKS, number, "the signature at height=" + row.height() + " is invalid");
                }
                consumer.acceptBlock(block);
            }
        }
    }

    private @Nullable ContentIdentity findIdentity(String key) throws IOException {
        try {
            return createReader().readIdentity(key);
        } catch (ObjectDamageException missingOrDamaged) {
            return null;
        }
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
