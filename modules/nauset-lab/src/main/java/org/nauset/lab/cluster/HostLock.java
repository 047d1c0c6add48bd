package org.nauset.lab.cluster;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.nauset.admin.CommandException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives one run at a time the data and ports of a validator on a host. The kernel releases the lock when its process
 * ends. The file holds the owner's start time, and is never deleted, because a waiting process has it open.
 */
final class HostLock implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(HostLock.class);

    private final FileChannel channel;

    private HostLock(FileChannel channel) {
        this.channel = channel;
    }

    /**
     * Waits until no other run holds {@code lockFile}.
     *
     * @throws CommandException if the owner has the same {@code startUnixSeconds}
     */
    static HostLock acquireLock(Path lockFile, long startUnixSeconds) throws IOException {
        Files.createDirectories(lockFile.toAbsolutePath().resolveSibling(""));
        FileChannel channel = FileChannel.open(
                lockFile, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            if (channel.tryLock() == null) {
                ByteBuffer content = ByteBuffer.allocate(Long.BYTES);
                channel.read(content, 0);
                long ownerStartUnixSeconds = content.getLong(0);
                if (ownerStartUnixSeconds == startUnixSeconds) {
                    throw new CommandException("another process holds %s and already runs --start-at=%s"
                            .formatted(lockFile, startUnixSeconds));
                }
                LOGGER.info("waiting for the run with --start-at={}, which holds {}", ownerStartUnixSeconds, lockFile);
                channel.lock();
            }
            channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, startUnixSeconds), 0);
            return new HostLock(channel);
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
