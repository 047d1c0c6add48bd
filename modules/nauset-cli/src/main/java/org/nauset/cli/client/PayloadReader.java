package org.nauset.cli.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.protocol.encoding.Bytes;

/** Reads one payload per line, as text or in Base64. */
final class PayloadReader {
    private final LineReader lines;
    private final boolean isRegularFile;
    private final int maxPayloadBytes;
    private final boolean isBase64;

    /** @param isRegularFile false for a pipe, which also ends when its producer is killed in the middle of a line */
    PayloadReader(InputStream input, boolean isRegularFile, int maxPayloadBytes, boolean isBase64) {
        this.isRegularFile = isRegularFile;
        // Base64 needs four thirds of the size, and may be padded with spaces.
        lines = new LineReader(input, isBase64 ? 2 * maxPayloadBytes + 4 : maxPayloadBytes);
        this.maxPayloadBytes = maxPayloadBytes;
        this.isBase64 = isBase64;
    }

    /** Returns null at the end of the input. */
    @Nullable
    Bytes readPayload() throws IOException {
        byte[] line = lines.readLine();
        if (line != null && !isRegularFile && lines.isLineEndMissing()) {
            throw new CommandException("line " + getLineNumber()
                    + " has no line end, so it may be truncated; expected LF or CRLF after every line from a pipe");
        }
        return line == null ? null : Bytes.wrap(isBase64 ? decodeBase64(line) : line);
    }

    long getLineNumber() {
        return lines.getLineNumber();
    }

    private byte[] decodeBase64(byte[] line) {
        byte[] payload;
        try {
            payload = Base64.getDecoder().decode(new String(line, StandardCharsets.ISO_8859_1).strip());
        } catch (IllegalArgumentException e) {
            throw new CommandException("line " + getLineNumber() + " is not standard Base64: " + e.getMessage(), e);
        }
        if (payload.length > maxPayloadBytes) {
            throw new CommandException("line %s has payloadBytes=%s; expected at most %s"
                    .formatted(getLineNumber(), payload.length, maxPayloadBytes));
        }
        return payload;
    }
}
