package org.nauset.lab.recording;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.StringJoiner;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.genesis.Genesis;

/** Lines of space-separated fields in NAME.record, with the genesis in NAME.genesis.json. Thread-safe. */
final class RecordFile implements AutoCloseable {
    private final Writer writer;

    RecordFile(Path directory, String name, Genesis genesis) {
        try {
            Files.createDirectories(directory);
            GenesisFile.write(directory.resolve(name + ".genesis.json"), genesis);
            writer = Files.newBufferedWriter(directory.resolve(name + ".record"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static boolean isSampled(int gatewayIndex, int stride) {
        return gatewayIndex % stride == stride - 1;
    }

    /** Writes a {@link Bytes} field as base64, and any other with toString. */
    void writeLine(Object... fields) {
        StringJoiner line = new StringJoiner(" ", "", "\n");
        for (Object field : fields) {
            line.add(
                    field instanceof Bytes bytes
                            ? Base64.getEncoder().encodeToString(bytes.toByteArray())
                            : field.toString());
        }
        try {
            writer.write(line.toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The last line shows that the record is complete. */
    @Override
    public void close() {
        writeLine("end");
        try {
            writer.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The field is empty exactly in the format that has no attributes. */
    static Bytes encodeAttributes(WireFormat format, Attributes attributes) {
        return format == WireFormat.V1 ? Bytes.EMPTY : attributes.getEncoded();
    }
}
