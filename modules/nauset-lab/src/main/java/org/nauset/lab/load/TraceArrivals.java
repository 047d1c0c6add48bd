package org.nauset.lab.load;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.TextFiles;

/** Streams a CSV file of {@code offset_us,gateway,payload_bytes} rows in ascending time. The header is optional. */
final class TraceArrivals implements ArrivalSource, AutoCloseable {
    private static final List<String> COLUMN_NAMES = List.of("offset_us", "gateway", "payload_bytes");

    private final Path file;
    private final int gatewayCount;
    private final int maxPayloadBytes;
    private final CSVParser parser;
    private final Iterator<CSVRecord> rows;
    private long previousOffsetMicros;

    TraceArrivals(Path file, int gatewayCount, int maxPayloadBytes) {
        this.file = file;
        this.gatewayCount = gatewayCount;
        this.maxPayloadBytes = maxPayloadBytes;
        try {
            BufferedReader reader = Files.newBufferedReader(file);
            parser = CSVFormat.DEFAULT.builder().setTrim(true).get().parse(reader);
        } catch (IOException exception) {
            throw new ConfigException(file, exception);
        }
        rows = parser.iterator();
    }

    @Override
    public @Nullable Arrival readArrival() {
        try {
            while (rows.hasNext()) {
                Arrival arrival = parseRow(rows.next());
                if (arrival != null) {
                    return arrival;
                }
            }
            return null;
        } catch (UncheckedIOException exception) {
            throw new ConfigException(file, "unreadable CSV: " + exception.getMessage(), exception);
        }
    }

    /** Returns null for the header and for a blank row. */
    private @Nullable Arrival parseRow(CSVRecord row) {
        List<String> fields = new ArrayList<>(Arrays.asList(row.values()));
        fields.set(0, TextFiles.removeByteOrderMark(fields.getFirst()));
        if (fields.equals(COLUMN_NAMES) || fields.equals(List.of(""))) {
            return null;
        }
        if (fields.size() != COLUMN_NAMES.size()) {
            throw createError("fieldCount=%s; expected %s".formatted(fields.size(), String.join(",", COLUMN_NAMES)));
        }
        previousOffsetMicros = parseField(fields, 0, previousOffsetMicros, Long.MAX_VALUE);
        return new Arrival(previousOffsetMicros, (int) parseField(fields, 1, 0, gatewayCount - 1L), (int)
                parseField(fields, 2, 0, maxPayloadBytes));
    }

    private long parseField(List<String> fields, int columnIndex, long minValue, long maxValue) {
        String columnName = COLUMN_NAMES.get(columnIndex);
        long value;
        try {
            value = Long.parseLong(fields.get(columnIndex));
        } catch (NumberFormatException _) {
            throw createError("%s=%s; expected an integer".formatted(columnName, fields.get(columnIndex)));
        }
        if (value < minValue) {
            throw createError("%s=%s; expected at least %s".formatted(columnName, value, minValue));
        }
        if (value > maxValue) {
            throw createError("%s=%s; expected at most %s".formatted(columnName, value, maxValue));
        }
        return value;
    }

    private ConfigException createError(String reason) {
        return new ConfigException(file, "line " + parser.getCurrentLineNumber() + ": " + reason);
    }

    @Override
    public void close() {
        try {
            parser.close();
        } catch (IOException exception) {
            throw new ConfigException(file, exception);
        }
    }
}
