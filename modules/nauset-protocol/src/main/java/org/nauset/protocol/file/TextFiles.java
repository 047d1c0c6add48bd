package org.nauset.protocol.file;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** Small UTF-8 files. Every failure is a {@link ConfigException}. */
public final class TextFiles {
    private TextFiles() {}

    /** Returns the text of {@code file} without its byte-order mark. */
    public static String readText(Path file, int maxSizeBytes) {
        try (InputStream input = Files.newInputStream(file)) {
            byte[] content = input.readNBytes(maxSizeBytes + 1);
            if (content.length > maxSizeBytes) {
                throw new ConfigException(file, "the file exceeds maxSizeBytes=" + maxSizeBytes);
            }
            return removeByteOrderMark(StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(content))
                    .toString());
        } catch (IOException e) {
            throw new ConfigException(file, e);
        }
    }

    public static String removeByteOrderMark(String text) {
        return text.startsWith("\uFEFF") ? text.substring(1) : text;
    }

    /** Durably and atomically creates or replaces {@code file}. */
    public static void writeText(Path file, String text) {
        Path temporaryFile = file.resolveSibling("." + file.getFileName() + "." + UUID.randomUUID());
        try {
            try {
                Files.writeString(temporaryFile, text, StandardOpenOption.CREATE_NEW);
                DurableFiles.moveFile(temporaryFile, file);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
        } catch (IOException e) {
            throw new ConfigException(file, e);
        }
    }

    /** For the thousands of generated files of a test cluster. A power loss may leave the file empty. */
    public static void writeTextWithoutSync(Path file, String text) {
        try {
            Files.writeString(file, text);
        } catch (IOException e) {
            throw new ConfigException(file, e);
        }
    }

    /** Durably creates {@code directory} and its missing ancestors. */
    public static void createDirectories(Path directory, FileAttribute<?>... attributes) {
        try {
            DurableFiles.createDirectories(directory, attributes);
        } catch (IOException e) {
            throw new ConfigException(directory, e);
        }
    }

    /** Returns the cause if every user may read or replace a secret. Its group may, as container platforms require. */
    public static Optional<String> findPermissionError(Path file) {
        try {
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
            if (permissions.contains(PosixFilePermission.OTHERS_READ)
                    || permissions.contains(PosixFilePermission.OTHERS_WRITE)) {
                return Optional.of("the secret key has permissions=" + PosixFilePermissions.toString(permissions)
                        + ", so other users can read or write it; expected none for others (chmod 600)");
            }
            return Optional.empty();
        } catch (IOException e) {
            throw new ConfigException(file, e);
        }
    }

    /**
     * Durably and atomically creates {@code file} with mode 0600. An existing file is an error, because it may hold a key in
     * use.
     */
    public static void writeSecretText(Path file, String text) {
        // With a fixed name, a repetition removes the copy of the secret that a crash has left.
        Path temporaryFile = file.resolveSibling("." + file.getFileName() + ".tmp");
        try {
            try {
                Files.deleteIfExists(temporaryFile);
                createPrivateFile(temporaryFile, text);
                DurableFiles.syncPath(temporaryFile);
                Files.move(temporaryFile, file);
                DurableFiles.syncDirectoryEntry(file);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
        } catch (IOException e) {
            throw new ConfigException(file, e);
        }
    }

    /** Neither durable nor atomic. */
    static void createSecretFile(Path file, String text) {
        try {
            createPrivateFile(file, text);
        } catch (IOException e) {
            throw new ConfigException(file, e);
        }
    }

    private static void createPrivateFile(Path file, String text) throws IOException {
        try (SeekableByteChannel channel = Files.newByteChannel(
                file,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            ByteBuffer content = StandardCharsets.UTF_8.encode(text);
            while (content.hasRemaining()) {
                channel.write(content);
            }
        }
    }
}
