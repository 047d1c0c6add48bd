package org.nauset.validator.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ArchiveMountPointTest {
    private static final String ROOT_ENTRY = "/dev/sda / ext4 rw 0 0\n";
    private static final String VOLUME_ENTRY = "UUID=1\t/missing/bank\\040archive/  xfs  nofail 0 2\n";

    @TempDir
    Path directory;

    private ArchiveMountPoint mountPoint;

    @BeforeEach
    void createMountPoint() throws IOException {
        mountPoint = new ArchiveMountPoint(
                Path.of("/missing/bank archive/nauset"),
                directory,
                directory.resolve("fstab"),
                directory.resolve("mounts"));
        writeTable("mounts", ROOT_ENTRY);
    }

    @Test
    void refusesAConfiguredVolumeThatIsNotMounted() throws IOException {
        writeTable("fstab", ROOT_ENTRY + "#" + VOLUME_ENTRY + "/dev/sdc /missing/bank ext4 rw 0 0\n");
        assertThatCode(mountPoint::checkNewArchive).doesNotThrowAnyException();

        writeTable("fstab", ROOT_ENTRY + VOLUME_ENTRY);
        assertThatThrownBy(mountPoint::checkNewArchive)
                .hasMessageContainingAll("mountPoint=/missing/bank archive ", "not mounted");

        writeTable("mounts", ROOT_ENTRY + VOLUME_ENTRY);
        assertThatCode(mountPoint::checkNewArchive).doesNotThrowAnyException();
    }

    /** The volume is neither mounted nor configured yet, so the archive would start on the root file system. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void refusesAFirstArchiveWhoseVolumeIsMountedLater() throws IOException {
        writeTable("fstab", ROOT_ENTRY);

        assertThatThrownBy(mountPoint::checkNewArchive);
    }

    @Test
    void refusesAVolumeThatHidesTheArchive() throws IOException {
        mountPoint.writeRecord();
        assertThatCode(mountPoint::checkNewArchive).doesNotThrowAnyException();

        writeTable("mounts", ROOT_ENTRY + VOLUME_ENTRY);
        assertThatThrownBy(mountPoint::checkNewArchive).hasMessageContaining("now hides it");
    }

    @Test
    void refusesTheMountPointOfAReplacedVolume() throws IOException {
        writeTable("mounts", ROOT_ENTRY + VOLUME_ENTRY);
        mountPoint.writeRecord();

        writeTable("mounts", ROOT_ENTRY);
        assertThatThrownBy(mountPoint::checkNewArchive).hasMessageContaining("not mounted");

        Files.delete(directory.resolve("archive-mount-point"));
        assertThatCode(mountPoint::checkNewArchive).doesNotThrowAnyException();
    }

    /** systemd mounts each directory of ReadWritePaths onto itself, which only the service sees. */
    @ParameterizedTest
    @CsvSource({"8:16 /nauset, true", "8:16 /other, false", "8:32 /nauset, false"})
    void ignoresOnlyAMountOfTheDirectoryOntoItself(String deviceAndRoot, boolean isAccepted) throws IOException {
        String volumeInfo = """
                1 0 8:0 / / rw - ext4 /dev/sda rw
                2 1 8:16 / /missing/bank\\040archive rw - xfs /dev/sdb rw
                """;
        writeTable("mounts", ROOT_ENTRY + VOLUME_ENTRY + "/dev/sdb /missing/bank\\040archive/nauset xfs rw 0 0\n");
        writeTable(
                "mountinfo",
                volumeInfo + "3 2 " + deviceAndRoot + " /missing/bank\\040archive/nauset rw - xfs /dev/sdb rw\n");
        mountPoint.writeRecord();

        writeTable("mounts", ROOT_ENTRY + VOLUME_ENTRY);
        writeTable("mountinfo", volumeInfo);

        assertThat(catchThrowable(mountPoint::checkNewArchive) == null).isEqualTo(isAccepted);
    }

    private void writeTable(String name, String content) throws IOException {
        Files.writeString(directory.resolve(name), content);
    }
}
