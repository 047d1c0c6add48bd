package org.nauset.http.server;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.DurableFiles;
import org.nauset.protocol.file.TextFiles;

/** The secrets that callers may send in the Authorization header, one per line of a file that they follow. */
public final class BearerToken {
    private static final String SCHEME = "Bearer ";
    private static final int SECRET_BYTES = 32;
    private static final int MAX_FILE_BYTES = 1 << 20;

    private final ReloadedValue<Set<HashCode>> tokens;
    /** The file at the start, if a release up to 0.4.0 has generated it, which wrote no line end. */
    private final @Nullable String unterminatedToken;

    private BearerToken(Path file) {
        String firstText = readFile(file);
        unterminatedToken = firstText.matches("[0-9a-f]{64}") ? firstText : null;
        tokens = new ReloadedValue<>(
                "token",
                () -> List.of(readFile(file)),
                (texts, _) -> parseTokens(file, texts.getFirst()),
                Instant.now());
    }

    public static BearerToken readOrCreate(Path stateDirectory) throws IOException {
        TextFiles.createDirectories(
                stateDirectory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Path file = stateDirectory.resolve("token");
        if (Files.notExists(file)) {
            createFile(stateDirectory, file);
        }
        return new BearerToken(file);
    }

    public void reloadFile(Instant now) {
        tokens.reloadFiles(now);
    }

    private static String readFile(Path file) {
        TextFiles.findPermissionError(file).ifPresent(error -> {
            throw new ConfigException(file, error);
        });
        return TextFiles.readText(file, MAX_FILE_BYTES);
    }

    private Set<HashCode> parseTokens(Path file, String text) {
        if (unterminatedToken != null && text.matches("(?s)" + unterminatedToken + "\\S.*")) {
            throw new ConfigException(
                    file, "text was appended to the last token; expected a line end before the added token");
        }
        List<String> lines =
                text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
        if (lines.isEmpty() || !lines.stream().allMatch(line -> line.matches("[A-Za-z0-9._~+/=-]{32,}"))) {
            throw new ConfigException(
                    file, "expected lines of at least 32 ASCII letters, digits or characters of ._~+/=-");
        }
        return lines.stream().map(BearerToken::hashToken).collect(Collectors.toUnmodifiableSet());
    }

    /** A crash leaves no empty token, and of two concurrent starts the first wins, because a link replaces no file. */
    static void createFile(Path stateDirectory, Path file) throws IOException {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        // A temporary file has mode 0600.
        Path temporaryFile = Files.createTempFile(stateDirectory, ".token", "");
        try {
            DurableFiles.syncPath(
                    Files.writeString(temporaryFile, HexFormat.of().formatHex(secret) + "\n"));
            Files.createLink(file, temporaryFile);
        } catch (FileAlreadyExistsException exception) {
            // The other instance's token is complete.
        } finally {
            Files.delete(temporaryFile);
        }
        DurableFiles.syncPath(stateDirectory);
    }

    boolean matchesHeader(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            return false;
        }
        return tokens.getValue()
                .contains(hashToken(authorization.substring(SCHEME.length()).strip()));
    }

    /** The duration of a lookup by digest reveals nothing about a token. */
    private static HashCode hashToken(String token) {
        return Hashing.sha256().hashString(token, StandardCharsets.UTF_8);
    }
}
