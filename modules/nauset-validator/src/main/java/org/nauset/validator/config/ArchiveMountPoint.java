package org.nauset.validator.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nauset.protocol.file.DurableFiles;

/**
 * The mount point of the volume that holds the archive. An archive that is created below an unmounted volume's mount point receives
 * the only copy of old blocks, and the mount then hides it.
 */
final class ArchiveMountPoint {
    /** In the data directory: the archive's path and its mount point, on two lines. */
    private static final String RECORD_NAME = "archive-mount-point";

    private static final Pattern ENTRY_PATTERN =
            Pattern.compile("^[ \\t]*[^#\\s]\\S*[ \\t]+(/\\S*)", Pattern.MULTILINE);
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
        List<String> lines = List.of(
                archiveDirectory.toString(), findMountPoint(mountedTable).toString());
        if (!lines.equals(readText(recordFile).lines().toList())) {
            Path temporaryFile = Files.write(recordFile.resolveSibling(RECORD_NAME + ".tmp"), lines);
            DurableFiles.moveFile(temporaryFile, recordFile);
        }
    }

    /** Throws if the directory is not on the volume that is configured for it, or on which its archive was last used. */
    void checkNewArchive() throws IOException {
        Path mountPoint = findMountPoint(mountedTable);
        Path configuredMountPoint = findMountPoint(configuredTable);
        if (Files.exists(mountedTable) && !mountPoint.startsWith(configuredMountPoint)) {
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
    private Path findMountPoint(Path table) throws IOException {
        return ENTRY_PATTERN
                .matcher(readText(table))
                .results()
                .map(entry -> ESCAPE_PATTERN
                        .matcher(entry.group(1))
                        .replaceAll(escape ->
                                Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8)))))
                .filter(name -> (archiveDirectory + "/").startsWith(name.endsWith("/") ? name : name + "/"))
                .map(Path::of)
                .max(Comparator.comparingInt(Path::getNameCount))
                .orElse(Path.of("/"));
    }

    private static String readText(Path file) throws IOException {
        return Files.isReadable(file) ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8) : "";
    }
}
