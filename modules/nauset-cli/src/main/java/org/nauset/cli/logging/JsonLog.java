package org.nauset.cli.logging;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.nauset.protocol.file.JsonDocuments;

/** Writes one JSON object per line to standard error. Logback's own JSON encoder would turn numbers and lists into strings. */
public final class JsonLog extends UnsynchronizedAppenderBase<ILoggingEvent> {
    private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern(
                    "yyyy-MM-dd'T'HH:mm:ss.SSSX", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    /** System.err is a {@link JsonLineStream}. */
    private static final PrintStream OUTPUT = new PrintStream(new FileOutputStream(FileDescriptor.err));

    @Override
    protected void append(ILoggingEvent event) {
        String logger = event.getLoggerName();
        Map<String, Object> fields = createFields(
                event.getInstant(),
                event.getLevel().toString(),
                event.getThreadName(),
                logger.substring(logger.lastIndexOf('.') + 1),
                event.getFormattedMessage());
        if (event.getKeyValuePairs() != null) {
            event.getKeyValuePairs().forEach(pair -> fields.putIfAbsent(pair.key, pair.value));
        }
        if (event.getThrowableProxy() != null) {
            fields.put("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
        }
        writeRecord(fields);
    }

    static void writePlainLine(String level, String line) {
        writeRecord(createFields(Instant.now(), level, Thread.currentThread().getName(), "stderr", line));
    }

    private static Map<String, Object> createFields(
            Instant time, String level, String thread, String logger, String message) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("time", TIME_FORMAT.format(time));
        fields.put("level", level);
        fields.put("thread", thread);
        fields.put("logger", logger);
        fields.put("message", message);
        return fields;
    }

    private static void writeRecord(Map<String, Object> fields) {
        byte[] json = JsonDocuments.encodeDocument(fields);
        byte[] line = Arrays.copyOf(json, json.length + 1);
        line[json.length] = '\n';
        OUTPUT.writeBytes(line);
    }
}
