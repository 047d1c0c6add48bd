package org.nauset.cli.logging;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;

/** Turns each line that a command or library prints on System.err into a JSON record. Its PrintStream synchronizes the calls. */
final class JsonLineStream extends OutputStream {
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();

    @Override
    public void write(int value) {
        if (value != '\n') {
            line.write(value);
        } else if (line.size() > 0) {
            JsonLog.writePlainLine("INFO", line.toString(StandardCharsets.UTF_8));
            line.reset();
        }
    }

    @Override
    public void write(byte[] values, int offset, int length) {
        for (int index = offset; index < offset + length; index++) {
            write(values[index]);
        }
    }
}
