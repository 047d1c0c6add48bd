package org.nauset.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The union of several directories, which refuses every change. For a repeated name, the first directory counts. */
public final class ReadOnlyDisk implements Disk {
    private final List<Disk> directories;

    public ReadOnlyDisk(List<Disk> directories) {
        this.directories = List.copyOf(directories);
    }

    @Override
    public List<String> listFiles(String subdirectory) throws IOException {
        Set<String> names = new TreeSet<>();
        for (Disk directory : directories) {
            names.addAll(directory.listFiles(subdirectory));
        }
        return List.copyOf(names);
    }

    @Override
    public DiskFile openForReading(String name) throws IOException {
        NoSuchFileException failure = new NoSuchFileException(name);
        for (Disk directory : directories) {
            try {
                return directory.openForReading(name);
            } catch (NoSuchFileException exception) {
                failure.addSuppressed(exception);
            }
        }
        throw failure;
    }

    @Override
    public DiskFile openForWriting(String name) throws IOException {
        throw createRefusal();
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        throw createRefusal();
    }

    @Override
    public void deleteFile(String name) throws IOException {
        throw createRefusal();
    }

    @Override
    public void syncDirectory(String subdirectory) throws IOException {
        throw createRefusal();
    }

    @Override
    public long getFreeBytes() {
        return 0;
    }

    @Override
    public Closeable acquireLock() throws IOException {
        throw createRefusal();
    }

    @Override
    public Closeable acquireFileLock(long number) throws IOException {
        throw createRefusal();
    }

    @Override
    public String toString() {
        return directories.stream().map(Disk::toString).collect(Collectors.joining(", "));
    }

    private IOException createRefusal() {
        return new IOException("directory=" + this + " is open for reading only");
    }
}
