package org.nauset.validator.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.nauset.protocol.file.DurableFiles;

/**
 * The mount point of the volume that holds the archive. An archive that is created below an unmounted volume's mount point receives
 * the only copy of old blocks, and the mount then hides it.
 */
final class ArchiveMountPoint {
    /** @param root the directory of the device that appears at mountPoint */
    private record Mount(String device, String root, String mountPoint) {
        /** True if outer, which is mounted higher up, has the same directory at this mount point. */
        boolean isShownBy(Mount outer) {
            return device.equals(outer.device)
                    && mountPoint.length() > outer.mountPoint.length()
                    && Path.of(root).equals(Path.of(outer.root, mountPoint.substring(outer.mountPoint.length())));
        }
    }

    /** In the data directory: the archive's path and its mount point, on two lines. */
    private static final String RECORD_NAME = "archive-mount-point";

    private static final Pattern ENTRY_PATTERN =
            Pattern.compile("^[ \\t]*[^#\\s]\\S*[ \\t]+(/\\S*)", Pattern.MULTILINE);

    /** The start of a line of proc_pid_mountinfo(5). */
    private static final Pattern MOUNT_PATTERN =
            Pattern.compile("^\\d+ \\d+ (\\S+) (/\\S*) (/\\S*)", Pattern.MULTILINE);

    private static final Pattern ESCAPE_PATTERN = Pattern.compile("\\\\([0-7]{3})");

    private final Path archiveDirectory;
    private final Path recordFile;
    private final Path configuredTable;
    private final Path mountedTable;

    ArchiveMountPoint(Path archiveDirectory, Path dataDirectory) throws IOException {
        this(archiveDirectory, dataDirectory, Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));
    }

    /** Both tables have the format of fstab(5). A system without one has no entry. */
    ArchiveMountPoint(Path archiveDirectory, Path dataDirectory, Path configuredTable, Path mountedTable)
            throws IOException {
        this.archiveDirectory = archiveDirectory.toFile().getCanonicalFile().toPath();
        this.configuredTable = configuredTable;
        this.mountedTable = mountedTable;
        recordFile = dataDirectory.resolve(RECORD_NAME);
    }

    /** Remembers the volume of an archive that is in use. */
    void writeRecord() throws IOException {
        List<String> lines =
                List.of(archiveDirectory.toString(), findVolumeMountPoint().toString());
        if (!lines.equals(readText(recordFile).lines().toList())) {
            Path temporaryFile = Files.write(recordFile.resolveSibling(RECORD_NAME + ".tmp"), lines);
            DurableFiles.moveFile(temporaryFile, recordFile);
        }
    }

    /** Throws if the directory is not on the volume that is configured for it, or on which its archive was last used. */
    void checkNewArchive() throws IOException {
        Path mountPoint = findVolumeMountPoint();
        Path configuredMountPoint = findMountPoint(configuredTable, Set.of());
        if (Files.exists(mountedTable)
                && !findMountPoint(mountedTable, Set.of()).startsWith(configuredMountPoint)) {
            throw new IOException("archive_directory=" + archiveDirectory + " is on the volume of mountPoint="
                    + configuredMountPoint + " in " + configuredTable + ", which is not mounted. Mount it");
        }
        List<String> lines = readText(recordFile).lines().toList();
        if (lines.size() == 2
                && lines.getFirst().equals(archiveDirectory.toString())
                && !lines.getLast().equals(mountPoint.toString())) {
            throw new IOException("the archive in archive_directory=" + archiveDirectory
                    + " was on the volume of mountPoint=" + lines.getLast()
                    + (mountPoint.startsWith(lines.getLast())
                            ? ", and mountPoint=" + mountPoint
                                    + " now hides it. Stop the node, unmount that, and move the files to it"
                            : ", which is not mounted. Mount it")
                    + ". If that archive is lost, delete file=" + recordFile + " and repeat the command");
        }
    }

    /** The deepest entry of table that contains the archive, or the root. */
    private Path findMountPoint(Path table, Set<Path> ignoredMountPoints) throws IOException {
        return ENTRY_PATTERN
                .matcher(readText(table))
                .results()
                .map(entry -> decodeName(entry.group(1)))
                .filter(this::containsArchive)
                .map(Path::of)
                .filter(mountPoint -> !ignoredMountPoints.contains(mountPoint))
                .max(Comparator.comparingInt(Path::getNameCount))
                .orElse(Path.of("/"));
    }

    /** Ignores a directory that is only mounted onto itself, as systemd does for ReadWritePaths, because only the service sees that. */
    private Path findVolumeMountPoint() throws IOException {
        List<Mount> mounts = MOUNT_PATTERN
                .matcher(readText(mountedTable.resolveSibling("mountinfo")))
                .results()
                .map(entry -> new Mount(entry.group(1), decodeName(entry.group(2)), decodeName(entry.group(3))))
                .filter(mount -> containsArchive(mount.mountPoint()))
                .toList();
        return findMountPoint(
                mountedTable,
                mounts.stream()
                        .filter(mount -> mounts.stream().anyMatch(mount::isShownBy))
                        .map(mount -> Path.of(mount.mountPoint()))
                        .collect(Collectors.toSet()));
    }

    private boolean containsArchive(String name) {
        return (archiveDirectory + "/").startsWith(name.endsWith("/") ? name : name + "/");
    }

    private static String decodeName(String escapedName) {
        return ESCAPE_PATTERN
                .matcher(escapedName)
                .replaceAll(
                        escape -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
    }

    private static String readText(Path file) throws IOException {
        return Files.isReadable(file) ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8) : "";
    }
}
