package org.nauset.protocol.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.util.Objects;

/** File operations that survive a power loss. A file's content and its directory entry each need an fsync. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Syncs the content of a file, or the entries of a directory. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** After a power loss, {@code targetFile} has its previous content or all of {@code sourceFile}'s. */
    public static void moveFile(Path sourceFile, Path targetFile) throws IOException {
        syncPath(sourceFile);
        Files.move(sourceFile, targetFile, StandardCopyOption.ATOMIC_MOVE);
        syncDirectoryEntry(targetFile);
    }

    /** Creates {@code directory} and its missing ancestors. */
    public static void createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(getParent(directory), attributes);
            // Unlike createDirectory, this accepts a concurrent creation.
            syncDirectoryEntry(Files.createDirectories(directory, attributes));
        }
    }

    static void syncDirectoryEntry(Path path) throws IOException {
        syncPath(getParent(path));
    }

    private static Path getParent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }
}
