package org.nauset.kafka;

import java.util.Map;
import org.apache.kafka.connect.errors.ConnectException;
import org.nauset.client.line.StreamKind;
import org.nauset.protocol.encoding.ByteReader;

/**
 * What Kafka commits together with a record.
 *
 * @param watermarkMillis that of the last watermark record, so that a restarted task writes no lower one
 */
record StreamOffset(long nextCursor, long watermarkMillis) {
    /** @throws ConnectException unless fields is a result of {@link #formatFields}, whose watermark an operator may omit */
    static StreamOffset parseFields(StreamKind kind, Map<String, ?> fields) {
        if (fields.get(kind.getNextCursorName()) instanceof Number cursor
                && (cursor instanceof Long || cursor instanceof Integer)
                && cursor.longValue() >= 0
                && cursor.longValue() <= ByteReader.MAX_COUNTER) {
            return new StreamOffset(
                    cursor.longValue(),
                    fields.get("watermark") instanceof Number watermark ? watermark.longValue() : 0);
        }
        throw new ConnectException("offset=" + fields + "; expected " + kind.getNextCursorName()
                + " with an integer from 0 to " + ByteReader.MAX_COUNTER);
    }

    Map<String, Long> formatFields(StreamKind kind) {
        return kind.createWatermarkFields(watermarkMillis, nextCursor);
    }
}
