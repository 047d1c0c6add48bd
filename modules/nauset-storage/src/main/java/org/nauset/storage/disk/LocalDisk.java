package org.nauset.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.DurableFiles;

/** A directory of the local file system. Only {@link #acquireLock} creates it, for its owner alone. */
public final class LocalDisk implements Disk {
    static final String FILE_LOCKS_NAME = "file-locks";

    private static final String LOCK_FILE_NAME = "lock";

    /** Bounds the direct buffer that the JDK caches for each thread that transfers a heap array. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    /** Closing any descriptor of a file releases this process's POSIX lock, so a locked file is never opened again. */
    private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private final Path directory;
    private final FileNumberLocks fileLocks;

    public LocalDisk(Path directory) {
        this.directory = directory.toAbsolutePath();
        fileLocks = new FileNumberLocks(this.directory.resolve(FILE_LOCKS_NAME));
    }

    @Override
    public List<String> listFiles(String subdirectory) throws IOException {
        try (Stream<Path> paths = Files.list(directory.resolve(subdirectory))) {
            return paths.map(path -> path.getFileName().toString()).toList();
        } catch (NoSuchFileException exception) {
            return List.of();
        } catch (UncheckedIOException exception) {
            throw exception.getCause();
        }
    }

    @Override
    public DiskFile openForReading(String name) throws IOException {
        return new LocalFile(FileChannel.open(directory.resolve(name), StandardOpenOption.READ));
    }

    @Override
    public DiskFile openForWriting(String name) throws IOException {
        createSubdirectories(name);
        return new LocalFile(openWritableChannel(name));
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        createSubdirectories(targetName);
        try {
            Files.move(directory.resolve(sourceName), directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
        } catch (NoSuchFileException missingSource) {
            // The volume may have been detached, and the subdirectory created in its mount point.
            deleteSubdirectoryIfEmpty(targetName);
            throw missingSource;
        }
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
        deleteSubdirectoryIfEmpty(name);
    }

    @Override
    public void syncDirectory(String subdirectory) throws IOException {
        Path path = directory.resolve(subdirectory);
        if (subdirectory.equals(ROOT) || !Files.notExists(path)) {
            DurableFiles.syncPath(path);
        } else {
            syncDirectory(getSubdirectory(subdirectory));
        }
    }

    @Override
    public void evictCachedPages(String name) {
        if ("Linux".equals(System.getProperty("os.name"))) {
            PageCache.evictFile(directory.resolve(name));
        }
    }

    @Override
    public void startWriteback(String name) {
        if (LinuxFunctions.IS_AVAILABLE) {
            PageCache.startWriteback(directory.resolve(name));
        }
    }

    @Override
    public long getFreeBytes() {
        return directory.toFile().getUsableSpace();
    }

    @Override
    public Closeable acquireLock() throws IOException {
        createDirectoryDurably(directory);
        Path realPath = directory.toRealPath();
        if (!LOCKED_DIRECTORIES.add(realPath)) {
            throw new IOException("directory=" + directory + " is locked by another store in this process");
        }
        try {
            FileChannel channel = openLockedChannel();
            return () -> {
                // The descriptor is released even if closing it fails, as on a network volume that has lost its server.
                try {
                    channel.close();
                } finally {
                    LOCKED_DIRECTORIES.remove(realPath);
                }
            };
        } catch (IOException exception) {
            LOCKED_DIRECTORIES.remove(realPath);
            throw exception;
        }
    }

    @Override
    public Closeable acquireFileLock(long number) throws IOException {
        return fileLocks.acquireLock(number);
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    private FileChannel openLockedChannel() throws IOException {
        FileChannel channel = openWritableChannel(LOCK_FILE_NAME);
        try {
            if (channel.tryLock() == null) {
                throw new IOException(
                        "directory=" + directory + " is locked by another process; stop the validator that uses it");
            }
            return channel;
        } catch (IOException exception) {
            channel.close();
            throw exception;
        }
    }

    private FileChannel openWritableChannel(String name) throws IOException {
        return FileChannel.open(
                directory.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    /** A missing root stays missing, because it may be on a volume that is not mounted. */
    private void createSubdirectories(String name) throws IOException {
        if (!getSubdirectory(name).equals(ROOT) && Files.isDirectory(directory)) {
            createDirectoryDurably(directory.resolve(getSubdirectory(name)));
        }
    }

    private void deleteSubdirectoryIfEmpty(String name) {
        String subdirectory = getSubdirectory(name);
        if (!subdirectory.equals(ROOT)) {
            // This fails, as intended, while the subdirectory has another file.
            var _ = directory.resolve(subdirectory).toFile().delete();
        }
    }

    private static String getSubdirectory(String name) {
        return name.substring(0, Math.max(0, name.lastIndexOf('/')));
    }

    private static void createDirectoryDurably(Path path) throws IOException {
        // The log holds every member's payloads.
        DurableFiles.createDirectories(
                path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    private record LocalFile(FileChannel channel) implements DiskFile {
        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public Bytes read(long offset, int length) throws IOException {
            return readIntoBuffer(offset, length, new byte[length]);
        }

        @Override
        public Bytes readIntoBuffer(long offset, int length, byte[] array) throws IOException {
            int totalBytes = 0;
            while (totalBytes < length) {
                int transferBytes = Math.min(length - totalBytes, MAX_TRANSFER_BYTES);
                int readBytes = channel.read(ByteBuffer.wrap(array, totalBytes, transferBytes), offset + totalBytes);
                if (readBytes < 0) {
                    break;
                }
                totalBytes += readBytes;
            }
            return Bytes.wrap(array).slice(0, totalBytes);
        }

        @Override
        public void write(long offset, Bytes content) throws IOException {
            int totalBytes = 0;
            while (totalBytes < content.getLength()) {
                int transferBytes = Math.min(content.getLength() - totalBytes, MAX_TRANSFER_BYTES);
                totalBytes +=
                        channel.write(content.slice(totalBytes, transferBytes).toByteBuffer(), offset + totalBytes);
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
