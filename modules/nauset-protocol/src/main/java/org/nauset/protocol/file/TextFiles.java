package org.nauset.protocol.file;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Set;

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

    /** Creates or replaces {@code file}. */
    public static void writeText(Path file, String text) {
        try {
            Files.writeString(file, text);
        } catch (IOException e) {
            throw new ConfigException(file, e);
        }
    }

    /** Durably creates {@code file} with mode 0600. An existing file is an error, because it may hold a key in use. */
    public static void writeSecretText(Path file, String text) {
        createSecretFile(file, text);
        syncFile(file);
    }

    /** Makes the content and the directory entry of {@code file} durable; each needs its own fsync. */
    public static void syncFile(Path file) {
        Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
        for (Path path : List.of(file, directory)) {
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
                channel.force(true);
            } catch (IOException e) {
                throw new ConfigException(path, e);
            }
        }
    }

    static void createSecretFile(Path file, String text) {
        try (SeekableByteChannel channel = Files.newByteChannel(
                file,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            ByteBuffer content = StandardCharsets.UTF_8.encode(text);
            while (content.hasRemaining()) {
                channel.write(content);
            }
        } catch (IOException e) {
            throw new ConfigException(file, e);
        }
    }
}
