package org.nauset.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Locks between processes, each on the byte of a lock file whose offset is a file number. Closing any descriptor releases all of
 * a process's POSIX locks, so they share one, which is open while a lock is held. Thread-safe.
 */
final class FileNumberLocks {
    private final Path lockFile;
    private @Nullable FileChannel sharedChannel;
    private int userCount;

    FileNumberLocks(Path lockFile) {
        this.lockFile = lockFile;
    }

    Closeable acquireLock(long number) throws IOException {
        FileChannel channel = retainChannel();
        try {
            FileLock lock = channel.tryLock(number, 1, false);
            if (lock == null) {
                throw createConflict(number);
            }
            return () -> {
                try (Closeable _ = this::releaseChannel) {
                    lock.release();
                }
            };
        } catch (IOException | OverlappingFileLockException exception) {
            releaseChannel();
            throw exception instanceof IOException failure ? failure : createConflict(number);
        }
    }

    private synchronized FileChannel retainChannel() throws IOException {
        if (sharedChannel == null) {
            sharedChannel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        }
        userCount++;
        return sharedChannel;
    }

    private synchronized void releaseChannel() throws IOException {
        FileChannel channel = sharedChannel;
        if (--userCount == 0 && channel != null) {
            sharedChannel = null;
            channel.close();
        }
    }

    private IOException createConflict(long number) {
        return new IOException("another import or the validator is replacing file number=" + number + " in directory="
                + lockFile.getParent() + "; try again when it has finished");
    }
}
