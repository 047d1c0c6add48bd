package org.nauset.storage.index;

import java.io.Closeable;
import java.io.IOException;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.storage.file.FileBuilder;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.RecordFile;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoredRecord;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.FileTable;

/**
 * An index or summary file. It holds postings records, the records of {@link InboxLocators}, one bucket record of client ranges for each first byte of a client
 * ID, the table and, last, a fixed-size directory of offsets. A summary has no postings, and its coverage as its table.
 */
final class IndexFile implements Closeable {
    private static final int BUCKET_COUNT = 256;
    private static final int TABLE_SLOT = BUCKET_COUNT;
    private static final int DIRECTORY_BYTES = StoredRecord.OVERHEAD_BYTES + (BUCKET_COUNT + 1) * Integer.BYTES;

    private final RecordFile file;
    private final FileKind kind;
    private final long number;
    private final LongRanges permittedHeights;

    IndexFile(StoreFiles files, FileKind kind, long number) throws IOException {
        this.kind = kind;
        this.number = number;
        permittedHeights = files.getFileHeights(number);
        file = files.openFile(kind, number);
    }

    /** Returns the file's size. */
    static long writeIndex(StoreFiles files, FileTable table, MemoryRun run) throws IOException {
        FileBuilder builder = files.createBuilder(FileKind.INDEX, table.number());
        List<ClientRange> ranges = new ArrayList<>();
        for (PostingChunk chunk : run.getChunks()) {
            ranges.add(chunk.createRange(
                    builder.addRecord(RecordType.POSTINGS, writer -> writer.writeFixedBytes(chunk.getPostings()))));
        }
        ranges.addAll(InboxLocators.addRecords(files, table, run.getHeadsByHeight(), builder));
        addDirectory(builder, ranges, builder.addRecord(RecordType.TABLE, table::write));
        return files.publishIndex(builder);
    }

    static void writeSummary(StoreFiles files, long number, Coverage coverage, Collection<ClientRange> ranges)
            throws IOException {
        FileBuilder builder = files.createBuilder(FileKind.SUMMARY, number);
        addDirectory(builder, ranges, builder.addRecord(RecordType.COVERAGE, coverage::write));
        files.publishFile(builder);
    }

    FileTable readTable() throws IOException {
        FileTable table =
                file.readRecord(readDirectory().get(TABLE_SLOT)).decodeBody(RecordType.TABLE, FileTable::read);
        MalformedException.checkRange("number", table.number(), number, number);
        for (BlockRow row : table.blocks()) {
            MalformedException.checkRange("fileNumber", row.getFileNumber(), number, number);
            MalformedException.checkRange(
                    "height", row.height(), permittedHeights.getFirst(), permittedHeights.getLast());
        }
        return table;
    }

    /** @throws MalformedException for a summary of format 1, which has no coverage */
    Coverage readCoverage() throws IOException {
        if (kind == FileKind.SUMMARY) {
            return file.readRecord(readDirectory().get(TABLE_SLOT)).decodeBody(RecordType.COVERAGE, Coverage::read);
        }
        FileTable table = readTable();
        return Coverage.create(number, table.blocks(), table.sizeBytes() + file.getSize());
    }

    /** Returns the file's size. */
    long checkRecords() throws IOException {
        readDirectory();
        return file.checkAllRecords();
    }

    List<ClientRange> readAllRanges() throws IOException {
        IntBuffer directory = readDirectory();
        List<ClientRange> ranges = new ArrayList<>();
        for (int bucketIndex = 0; bucketIndex < BUCKET_COUNT; bucketIndex++) {
            ranges.addAll(readBucket(directory.get(bucketIndex)));
        }
        return ranges;
    }

    /** The ranges that may contain key. */
    List<ClientRange> findRanges(EntryKey key) throws IOException {
        return readBucket(readDirectory().get(getBucketIndex(key.clientId()))).stream()
                .filter(range -> range.mayContain(key))
                .toList();
    }

    StoredRecord readRecord(int offset) throws IOException {
        return file.readRecord(offset);
    }

    long findPosition(EntryKey key) throws IOException {
        for (ClientRange range : findRanges(key)) {
            long position = PostingChunk.findPosition(
                    file.readRecord(range.postingsOffset()).getBody(), key);
            if (position != BlockArchive.NOT_FOUND) {
                return position;
            }
        }
        return BlockArchive.NOT_FOUND;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private IntBuffer readDirectory() throws IOException {
        long offset = file.getSize() - DIRECTORY_BYTES;
        StoredRecord record = file.readRecord(offset);
        if (record.getType() != RecordType.DIRECTORY) {
            throw file.createRecordDamage(offset);
        }
        return record.getBody().toByteBuffer().asIntBuffer();
    }

    private List<ClientRange> readBucket(int offset) throws IOException {
        return offset == 0
                ? List.of()
                : file.readRecord(offset)
                        .decodeBody(
                                RecordType.BUCKET,
                                reader -> reader.readList("rangeCount", Integer.MAX_VALUE, ClientRange::read));
    }

    private static void addDirectory(FileBuilder builder, Collection<ClientRange> ranges, int tableOffset) {
        int[] offsets = new int[BUCKET_COUNT + 1];
        offsets[TABLE_SLOT] = tableOffset;
        ranges.stream()
                .collect(Collectors.groupingBy(
                        range -> getBucketIndex(range.clientId()), TreeMap::new, Collectors.toList()))
                .forEach((bucketIndex, bucket) -> offsets[bucketIndex] =
                        builder.addRecord(RecordType.BUCKET, writer -> writer.writeList(bucket, ClientRange::write)));
        builder.addRecord(RecordType.DIRECTORY, writer -> Arrays.stream(offsets).forEach(writer::writeInt));
    }

    private static int getBucketIndex(Digest clientId) {
        return (int) (clientId.word0() >>> 56);
    }
}
