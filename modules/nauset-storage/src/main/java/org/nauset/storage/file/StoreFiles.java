package org.nauset.storage.file;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.BadSectorDisk;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.DiskFullException;

/**
 * Opens and creates the files of one log or one set of block files. Each starts with a header that names its format, its
 * cluster and either its validator or the number of heights per block file.
 */
public final class StoreFiles {
    /** For reading the log of any validator of the cluster. */
    public static final int ANY_VALIDATOR = -1;

    /**
     * The version of segments from the activation of protocol version 4 on. It makes release 0.3.0 refuse the directory, whose new
     * records it would take for damage. Every earlier version is read too.
     */
    public static final int FORMAT_VERSION = 4;

    /** The version of segments before that activation, so that a validator can return to release 0.3.0 until then. */
    public static final int COMPATIBLE_SEGMENT_VERSION = 3;

    /** Versions 3 and 4 change only segments and the archive's marker, because a block file has the same bytes at every validator. */
    private static final int NON_SEGMENT_VERSION = 2;

    /** The size of the header record. */
    public static final int HEADER_BYTES = StoredRecord.OVERHEAD_BYTES + 3 * Integer.BYTES + Digest.SIZE_BYTES;

    /** "NAUS" in ASCII. */
    private static final int MAGIC = 0x4E415553;

    /** The header's last field. */
    private record Parameter(String name, int value) {}

    private final Disk disk;
    private final Genesis genesis;
    private final Digest clusterId;
    private final FileKind dataKind;
    private final Parameter parameter;
    private final long firstNestedNumber;
    private final UnwrittenFiles unwrittenFiles;

    private StoreFiles(
            Disk disk,
            Genesis genesis,
            FileKind dataKind,
            Parameter parameter,
            long firstNestedNumber,
            UnwrittenFiles unwrittenFiles) {
        this.unwrittenFiles = unwrittenFiles;
        this.disk = disk;
        this.genesis = genesis;
        this.clusterId = genesis.computeSigningContext().clusterId();
        this.dataKind = dataKind;
        this.parameter = parameter;
        this.firstNestedNumber = firstNestedNumber;
    }

    public static StoreFiles createForBlockFiles(Disk disk, StoreSettings settings) {
        return new StoreFiles(
                disk,
                settings.genesis(),
                FileKind.BLOCKS,
                new Parameter("fileBlockCount", settings.fileBlockCount()),
                0,
                new UnwrittenFiles());
    }

    static StoreFiles createForLog(Disk disk, Genesis genesis, int validatorIndex, long firstNestedNumber) {
        return new StoreFiles(
                disk,
                genesis,
                FileKind.SEGMENT,
                new Parameter("validatorIndex", validatorIndex),
                firstNestedNumber,
                new UnwrittenFiles());
    }

    public StoreFiles withDisk(Disk otherDisk) {
        return new StoreFiles(otherDisk, genesis, dataKind, parameter, firstNestedNumber, unwrittenFiles);
    }

    /** For a scan, which takes a bad sector for damage. */
    public StoreFiles maskBadSectors() {
        return withDisk(new BadSectorDisk(disk));
    }

    /** For a disk whose root is itself one subdirectory of block files. */
    public StoreFiles withoutSubdirectories() {
        return new StoreFiles(disk, genesis, dataKind, parameter, Long.MAX_VALUE, unwrittenFiles);
    }

    /** For a log whose segment with this number has been found in a subdirectory. */
    StoreFiles withNestedNumber(long number) {
        return new StoreFiles(disk, genesis, dataKind, parameter, Math.min(firstNestedNumber, number), unwrittenFiles);
    }

    public Disk getDisk() {
        return disk;
    }

    public ProtocolParameters getParameters() {
        return genesis.parameters();
    }

    /** The kind of the files that hold the blocks. */
    public FileKind getDataKind() {
        return dataKind;
    }

    /** The heights that belong in the data file with this number: any, for a segment. */
    public LongRanges getFileHeights(long number) {
        LongRanges heights = LongRanges.from(1);
        return dataKind == FileKind.SEGMENT
                ? heights
                : LongRanges.of(number).expandValues(parameter.value()).intersect(heights);
    }

