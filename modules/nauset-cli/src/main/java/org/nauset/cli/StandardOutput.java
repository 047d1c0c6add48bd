package org.nauset.cli;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import org.nauset.admin.CommandException;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.JsonDocuments;

/** Buffered JSON lines on standard output. Unlike {@code System.out}, it reports a full disk or a closed pipe. */
public final class StandardOutput implements AutoCloseable {
    private final OutputStream stream = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 64 << 10);

    /** Writes and flushes one line. */
    public static void printLine(Object document) {
        try (StandardOutput output = new StandardOutput()) {
            output.writeJsonLine(document);
        }
    }

    public void writeJsonLine(Object document) {
        writeEncodedLine(JsonDocuments.encodeDocument(document));
    }

    public void writeLine(String line) {
        writeEncodedLine(line.getBytes(StandardCharsets.UTF_8));
    }

    public void writeBytes(Bytes text) {
        try {
            stream.write(text.getArray(), text.getOffset(), text.getLength());
        } catch (IOException e) {
            throw createError(e);
        }
    }

    public void flush() {
        try {
            stream.flush();
        } catch (IOException e) {
            throw createError(e);
        }
    }

    /** Flushes, and leaves the file descriptor open. */
    @Override
    public void close() {
        flush();
    }

    private void writeEncodedLine(byte[] line) {
        try {
            stream.write(line);
            stream.write('\n');
        } catch (IOException e) {
            throw createError(e);
        }
    }

    private static CommandException createError(IOException cause) {
        return new CommandException("cannot write to standard output", cause);
    }
}
