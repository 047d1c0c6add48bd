package org.nauset.cli.client;

import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Shorts;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;

/** Reads non-blank lines of bytes with bounded memory. Removes LF, CRLF and the UTF-8 byte-order mark of each concatenated file. */
final class LineReader {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};
    private static final int PREFIX_BYTES = 4096;
    private static final String NUL_MESSAGE =
            "has a NUL byte, like UTF-16 or binary data; expected UTF-8 text or Base64";

    private static final int CHUNK_BYTES = 64 << 10;

    private final InputStream input;
    private final byte[] chunk = new byte[CHUNK_BYTES];
    private final int maxLineBytes;
    private final byte[] buffer;
    // The unread part of chunk.
    private int chunkStart;
    private int chunkEnd;

    private long lineNumber;
    private boolean isAtEnd;

    LineReader(InputStream input, int maxLineBytes) {
        this.input = new BufferedInputStream(input);
        this.maxLineBytes = maxLineBytes;
        // One byte more than a maximal line with a byte-order mark and CR, so that a full buffer is too long.
        this.buffer = new byte[BYTE_ORDER_MARK.length + maxLineBytes + 2];
    }

    /** Returns the next non-blank line, or null at the end of the input. */
    byte @Nullable [] readLine() throws IOException {
        if (lineNumber == 0) {
            checkEncoding();
        }
        while (!isAtEnd) {
            lineNumber++;
            int end = fillBuffer();
            int markLength = BYTE_ORDER_MARK.length;
            boolean hasMark = end >= markLength && Arrays.equals(buffer, 0, markLength, BYTE_ORDER_MARK, 0, markLength);
            int start = hasMark ? markLength : 0;
            if (end > start && buffer[end - 1] == '\r') {
                end--;
            }
            checkLine(end);
            if (end - start > maxLineBytes) {
                throw new CommandException("line %s exceeds the limit of %s bytes".formatted(lineNumber, maxLineBytes));
            }
            if (!isBlank(start, end)) {
                return Arrays.copyOfRange(buffer, start, end);
            }
        }
        return null;
    }

    /**
     * Text in another encoding would become wrong payloads, and a final instruction cannot be withdrawn. A UTF-16 line
     * may have no NUL before its first LF byte, so this checks all the input that has arrived. A single NUL in otherwise
     * plain UTF-8 is left to its own line.
     */
    private void checkEncoding() throws IOException {
        byte[] prefix = new byte[PREFIX_BYTES];
        input.mark(prefix.length);
        int length = input.read(prefix);
        input.reset();
        int firstCodeUnit = Shorts.fromByteArray(prefix) & 0xffff;
        if (firstCodeUnit == 0xfeff || firstCodeUnit == 0xfffe) {
            throw new CommandException("the input starts with a UTF-16 byte-order mark; save it as UTF-8");
        }
        int nulIndex = Bytes.indexOf(prefix, (byte) 0);
        boolean hasWideLineEnd = IntStream.range(0, length / 2)
                .map(index -> Shorts.fromBytes(prefix[2 * index], prefix[2 * index + 1]))
                .anyMatch(codeUnit -> codeUnit == 0x0a00 || codeUnit == 0x000a);
        long nulCount =
                IntStream.range(0, length).filter(index -> prefix[index] == 0).count();
        if (hasWideLineEnd || nulCount > 1 || (nulCount == 1 && !Utf8.isWellFormed(prefix, 0, nulIndex))) {
            throw new CommandException("the input " + NUL_MESSAGE);
        }
    }

    private void checkLine(int end) {
        for (int index = 0; index < end; index++) {
            if (buffer[index] == 0) {
                throw new CommandException("line " + lineNumber + " " + NUL_MESSAGE);
            }
            if (buffer[index] == '\r') {
                throw new CommandException("line " + lineNumber + " has CR line ends; expected LF or CRLF");
            }
        }
    }

    private boolean isBlank(int start, int end) {
        for (int index = start; index < end; index++) {
            if (buffer[index] != ' ' && buffer[index] != '\t') {
                return false;
            }
        }
        return true;
    }

    /** Whether the input ended inside the line that was read last. */
    boolean isLineEndMissing() {
        return isAtEnd;
    }

    /** The number, from 1, of the line that was read last. */
    long getLineNumber() {
        return lineNumber;
    }

    private int fillBuffer() throws IOException {
        int length = 0;
        while (length < buffer.length) {
            if (chunkStart == chunkEnd) {
                chunkStart = 0;
                chunkEnd = Math.max(0, input.read(chunk));
                isAtEnd = chunkEnd == 0;
            }
            int limit = Math.min(chunkEnd, chunkStart + buffer.length - length);
            int end = chunkStart;
            while (end < limit && chunk[end] != '\n') {
                end++;
            }
            System.arraycopy(chunk, chunkStart, buffer, length, end - chunkStart);
            length += end - chunkStart;
            chunkStart = end < limit ? end + 1 : end;
            if (isAtEnd || end < limit) {
                break;
            }
        }
        return length;
    }
}
