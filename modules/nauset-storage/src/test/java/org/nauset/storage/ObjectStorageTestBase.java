package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.storage.history.HistoryStatus;
import org.nauset.storage.object.ObjectStorage;

/** A store whose archive has an object store in memory. */
abstract class ObjectStorageTestBase extends StoreTestBase {
    final MemoryObjectStore objectStore = new MemoryObjectStore();

    /** While it is set, the transfer executor hangs and only queues its tasks. */
    List<Runnable> heldTransfers;

    /** While it is set, the listing executor hangs and only queues its tasks. */
    List<Runnable> heldListings;

    long forgedHeight;

    final void assertReadableOffline(LogReader reader, long lastHeight) {
        assertThat(reader.getFirstExpectedHeight()).isEqualTo(1);
        assertThat(reader.readStoredHeights()).isEqualTo(LongRanges.of(1, lastHeight));
        for (long height = 1; height <= lastHeight; height++) {
            CertifiedBlock block = fixture.ledger.getBlock(height);
            assertThat(reader.readBlock(height).checkpoint()).isEqualTo(block.checkpoint());
            if (!block.entries().isEmpty()) {
                assertThat(reader.findBlock(block.getHeader().firstPosition()).getHeight())
                        .isEqualTo(height);
            }
        }
    }

    final void assertNothingIsPruned() {
        assertThat(fixture.getArchive().getFirstRetainedPosition()).isZero();
        assertThat(fixture.getArchive().getFirstRetainedHeight()).isEqualTo(1);
        assertThat(fixture.getArchive().getAbandonedHeights()).isEqualTo(LongRanges.EMPTY);
    }

    final LogReader openReader(TestDisk... disks) {
        return LogReader.open(TestStore.SETTINGS.withObjectStorage(createStorage()), List.of(disks));
    }

    final StoreSettings initializeObjects(long retentionBytes) {
        return initializeArchive(retentionBytes).withObjectStorage(createStorage());
    }

    final ObjectStorage createStorage() {
        return new ObjectStorage(
                objectStore,
                checkpoint -> checkpoint.header().height() != forgedHeight,
                task -> {
                    if (heldTransfers != null) {
                        heldTransfers.add(task);
                    } else {
                        task.run();
                    }
                },
                task -> {
                    if (heldListings != null) {
                        heldListings.add(task);
                    } else {
                        task.run();
                    }
                },
                Runnable::run);
    }

    final HistoryStatus.ObjectStatus getObjectStatus() {
        return fixture.getStore().getHistoryStatus().objects();
    }
}
