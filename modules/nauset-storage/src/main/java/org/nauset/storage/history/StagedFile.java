package org.nauset.storage.history;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.Locations;
import org.nauset.storage.file.RecordFile;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoredRecord;
import org.nauset.storage.index.BlockIndex;
import org.nauset.storage.index.MemoryRun;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.LogCursor;

/** A block file under its temporary name. Each block is read back and hashed, so the file needs no trust in its source. */
final class StagedFile implements Closeable {
    /** One fsync of a whole file would delay the log's fsync on the same device. */
    private static final int MAX_UNSYNCED_BYTES = 2 << 20;

    private final StoreFiles files;
    private final long number;
    private final String temporaryName;
    private final DiskFile file;
    private final RecordFile records;
    private final NavigableMap<Long, BlockRow> rows = new TreeMap<>();
    private final MemoryRun postings = new MemoryRun();
    private LongRanges heights = LongRanges.EMPTY;
    private boolean isAscending = true;
    private boolean hasVersion4Block;
    private long sizeBytes;
    private long syncedBytes;

    /** @param temporaryKind distinguishes the two temporary files that a merge needs */
    StagedFile(StoreFiles files, FileKind temporaryKind, long number) throws IOException {
        this.files = files;
        this.number = number;
        temporaryName = StoreFiles.formatTemporaryName(temporaryKind, number);
        file = files.getDisk().openForWriting(temporaryName);
        records = new RecordFile(file, FileKind.BLOCKS, number);
    }

    LongRanges getHeights() {
        return heights;
    }

    boolean isAscending() {
        return isAscending;
    }

    /** @throws DamageException if what was written differs from the block's checkpoint */
    void addBlock(BlockContent block) throws IOException {
        if (sizeBytes == 0) {
            file.truncate(0);
            appendBytes(files.createBuilder(FileKind.BLOCKS, number).getContent());
        }
        BlockRow row = BlockRow.create(block.checkpoint().header(), getEndLocation(), List.of());
        appendRecord(
                RecordType.WHOLE_BLOCK, block.estimateBytes(), writer -> BlockRecords.writeWholeBlock(block, writer));
        postings.addBlock(BlockRecords.verifyRecord(
                new LogCursor(files), row, records.scanValidRecord(Locations.getOffset(row.location()))));
        hasVersion4Block |= block.checkpoint().header().format() != WireFormat.V1;
        isAscending &= row.height() > heights.getLast();
        heights = heights.unite(LongRanges.of(row.height()));
        rows.put(row.height(), row);
        if (sizeBytes - syncedBytes >= MAX_UNSYNCED_BYTES) {
            file.sync();
            syncedBytes = sizeBytes;
        }
    }

    /** Returns null if the block is not staged here. */
    @Nullable
    BlockContent readBlock(long height) throws IOException {
        BlockRow row = rows.get(height);
        return row == null
                ? null
                : BlockRecords.decodeContent(
                        new LogCursor(files), row, records.readRecord(Locations.getOffset(row.location())));
    }

    /** Seals the file, and adds it to index. */
    void publishTo(BlockIndex index) throws IOException {
        sealFile();
        index.putFile(
                new FileTable(number, sizeBytes, 0, List.copyOf(rows.values()), false), postings, this::commitFile);
    }

    /** Appends the seal, with the heights that the file lacks, and checks the file once more. */
    void sealFile() throws IOException {
        appendRecord(RecordType.SEAL, 0, files.getFileHeights(number).subtract(heights)::write);
        file.sync();
        records.checkAllRecords();
    }

    /** Gives the sealed file its final name. */
    void commitFile() throws IOException {
        if (hasVersion4Block) {
            files.upgradeArchiveMarker(number);
        }
        files.commitTemporaryFile(temporaryName, FileKind.BLOCKS, number);
    }

    /** Deletes the file unless it has been published. */
    @Override
    public void close() throws IOException {
        try {
            file.close();
        } finally {
            files.getDisk().deleteFile(temporaryName);
        }
    }

    private long getEndLocation() {
        return Locations.createLocation(number, sizeBytes);
    }

    private void appendRecord(RecordType type, int expectedBodyBytes, Consumer<ByteWriter> bodyWriter)
            throws IOException {
        appendBytes(StoredRecord.encode(type, getEndLocation(), expectedBodyBytes, bodyWriter)
                .encoded());
    }

    private void appendBytes(Bytes content) throws IOException {
        file.write(sizeBytes, content);
        sizeBytes += content.getLength();
    }
}
