package org.nauset.http.server;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.DurableFiles;
import org.nauset.protocol.file.TextFiles;

/** The secret that callers send in the Authorization header. */
public final class BearerToken {
    private static final String SCHEME = "Bearer ";
    private static final int SECRET_BYTES = 32;
    private static final int MAX_FILE_BYTES = 1024;

    private final byte[] token;

    private BearerToken(String token) {
        this.token = token.getBytes(StandardCharsets.UTF_8);
    }

    public static BearerToken readOrCreate(Path stateDirectory) throws IOException {
        TextFiles.createDirectories(
                stateDirectory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Path file = stateDirectory.resolve("token");
        if (Files.notExists(file)) {
            createFile(stateDirectory, file);
        }
        TextFiles.findPermissionError(file).ifPresent(error -> {
            throw new ConfigException(file, error);
        });
        String text = TextFiles.readText(file, MAX_FILE_BYTES).strip();
        if (!text.matches("[A-Za-z0-9._~+/=-]{32,}")) {
            throw new ConfigException(
                    file, "expected one line of at least 32 ASCII letters, digits or characters of ._~+/=-");
        }
        return new BearerToken(text);
    }

    /** A crash leaves no empty token, and of two concurrent starts the first wins, because a link replaces no file. */
    static void createFile(Path stateDirectory, Path file) throws IOException {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        // A temporary file has mode 0600.
        Path temporaryFile = Files.createTempFile(stateDirectory, ".token", "");
        try {
            DurableFiles.syncPath(
                    Files.writeString(temporaryFile, HexFormat.of().formatHex(secret)));
            Files.createLink(file, temporaryFile);
        } catch (FileAlreadyExistsException exception) {
            // The other instance's token is complete.
        } finally {
            Files.delete(temporaryFile);
        }
        DurableFiles.syncPath(stateDirectory);
    }

    boolean matchesHeader(@Nullable String authorization) {
        return authorization != null
                && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                && MessageDigest.isEqual(
                        token, authorization.substring(SCHEME.length()).strip().getBytes(StandardCharsets.UTF_8));
    }
}
