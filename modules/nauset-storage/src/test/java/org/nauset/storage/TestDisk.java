package org.nauset.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.ForwardingFile;
import org.nauset.storage.disk.LocalDisk;

/** A local directory without fsync, whose reads can fail and whose space can run out. It counts its operations. */
final class TestDisk extends ForwardingDisk {
    /** Decides whether a read of the bytes from offset to endOffset, exclusive, fails. It may also block. */
    interface ReadFault {
        boolean isFailing(String name, long offset, long endOffset);
    }

    static final ReadFault NO_READ_FAULT = (_, _, _) -> false;

    final Path directory;
    volatile ReadFault readFault = NO_READ_FAULT;

    /** At 0, every write fails. */
    long freeBytes = Long.MAX_VALUE;

    long openCount;
    long listingCount;

    TestDisk(Path directory) {
        super(new LocalDisk(directory));
        this.directory = directory;
    }

    /** The relative names of the files with this suffix, in ascending order. */
    List<String> listNames(String suffix) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> directory.relativize(path).toString())
                    .filter(name -> name.endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }

    void copyFilesTo(TestDisk target, String suffix) throws IOException {
        for (String name : listNames(suffix)) {
            Files.createDirectories(target.directory.resolve(name).getParent());
            if (!Files.exists(target.directory.resolve(name))) {
                Files.copy(directory.resolve(name), target.directory.resolve(name));
            }
        }
    }

    /** The file and offset of the block's first payload, in the first file that has it. */
    Map.Entry<String, Integer> findPayload(CertifiedBlock block) throws IOException {
        byte[] payload = block.entries().getFirst().payload().toByteArray();
        for (String name : listNames("")) {
            int offset =
                    com.google.common.primitives.Bytes.indexOf(Files.readAllBytes(directory.resolve(name)), payload);
            if (offset >= 0) {
                return Map.entry(name, offset);
            }
        }
        throw new AssertionError("no file in directory=" + directory + " has a payload of height=" + block.getHeight());
    }

    /** Whether name is still the file that link was created for, and not a replacement on other sectors. */
    boolean isSameFile(String name, Path link) {
        try {
            return Files.isSameFile(directory.resolve(name), link);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void flipPayloadBit(CertifiedBlock block) throws IOException {
        Map.Entry<String, Integer> location = findPayload(block);
        flipBit(location.getKey(), location.getValue());
    }

    void flipBit(String name, int offset) throws IOException {
        byte[] content = Files.readAllBytes(directory.resolve(name));
        content[offset] ^= 1;
        Files.write(directory.resolve(name), content);
    }

    @Override
    public List<String> listFiles(String subdirectory) throws IOException {
        listingCount++;
        return disk.listFiles(subdirectory);
    }

    @Override
    public DiskFile openForReading(String name) throws IOException {
        openCount++;
        return new TestFile(disk.openForReading(name), name);
    }

    @Override
    public DiskFile openForWriting(String name) throws IOException {
        return new TestFile(disk.openForWriting(name), name);
    }

    @Override
    public void syncDirectory(String subdirectory) {}

    @Override
    public void evictCachedPages(String name) {}

    @Override
    public long getFreeBytes() {
        return freeBytes;
    }

    private final class TestFile extends ForwardingFile {
        private final String name;

        TestFile(DiskFile file, String name) {
            super(file);
            this.name = name;
        }

        @Override
        public Bytes read(long offset, int length) throws IOException {
            return readIntoBuffer(offset, length, new byte[length]);
        }

        @Override
        public Bytes readIntoBuffer(long offset, int length, byte[] buffer) throws IOException {
            if (readFault.isFailing(name, offset, offset + length)) {
                throw new IOException("Input/output error");
            }
            return file.readIntoBuffer(offset, length, buffer);
        }

        @Override
        public void write(long offset, Bytes content) throws IOException {
            if (freeBytes == 0) {
                throw new IOException("No space left on device");
            }
            file.write(offset, content);
        }

        @Override
        public void sync() {}
    }
}
