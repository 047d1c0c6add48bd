package org.nauset.storage;

import java.io.IOException;
import java.util.Random;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.file.StoreTasks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file whose deletion lets a start write its new segment after another program has filled the disk. */
public final class StartReserve {
    private static final Logger LOGGER = LoggerFactory.getLogger(StartReserve.class);
    private static final String FILE_NAME = "reserve";

    /** Enough for about a hundred starts. */
    private static final int FILE_BYTES = 1 << 20;

    private StartReserve() {}

    /** Opens the store like {@link LogStore#open}. On a full disk it deletes the file first, and creates it when there is space. */
    public static LogStore openStore(Disk disk, StoreSettings settings, StoreExecutors executors) {
        runChange(disk, () -> {
            if (disk.getFreeBytes() < FILE_BYTES) {
                disk.deleteFile(FILE_NAME);
            }
        });
        LogStore store = LogStore.open(disk, settings, executors);
        store.runOnceWithFreeSpace(2L * FILE_BYTES, () -> runChange(disk, () -> writeFile(disk)));
        return store;
    }

    private static void writeFile(Disk disk) throws IOException {
        try (DiskFile file = disk.openForWriting(FILE_NAME)) {
            if (file.getSize() < FILE_BYTES) {
                // A file system may compress regular content to nothing.
                byte[] content = new byte[FILE_BYTES];
                new Random(0).nextBytes(content);
                file.write(0, Bytes.wrap(content));
                file.sync();
                disk.syncDirectory(Disk.ROOT);
            }
        }
    }

    private static void runChange(Disk disk, StoreTasks.DiskTask change) {
        try {
            change.run();
        } catch (IOException exception) {
            LOGGER.warn("Cannot update file={} in directory={}: {}", FILE_NAME, disk, exception.toString());
        }
    }
}
