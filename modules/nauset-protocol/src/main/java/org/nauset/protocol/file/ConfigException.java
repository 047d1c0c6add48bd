package org.nauset.protocol.file;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A genesis, key or configuration file cannot be used. The message names the file and the cause. */
public final class ConfigException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public ConfigException(String message) {
        super(message);
    }

    public ConfigException(String message, Throwable cause) {
        super(message, cause);
    }

    public ConfigException(Path file, String reason) {
        super(file + ": " + reason);
    }

    public ConfigException(Path file, String reason, Throwable cause) {
        super(file + ": " + reason, cause);
    }

    public ConfigException(Path file, IOException cause) {
        this(file, describeFailure(cause), cause);
    }

    /** Returns the reason of an I/O failure; the message of most file system exceptions is only a path. */
    public static String describeFailure(IOException failure) {
        if (failure instanceof NoSuchFileException) {
            return "no such file or directory";
        } else if (failure instanceof AccessDeniedException) {
            return "permission denied";
        } else if (failure instanceof FileAlreadyExistsException) {
            return "the file already exists";
        } else if (failure instanceof CharacterCodingException) {
            return "the text is not valid UTF-8";
        } else if (failure instanceof FileSystemException exception && exception.getReason() != null) {
            return exception.getReason();
        }
        return String.valueOf(failure.getMessage());
    }
}
