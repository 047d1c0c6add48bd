package org.nauset.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.line.Line;
import org.nauset.client.line.LineStream;
import org.nauset.client.line.StreamKind;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.grpc.ErrorCode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a stream into batches of whole blocks, each of which Kafka commits as one transaction. For one thread. */
final class RecordSource {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordSource.class);
    private static final String WATERMARK_KEY = "watermark";

    /** A task stops only between two polls. */
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

    /** A batch ends with the block that reaches this size. The commit of a smaller one would take longer than its records. */
    private static final long MAX_BATCH_CHARACTERS = 8 << 20;

    private final ConnectorSettings settings;
    private final StreamKind kind;
    private final LineStream stream;
    private final Map<String, ?> partition;
    private StreamOffset offset;
    private long reportNanos = System.nanoTime();

    /** Thrown after the records before it have been returned. */
    private @Nullable ConnectException failure;

    /** @param stream starts at the cursor of offset */
    RecordSource(ConnectorSettings settings, LineStream stream, Map<String, ?> partition, StreamOffset offset) {
        this.settings = settings;
        kind = settings.kind();
        this.stream = stream;
        this.partition = partition;
        this.offset = offset;
    }

    /** Returns an empty list while idle. With null, a worker with transaction.boundary=interval would never commit the last records. */
    List<SourceRecord> readBatch() {
        if (failure != null) {
            throw failure;
        }
        List<SourceRecord> records = new ArrayList<>();
        try {
            addEntries(records);
            addWatermark(records, settings.watermarkIntervalMillis());
            reportDelay(stream.getLastError());
        } catch (ConnectException exception) {
            failure = exception;
        } catch (ClientException error) {
            if (error.getCode() == ErrorCode.UNAVAILABLE || error.getCode() == ErrorCode.OVERLOADED) {
                reportDelay(error);
            } else {
                // The last watermark of a removed member's inbox precedes REVOKED.
                addWatermark(records, 1);
                failure = new ConnectException("cannot read " + formatCursor() + ": " + error.getMessage(), error);
            }
        }
        return records;
    }

    private void addEntries(List<SourceRecord> records) {
        long characterCount = 0;
        while (characterCount < MAX_BATCH_CHARACTERS) {
            List<? extends Line> lines = stream.readLines(records.isEmpty() ? POLL_TIMEOUT : Duration.ZERO);
            if (lines.isEmpty()) {
                return;
            }
            reportNanos = System.nanoTime();
            for (Line line : lines) {
                if (line.isUndecided()) {
                    throw new ConnectException(
                            formatCursor() + " has status=key_unavailable; add its key or disclosure to keyring="
                                    + settings.keyringDirectory() + ", and restart the task");
                }
                String json = JsonDocuments.formatDocument(line, false);
                characterCount += json.length();
                offset = new StreamOffset(line.getCursor() + 1, offset.watermarkMillis());
                records.add(createRecord(Long.toString(line.getCursor()), json));
            }
        }
    }

    private void addWatermark(List<SourceRecord> records, long minAdvanceMillis) {
        long watermarkMillis = stream.getWatermark().toEpochMilli();
        if (watermarkMillis - offset.watermarkMillis() >= minAdvanceMillis) {
            offset = new StreamOffset(offset.nextCursor(), watermarkMillis);
            records.add(createRecord(WATERMARK_KEY, JsonDocuments.formatDocument(offset.formatFields(kind), false)));
        }
    }

    /** It has no timestamp: with the block time, Kafka's retention could delete a replayed record at once. */
    private SourceRecord createRecord(String key, String json) {
        return new SourceRecord(
                partition,
                offset.formatFields(kind),
                settings.topic(),
                0,
                Schema.STRING_SCHEMA,
                key,
                Schema.STRING_SCHEMA,
                json);
    }

    private void reportDelay(@Nullable ClientException cause) {
        if (cause != null && System.nanoTime() - reportNanos >= REPORT_INTERVAL.toNanos()) {
            LOGGER.warn("Waiting for {}: {}", formatCursor(), cause.getMessage());
            reportNanos = System.nanoTime();
        }
    }

    private String formatCursor() {
        return kind.getCursorName() + "=" + offset.nextCursor();
    }
}