    public String formatPath(FileKind kind, long number) {
        String subdirectory = formatSubdirectory(kind, number);
        return (subdirectory.equals(Disk.ROOT) ? "" : subdirectory + "/") + kind.formatName(number);
    }

    public boolean hasFile(FileKind kind, long number) throws IOException {
        return disk.hasFile(formatPath(kind, number));
    }

    /**
     * A damaged or unreadable header is ignored, because every other record has its own checksum.
     *
     * @throws DamageException if the file is missing
     * @throws IOException if the header names another format, cluster or validator
     */
    public RecordFile openFile(FileKind kind, long number) throws IOException {
        RecordFile file;
        try {
            String path = formatPath(kind, number);
            DiskFile unwrittenFile = unwrittenFiles.findFile(path);
            file = new RecordFile(unwrittenFile != null ? unwrittenFile : disk.openForReading(path), kind, number);
        } catch (NoSuchFileException exception) {
            throw new DamageException(kind, number, "the file is missing");
        }
        try {
            StoredRecord header = findHeader(file);
            if (header != null) {
                checkHeader(kind.formatName(number), new ByteReader(header.getBody()));
            }
            return file;
        } catch (IOException | RuntimeException exception) {
            file.close();
            throw exception;
        }
    }

    /** Returns 0 if the file is missing. */
    public long readFileSize(FileKind kind, long number) throws IOException {
        try (RecordFile file = openFile(kind, number)) {
            return file.getSize();
        } catch (DamageException missingFile) {
            return 0;
        }
    }

    /** The format version of a segment, or 0 if it is missing or its header is damaged or unreadable. */
    public int readSegmentVersion(long segment) throws IOException {
        return readFormatVersion(FileKind.SEGMENT, segment);
    }

    /**
     * Makes release 0.3.0 refuse this directory, if it is an archive. That release would take a block of protocol version 4 for
     * damage, and omit it when it rewrites the block's file.
     *
     * @param lockedNumber that of a block file whose lock the caller holds, so that concurrent callers use different temporary files
     */
    public void upgradeArchiveMarker(long lockedNumber) throws IOException {
        if (hasOutdatedArchiveMarker()) {
            publishFile(
                    createBuilder(FileKind.ARCHIVE_MARKER, 0, FORMAT_VERSION),
                    formatTemporaryName(FileKind.ARCHIVE_MARKER, lockedNumber));
        }
    }

    /** True if the directory has a marker that release 0.3.0 accepts, as it does a damaged one. */
    public boolean hasOutdatedArchiveMarker() throws IOException {
        return hasFile(FileKind.ARCHIVE_MARKER, 0) && readFormatVersion(FileKind.ARCHIVE_MARKER, 0) < FORMAT_VERSION;
    }

    private int readFormatVersion(FileKind kind, long number) throws IOException {
        try (RecordFile file = openFile(kind, number)) {
            StoredRecord header = findHeader(file);
            return header == null ? 0 : header.getBody().toByteBuffer().getInt(Integer.BYTES);
        } catch (DamageException missingFile) {
            return 0;
        }
    }

    /** For any kind but a segment. */
    public FileBuilder createBuilder(FileKind kind, long number) {
        return createBuilder(kind, number, NON_SEGMENT_VERSION);
    }

    public FileBuilder createBuilder(FileKind kind, long number, int formatVersion) {
        FileBuilder builder = new FileBuilder(kind, number);
        builder.addRecord(
                RecordType.FILE_HEADER,
                writer -> writer.writeInt(MAGIC)
                        .writeInt(formatVersion)
                        .writeDigest(clusterId)
                        .writeInt(parameter.value()));
        return builder;
    }

    /** Creates or replaces a file atomically and durably, and returns its size. */
    public long publishFile(FileBuilder builder) throws IOException {
        return publishFile(builder, formatTemporaryName(builder.getKind(), builder.getNumber()));
    }

    private long publishFile(FileBuilder builder, String temporaryName) throws IOException {
        try (DiskFile file = disk.openForWriting(temporaryName)) {
            file.truncate(0);
            file.write(0, builder.getContent());
            file.sync();
        } catch (DiskFullException exception) {
            // A partial file would keep the space that retention needs for its state record.
            disk.deleteFile(temporaryName);
            throw exception;
        }
        commitTemporaryFile(temporaryName, builder.getKind(), builder.getNumber());
        return builder.getContent().getLength();
    }

