package org.nauset.cli.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.nauset.admin.CommandException;
import org.nauset.protocol.encoding.MalformedException;

/** Files with one proof per line. */
public final class LineFiles {
    private LineFiles() {}

    /**
     * Passes each non-blank line to verifier, and returns their count. Fails at the first line that it rejects, and on a
     * file without lines.
     *
     * @param file the file, or "-" for standard input
     * @param contentName what a line holds, for error messages
     */
    public static long verifyLines(Path file, int maxLineBytes, String contentName, Consumer<String> verifier)
            throws IOException {
        long verifiedCount = 0;
        try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
            LineReader reader = new LineReader(input, maxLineBytes);
            for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
                try {
                    verifier.accept(new String(line, StandardCharsets.UTF_8));
                } catch (MalformedException | IllegalArgumentException e) {
                    throw new CommandException(
                            "line %s is not a valid %s: %s"
                                    .formatted(reader.getLineNumber(), contentName, e.getMessage()),
                            e);
                }
                verifiedCount++;
            }
        }
        if (verifiedCount == 0) {
            throw new CommandException(file + ": the file holds no " + contentName);
        }
        return verifiedCount;
    }
}
