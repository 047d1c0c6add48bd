package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.ForwardingDisk;

/** The store writes only to a directory with the marker, and follows the archive through the faults of its volume. */
class ArchiveMountTest extends StoreTestBase {
    @Test
    void createsNoArchiveInAnEmptyMountPoint() throws IOException {
        openStore(TestStore.SETTINGS);
        fixture.runRounds(1, 100);
        Files.createDirectory(archiveDisk.directory);
        StoreSettings settings = TestStore.SETTINGS.withRetention(1, archiveDisk);
        openStore(settings);
        fixture.runRounds(101, 250);

        assertThat(archiveDisk.directory).isEmptyDirectory();
        assertThat(getArchiveStatus().problem()).contains("marker");
        assertThat(fixture.getArchive().getLogHeights()).isEqualTo(LongRanges.of(1, 250));

        LogStore.initializeArchive(settings);
        fixture.runRounds(251, 280);
        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(100);
        fixture.assertStored(1, 280);
    }

    @Test
    void claimsNoBlockThatARevertedVolumeHasLost() throws IOException {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 45);
        TestDisk snapshotDisk = createDisk("snapshot");
        archiveDisk.copyFilesTo(snapshotDisk, "");
        fixture.runRounds(46, 305);

        Files.move(archiveDisk.directory, directory.resolve("reverted"));
        Files.move(snapshotDisk.directory, archiveDisk.directory);
        fixture.advanceTime(2000);

        assertThat(fixture.getArchive().getStoredHeights())
                .isEqualTo(LongRanges.of(1, 39).unite(fixture.getArchive().getLogHeights()));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void leavesTheMountPointEmptyAfterADetachmentAtAnyChange(int changeCount) {
        Path volume = directory.resolve("volume");
        initializeArchive(1);
        Disk detachingDisk = new ForwardingDisk(archiveDisk) {
            private int remainingCount = changeCount;

            @Override
            public DiskFile openForWriting(String name) throws IOException {
                detachIfDue();
                return disk.openForWriting(name);
            }

            @Override
            public void renameFile(String sourceName, String targetName) throws IOException {
                detachIfDue();
                disk.renameFile(sourceName, targetName);
            }

            private void detachIfDue() throws IOException {
                if (--remainingCount == 0) {
                    Files.move(archiveDisk.directory, volume);
                    Files.createDirectory(archiveDisk.directory);
                }
            }
        };
        openStore(TestStore.SETTINGS.withRetention(1, detachingDisk));
        fixture.runRounds(1, 40);

        assertThat(volume).exists();
        assertThat(archiveDisk.directory).isEmptyDirectory();
    }
}
