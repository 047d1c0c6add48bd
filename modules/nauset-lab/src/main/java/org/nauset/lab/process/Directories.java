package org.nauset.lab.process;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Operations on the directories that the lab creates. */
public final class Directories {
    private Directories() {}

    /** Deletes a directory tree, if it exists, without following symbolic links. */
    public static void deleteTree(Path directory) throws IOException {
        if (Files.exists(directory, LinkOption.NOFOLLOW_LINKS)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Creates an empty file that survives a power loss of the host. */
    public static void createMarkerFile(Path file) throws IOException {
        Files.write(file, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
        try (FileChannel directory = FileChannel.open(file.toAbsolutePath().resolveSibling("."))) {
            directory.force(true);
        }
    }

    /** Copies a directory tree. An absent source gives an empty copy. */
    static void copyTree(Path sourceDirectory, Path targetDirectory) throws IOException {
        deleteTree(targetDirectory);
        Files.createDirectories(targetDirectory);
        if (Files.exists(sourceDirectory)) {
            for (Path file : MoreFiles.listFiles(sourceDirectory)) {
                Path target = targetDirectory.resolve(file.getFileName());
                if (Files.isDirectory(file)) {
                    copyTree(file, target);
                } else {
                    Files.copy(file, target);
                }
            }
        }
    }
}
