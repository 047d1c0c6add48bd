package org.nauset.storage;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.ForwardingFile;
import org.nauset.storage.file.FileKind;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files that let a start write after another program has filled the disk. One becomes the new segment, so its space never returns to the
 * file system, where that program would take it.
 */
public final class StartReserve {
    private static final Logger LOGGER = LoggerFactory.getLogger(StartReserve.class);

    private static final List<String> FILE_NAMES = IntStream.range(0, 16)
            .mapToObj(index -> index == 0 ? "reserve" : "reserve-" + index)
            .toList();

    /** Holds the state records of a start and of retention. */
    private static final int FILE_BYTES = 64 << 10;

    private static final long TOTAL_BYTES = (long) FILE_NAMES.size() * FILE_BYTES;

    private StartReserve() {}

    /** Opens the store like {@link LogStore#open}, and creates the missing files when there is space. */
    public static LogStore openStore(Disk disk, StoreSettings settings, StoreExecutors executors) {
        StartDisk startDisk = new StartDisk(disk);
        LogStore store = LogStore.open(startDisk, settings, executors, () -> startDisk.isStarting = false);
        store.runOnceWithFreeSpace(2 * TOTAL_BYTES, () -> writeFiles(disk));
        return store;
    }

    private static void writeFiles(Disk disk) {
        // A file system may compress regular content to nothing.
        Random random = new Random(0);
        try {
            for (String name : FILE_NAMES) {
                byte[] content = new byte[FILE_BYTES];
                random.nextBytes(content);
                try (DiskFile file = disk.openForWriting(name)) {
                    if (file.getSize() < FILE_BYTES) {
                        file.write(0, Bytes.wrap(content));
                        file.sync();
                    }
                }
            }
            disk.syncDirectory(Disk.ROOT);
        } catch (IOException exception) {
            LOGGER.warn("Cannot write the reserve files in directory={}: {}", disk, exception.toString());
        }
    }

    /** Supplies the space for the segments that a start writes. */
    private static final class StartDisk extends ForwardingDisk {
        /** A write that fails again would only give the other files away too. */
        private static final int MAX_DELETION_COUNT = 3;

        private volatile boolean isStarting = true;
        private int deletionCount;

        StartDisk(Disk disk) {
            super(disk);
        }

        /** The rest of a reserve file stays behind the segment's records. It is above the sync point, like a torn write. */
        @Override
        public DiskFile openForWriting(String name) throws IOException {
            if (!isStarting || !name.contains(FileKind.SEGMENT.getSuffix())) {
                return disk.openForWriting(name);
            }
            boolean isPreallocated = !name.endsWith(FileKind.SEGMENT.getSuffix())
                    && disk.getFreeBytes() < TOTAL_BYTES
                    && takeFile(reserveName -> disk.renameFile(reserveName, name));
            return new ForwardingFile(disk.openForWriting(name)) {
                @Override
                public void truncate(long size) throws IOException {
                    if (!isPreallocated) {
                        file.truncate(size);
                    }
                }

                // The old segment's seal may need a new block, as every write does on a copy-on-write file system.
                @Override
                public void write(long offset, Bytes content) throws IOException {
                    while (true) {
                        try {
                            file.write(offset, content);
                            return;
                        } catch (IOException exception) {
                            if (!isStarting
                                    || disk.getFreeBytes() >= TOTAL_BYTES
                                    || deletionCount++ >= MAX_DELETION_COUNT
                                    || !takeFile(disk::deleteFile)) {
                                throw exception;
                            }
                        }
                    }
                }
            };
        }

        private boolean takeFile(FileAction action) throws IOException {
            for (String name : FILE_NAMES) {
                if (disk.hasFile(name)) {
                    action.applyTo(name);
                    return true;
                }
            }
            return false;
        }
    }

    private interface FileAction {
        void applyTo(String name) throws IOException;
    }
}
