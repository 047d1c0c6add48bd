package org.nauset.storage.object;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.RemoteReadException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.RecordFile;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoredRecord;

/**
 * An archive directory in which each release record stands for its block file, unless that exists locally. Every failure to read
 * the object is a read error and never damage, so no response of the store removes a block from an index.
 */
public final class ReleasedFileDisk extends ForwardingDisk {
    private static final String BLOCKS_SUFFIX = FileKind.BLOCKS.getSuffix();
    private static final String RELEASE_SUFFIX = FileKind.RELEASE_RECORD.getSuffix();

    private final ObjectNames names;
    private final ObjectReader reader;

    /** @param store if null, released files exist but cannot be read */
    public ReleasedFileDisk(Disk disk, Genesis genesis, @Nullable ObjectStore store, Executor readAheadExecutor) {
        this(
                disk,
                new ObjectNames(genesis),
                new ObjectReader(store != null ? store : new UnconfiguredStore(), readAheadExecutor));
    }

    ReleasedFileDisk(Disk disk, ObjectNames names, ObjectReader reader) {
        super(disk);
        this.names = names;
        this.reader = reader;
    }

    @Override
    public List<String> listFiles(String subdirectory) throws IOException {
        return disk.listFiles(subdirectory).stream()
                .flatMap(name -> name.endsWith(RELEASE_SUFFIX)
                        ? Stream.of(name, name.replace(RELEASE_SUFFIX, BLOCKS_SUFFIX))
                        : Stream.of(name))
                .distinct()
                .toList();
    }

    /** The record is durable before the file is deleted, so this order misses neither. */
    @Override
    public DiskFile openForReading(String name) throws IOException {
        try {
            return disk.openForReading(name);
        } catch (NoSuchFileException missingFile) {
            if (!name.endsWith(BLOCKS_SUFFIX)) {
                throw missingFile;
            }
            return reader.openFile(names.formatKey(name), readIdentity(name, RemoteReadException::new));
        }
    }

    /** The content that a released file's object must have. */
    public ContentIdentity readIdentity(String name) throws IOException {
        return readIdentity(name, UnaryOperator.identity());
    }

    /** @param remoteFailureMapper returns what to throw for a failed read of the store */
    private ContentIdentity readIdentity(String name, UnaryOperator<IOException> remoteFailureMapper)
            throws IOException {
        String stem = name.substring(0, name.length() - BLOCKS_SUFFIX.length());
        long number = Long.parseLong(stem.substring(stem.lastIndexOf('/') + 1));
        try (RecordFile file =
                new RecordFile(disk.openForReading(stem + RELEASE_SUFFIX), FileKind.RELEASE_RECORD, number)) {
            StoredRecord record = file.findRecord(StoreFiles.HEADER_BYTES);
            if (record != null) {
                return record.decodeBody(RecordType.CONTENT_IDENTITY, ContentIdentity::read);
            }
        }
        // The record is damaged. The object's own digests and checksums still apply.
        try {
            return reader.readIdentity(names.formatKey(name));
        } catch (IOException exception) {
            throw remoteFailureMapper.apply(exception);
        }
    }

    private static final class UnconfiguredStore implements ObjectStore {
        @Override
        public Bytes readRange(String key, long offset, int length) throws IOException {
            throw createFailure();
        }

        @Override
        public void putObject(String key, long sizeBytes, Bytes md5, Supplier<InputStream> content) throws IOException {
            throw createFailure();
        }

        @Override
        public List<String> listNames(String prefix) throws IOException {
            throw createFailure();
        }

        private static IOException createFailure() {
            return new IOException(
                    "the file has moved to object storage; expected a configuration file with archive_url");
        }
    }
}