    /**
     * Like {@link #publishFile}, but an index that would take over half of the free space stays in memory, so that reads,
     * retention and starts continue on a full disk. A later process rebuilds it.
     */
    public long publishIndex(FileBuilder builder) throws IOException {
        Bytes content = builder.getContent();
        String path = formatPath(builder.getKind(), builder.getNumber());
        if (disk.getFreeBytes() < 2L * content.getLength() && unwrittenFiles.tryAddFile(path, content)) {
            if (dataKind == FileKind.SEGMENT) {
                disk.deleteFile(path);
            } else {
                // Block files are listed by their indexes, and an empty one counts as damaged.
                try (DiskFile file = disk.openForWriting(path)) {
                    file.truncate(0);
                    file.sync();
                }
            }
            syncDirectoryOf(builder.getKind(), builder.getNumber());
        } else {
            publishFile(builder);
            unwrittenFiles.removeFile(path);
        }
        return content.getLength();
    }

    /** Temporary files lie in the root, where a start finds them without listing the subdirectories. */
    public static String formatTemporaryName(FileKind kind, long number) {
        return kind.formatName(number) + ".tmp";
    }

    /** Durably renames a file whose content is durable. */
    public void commitTemporaryFile(String temporaryName, FileKind kind, long number) throws IOException {
        disk.renameFile(temporaryName, formatPath(kind, number));
        syncDirectoryOf(kind, number);
    }

    public void syncDirectoryOf(FileKind kind, long number) throws IOException {
        disk.syncDirectory(formatSubdirectory(kind, number));
    }

    public void deleteFile(FileKind kind, long number) throws IOException {
        unwrittenFiles.removeFile(formatPath(kind, number));
        disk.deleteFile(formatPath(kind, number));
    }

    public void deleteFileDurably(FileKind kind, long number) throws IOException {
        unwrittenFiles.removeFile(formatPath(kind, number));
        if (hasFile(kind, number)) {
            deleteFile(kind, number);
            syncDirectoryOf(kind, number);
        }
    }

    public void deleteTemporaryFiles(FileListing listing) throws IOException {
        for (String name : listing.temporaryNames()) {
            disk.deleteFile(name);
        }
    }

    public void startWriteback(long segmentNumber) {
        disk.startWriteback(formatPath(FileKind.SEGMENT, segmentNumber));
    }

    /** Frees the page cache of a segment or block file. */
    public void evictDataFile(long number) {
        disk.evictCachedPages(formatPath(dataKind, number));
    }

    private String formatSubdirectory(FileKind kind, long number) {
        return switch (kind) {
            case SNAPSHOT, ARCHIVE_MARKER, END_MARK, STAGED_BLOCKS, IMPORTED_BLOCKS -> Disk.ROOT;
            case SUMMARY ->
                formatSubdirectory(
                        dataKind, FileGroup.decodeSummaryNumber(number).getLastNumber());
            case SEGMENT, BLOCKS, RELEASE_RECORD, DAMAGE_MARK, INDEX ->
                number < firstNestedNumber
                        ? Disk.ROOT
                        : FileListing.formatSubdirectory(number / FileListing.NUMBERS_PER_SUBDIRECTORY);
        };
    }

    private static @Nullable StoredRecord findHeader(RecordFile file) {
        try {
            return file.findRecord(0);
        } catch (IOException readError) {
            return null;
        }
    }

    private void checkHeader(String name, ByteReader header) throws IOException {
        checkHeaderField(name, "magic", header.readInt(), MAGIC);
        int version = header.readInt();
        checkHeaderField(name, "formatVersion", version, Math.clamp(version, 1, FORMAT_VERSION));
        checkHeaderField(name, "clusterId", header.readDigest(), clusterId);
        if (parameter.value() != ANY_VALIDATOR) {
            checkHeaderField(name, parameter.name(), header.readInt(), parameter.value());
        }
    }

    private static void checkHeaderField(String name, String field, Object actual, Object expected) throws IOException {
        if (!actual.equals(expected)) {
            throw new IOException("file=" + name + " has " + field + "=" + actual + "; expected " + expected);
        }
    }
}
