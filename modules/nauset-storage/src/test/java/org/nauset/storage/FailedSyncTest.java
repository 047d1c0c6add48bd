package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.ForwardingFile;
import org.nauset.storage.disk.LocalDisk;

class FailedSyncTest {
    @Test
    void recordsReplayedAfterAFailedSyncSurviveAPowerLoss(@TempDir Path directory) throws IOException {
        WritebackErrorDisk disk = new WritebackErrorDisk(new LocalDisk(directory));
        try (TestStore store = new TestStore(disk, TestStore.SETTINGS.withSegmentBytes(1 << 20))) {
            store.runRounds(1, 3);
            disk.isSyncFailing = true;
            store.runRounds(4, 4);
            assertThat(store.getExecutors().fatalErrors).hasSize(1);
            disk.isSyncFailing = false;

            store.restartStore();
            store.assertStored(1, 4);
            store.close();
            disk.eraseUnwrittenBytes();
            store.openStore();

            store.assertStored(1, 4);
        }
    }

    /** Like Linux, a failed fsync leaves the dirty bytes readable, and no later fsync writes them. */
    private static final class WritebackErrorDisk extends ForwardingDisk {
        private final Map<String, BitSet> dirtyOffsets = new HashMap<>();
        private final Map<String, BitSet> unwrittenOffsets = new HashMap<>();
        boolean isSyncFailing;

        WritebackErrorDisk(Disk disk) {
            super(disk);
        }

        /** Has the effect of a power loss on the bytes that a failed fsync dropped. */
        void eraseUnwrittenBytes() throws IOException {
            for (String name : disk.listFiles(ROOT)) {
                try (DiskFile file = disk.openForWriting(name)) {
                    for (int offset : unwrittenOffsets.getOrDefault(name, new BitSet()).stream()
                            .toArray()) {
                        file.write(offset, Bytes.wrap(new byte[1]));
                    }
                }
            }
        }

        @Override
        public DiskFile openForWriting(String name) throws IOException {
            BitSet dirty = dirtyOffsets.computeIfAbsent(name, _ -> new BitSet());
            BitSet unwritten = unwrittenOffsets.computeIfAbsent(name, _ -> new BitSet());
            return new ForwardingFile(disk.openForWriting(name)) {
                @Override
                public void write(long offset, Bytes content) throws IOException {
                    file.write(offset, content);
                    dirty.set((int) offset, (int) offset + content.getLength());
                }

                @Override
                public void sync() throws IOException {
                    if (isSyncFailing) {
                        unwritten.or(dirty);
                        dirty.clear();
                        throw new IOException("Input/output error");
                    }
                    unwritten.andNot(dirty);
                    dirty.clear();
                }
            };
        }
    }
}
