package org.nauset.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.disk.DiskFile;

/** Reads and checks the records of one open file. */
public final class RecordFile implements Closeable {
    /** Holds about 20 units at the standard load, and fits in the processor's second-level cache. */
    private static final int SCAN_WINDOW_BYTES = 256 << 10;

    private static final int MAX_READ_ATTEMPTS = 3;

    private final DiskFile file;
    private final FileKind kind;
    private final long number;

    private byte[] scanBuffer = new byte[0];

    /** The bytes of the file from scanOffset on, as the latest scan read found them. */
    private Bytes scanWindow = Bytes.EMPTY;

    private long scanOffset;

    public RecordFile(DiskFile file, FileKind kind, long number) {
        this.file = file;
        this.kind = kind;
        this.number = number;
    }

    public long getSize() throws IOException {
        return file.getSize();
    }

    /** Returns null if no complete, valid record starts at offset. The record has an array of its own. */
    public @Nullable StoredRecord findRecord(long offset) throws IOException {
        int recordBytes = findRecordBytes(offset);
        if (recordBytes < 0) {
            return null;
        }
        StoredRecord record =
                new StoredRecord(Locations.createLocation(number, offset), readBytes(offset, recordBytes));
        return record.encoded().getLength() == recordBytes && record.hasValidChecksum() ? record : null;
    }

    /**
     * Like {@link #findRecord}, for reading a whole file in ascending order without allocating its size. The next call
     * overwrites the record's array.
     */
    public @Nullable StoredRecord scanRecord(long offset) throws IOException {
        long location = Locations.createLocation(number, offset);
        int recordBytes = StoredRecord.findRecordBytes(location, scanBytes(offset, StoredRecord.HEADER_BYTES));
        if (recordBytes >= 0) {
            StoredRecord record = new StoredRecord(location, scanBytes(offset, recordBytes));
            if (record.encoded().getLength() == recordBytes && record.hasValidChecksum()) {
                return record;
            }
        }
        // The window may be older than a concurrent write.
        return findRecord(offset);
    }

    /** Like {@link #scanRecord}, for a record that must be valid. */
    public StoredRecord scanValidRecord(long offset) throws IOException {
        StoredRecord record = scanRecord(offset);
        return record != null ? record : readRecord(offset);
    }

    /** Checks that the file consists of valid records, and returns its size. */
    public long checkAllRecords() throws IOException {
        long offset = 0;
        for (long sizeBytes = getSize(); offset < sizeBytes; ) {
            offset += scanValidRecord(offset).encoded().getLength();
        }
        return offset;
    }

    public StoredRecord readRecord(long offset) throws IOException {
        StoredRecord record = offset < 0 ? null : findRecord(offset);
        if (record == null) {
            throw createRecordDamage(offset);
        }
        return record;
    }

    /** Compares the record at offset with its checksums, in parts of the size of buffer. Returns the record's size. */
    public int checkRecord(long offset, byte[] buffer) throws IOException {
        int recordBytes = findRecordBytes(offset);
        int contentBytes = recordBytes - Integer.BYTES;
        CRC32C checksum = new CRC32C();
        for (int start = 0; start < contentBytes; start += buffer.length) {
            long partOffset = offset + start;
            int partBytes = Math.min(buffer.length, contentBytes - start);
            checksum.update(runRead(partOffset, () -> file.readIntoBuffer(partOffset, partBytes, buffer))
                    .toByteBuffer());
        }
        Bytes expectedChecksum = new ByteWriter(Integer.BYTES)
                .writeInt((int) checksum.getValue())
                .toBytes();
        if (recordBytes < 0 || !readBytes(offset + contentBytes, Integer.BYTES).equals(expectedChecksum)) {
            throw createRecordDamage(offset);
        }
        return recordBytes;
    }

    /** The offset after the record at offset: by its length if that is intact, or else that of the next valid record. */
    public long skipRecord(long offset) throws IOException {
        long sizeBytes = getSize();
        for (long start = offset; start < sizeBytes; start++) {
            int recordBytes = StoredRecord.findRecordBytes(
                    Locations.createLocation(number, start), scanBytes(start, StoredRecord.HEADER_BYTES));
            if (recordBytes > 0 && start == offset) {
                return Math.min(start + recordBytes, sizeBytes);
            }
            if (recordBytes > 0 && start + recordBytes <= sizeBytes && findRecord(start) != null) {
                return start;
            }
        }
        return sizeBytes;
    }

    public DamageException createRecordDamage(long offset) {
        return new DamageException(
                kind, number, "the record at offset=" + offset + " is incomplete or fails its checksum");
    }

    /**
     * True if an interrupted write explains the invalid record at offset: the file ends within it, or its part of some
     * sector is still zero. Altered bytes in a completely written record match neither case.
     */
    public boolean isTornAt(long offset) throws IOException {
        int extentBytes = Math.max(findRecordBytes(offset), StoredRecord.HEADER_BYTES);
        Bytes extent = readBytes(offset, extentBytes);
        if (extent.getLength() < extentBytes) {
            return true;
        }
        Bytes zeroSector = Bytes.wrap(new byte[DiskFile.SECTOR_BYTES]);
        int start = 0;
        while (start < extentBytes) {
            int sectorRemainder = DiskFile.SECTOR_BYTES - (int) ((offset + start) % DiskFile.SECTOR_BYTES);
            int length = Math.min(extentBytes - start, sectorRemainder);
            if (extent.slice(start, length).equals(zeroSector.slice(0, length))) {
                return true;
            }
            start += length;
        }
        // A reader without the lock may have seen a write in progress.
        return findRecord(offset) != null;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private int findRecordBytes(long offset) throws IOException {
        return StoredRecord.findRecordBytes(
                Locations.createLocation(number, offset), readBytes(offset, StoredRecord.HEADER_BYTES));
    }

    private Bytes scanBytes(long offset, int length) throws IOException {
        if (offset < scanOffset || offset + length > scanOffset + scanWindow.getLength()) {
            int windowBytes = Math.max(length, (int) Math.min(SCAN_WINDOW_BYTES, getSize()));
            if (scanBuffer.length < windowBytes) {
                scanBuffer = new byte[Math.max(windowBytes, 2 * scanBuffer.length)];
            }
            scanWindow = runRead(offset, () -> file.readIntoBuffer(offset, windowBytes, scanBuffer));
            scanOffset = offset;
        }
        int start = (int) (offset - scanOffset);
        return scanWindow.slice(start, Math.min(length, scanWindow.getLength() - start));
    }

    /** Checks no checksum. The result is shorter if the file ends. */
    public Bytes readBytes(long offset, int length) throws IOException {
        return runRead(offset, () -> file.read(offset, length));
    }

    private Bytes runRead(long offset, StoreTasks.DiskQuery<Bytes> read) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return read.run();
            } catch (ClosedChannelException exception) {
                throw exception;
            } catch (IOException exception) {
                if (attempt == MAX_READ_ATTEMPTS) {
                    throw new IOException(
                            "reading file=" + kind.formatName(number) + " at offset=" + offset + " failed: "
                                    + exception.getMessage(),
                            exception);
                }
            }
        }
    }
}
