package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.collection.LongRanges;

/** A block file without an index is no proof of a loss. */
class MissingIndexTest extends StoreTestBase {
    @Test
    void archivePrunesNothingWhileItRebuildsItsIndexes() throws IOException {
        StoreSettings settings = initializeArchive(1);
        openStore(settings);
        fixture.runRounds(1, 305);
        closeStore();
        deleteIndexes(archiveDisk, "");
        archiveDisk.readFault = (name, _, _) -> name.endsWith(".blocks");

        openStore(settings);
        fixture.getStore()
                .setUnobtainableHeights(
                        LongRanges.of(1, fixture.getArchive().getLogHeights().getFirst() - 1));
        assertNothingIsPruned();

        archiveDisk.readFault = TestDisk.NO_READ_FAULT;
        assertNothingIsPruned();
        fixture.assertStored(1, 305);
    }

    @Test
    void archivePrunesNoUnindexedFileBelowItsFirstRequiredHeight() throws IOException {
        StoreSettings settings = initializeArchive(1);
        openStore(settings);
        fixture.runRounds(1, 305);
        closeStore();
        Files.delete(archiveDisk.directory.resolve("00000000/000000000000.index"));
        for (String name : archiveDisk.listNames(".summary")) {
            Files.delete(archiveDisk.directory.resolve(name));
        }
        archiveDisk.readFault = (name, _, _) -> name.endsWith("00.blocks");

        openStore(settings.withArchiveFirstHeight(300));
        fixture.advanceTime(1000);

        assertThat(fixture.getArchive().getFirstRetainedPosition()).isZero();
        assertThat(fixture.getArchive().getAbandonedHeights()).isEqualTo(LongRanges.EMPTY);
    }

    @Test
    void dataDirectoryPrunesNothingWhileItRebuildsItsIndexes() throws IOException {
        replaceDataDisk(TestStore.SETTINGS, 100);
        fixture.backfillGaps();
        fixture.runRounds(101, 120);
        closeStore();
        deleteIndexes(dataDisk, "history/");

        openStore(TestStore.SETTINGS);
        fixture.getStore().setUnobtainableHeights(LongRanges.of(1, 100));

        assertNothingIsPruned();
        fixture.assertStored(1, 120);
    }

    private void assertNothingIsPruned() {
        for (int stepCount = 0; stepCount < 500; stepCount++) {
            assertThat(fixture.getArchive().getFirstRetainedHeight()).isEqualTo(1);
            assertThat(fixture.getArchive().getAbandonedHeights()).isEqualTo(LongRanges.EMPTY);
            fixture.advanceTime(100);
        }
    }

    private static void deleteIndexes(TestDisk disk, String prefix) throws IOException {
        for (String suffix : List.of(".index", ".summary")) {
            for (String name : disk.listNames(suffix)) {
                if (name.startsWith(prefix)) {
                    Files.delete(disk.directory.resolve(name));
                }
            }
        }
    }
}
