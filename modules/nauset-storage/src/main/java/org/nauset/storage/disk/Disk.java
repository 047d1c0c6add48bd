package org.nauset.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * One directory tree. Thread-safe. A name may contain subdirectories, separated by slashes; they exist while they hold
 * files. Creations, renames and deletions are durable only after {@link #syncDirectory(String)} of the directory that gains
 * or loses the file; until then a power loss may undo any subset of them.
 */
public interface Disk {
    /** Denotes the top of the tree in place of a subdirectory. */
    String ROOT = "";

    /** The names of the files and directories directly in subdirectory, in any order. Empty if it does not exist. */
    List<String> listFiles(String subdirectory) throws IOException;

    /** @throws NoSuchFileException if the file does not exist */
    DiskFile openForReading(String name) throws IOException;

    /** Opens a file for reading and writing, and creates it empty if it does not exist. */
    DiskFile openForWriting(String name) throws IOException;

    /** Atomically replaces targetName. */
    void renameFile(String sourceName, String targetName) throws IOException;

    /** Does nothing if the file does not exist. */
    void deleteFile(String name) throws IOException;

    void syncDirectory(String subdirectory) throws IOException;

    long getFreeBytes() throws IOException;

    /**
     * Creates the directory if necessary and takes its exclusive lock, which ends with the result or the process.
     *
     * @throws IOException if another store holds the lock
     */
    Closeable acquireLock() throws IOException;

    /**
     * Takes the lock for reading and then replacing the block file with this number. It ends with the result or the process.
     *
     * @throws IOException if another writer holds it
     */
    Closeable acquireFileLock(long number) throws IOException;

    /** A hint that the file is durable and unlikely to be read soon. Does nothing if the file does not exist. */
    default void evictCachedPages(String name) {}

    /** A hint that the file will be synced soon. It does not wait, and makes nothing durable. */
    default void startWriteback(String name) {}

    default boolean hasFile(String name) throws IOException {
        try {
            openForReading(name).close();
            return true;
        } catch (NoSuchFileException exception) {
            return false;
        }
    }
}
