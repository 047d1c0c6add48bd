package org.nauset.kafka;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import org.nauset.client.line.StreamKind;
import org.nauset.protocol.encoding.ByteReader;

/**
 * What Kafka commits together with a record.
 *
 * @param watermarkMillis that of the last watermark record, so that a restarted task writes no lower one
 */
record StreamOffset(long nextCursor, long watermarkMillis) {
    private static final String WATERMARK = "watermark";

    /** @throws ConnectException unless fields is a result of {@link #formatFields}, whose watermark an operator may omit */
    static StreamOffset parseFields(StreamKind kind, Map<String, ?> fields) {
        if (!Set.of(kind.getNextCursorName(), WATERMARK).containsAll(fields.keySet())
                || !fields.containsKey(kind.getNextCursorName())
                || !fields.values().stream().allMatch(StreamOffset::isCounter)) {
            throw new ConnectException("offset=%s; expected %s and optionally %s, with integers from 0 to %s"
                    .formatted(fields, kind.getNextCursorName(), WATERMARK, ByteReader.MAX_COUNTER));
        }
        return new StreamOffset(getCounter(fields, kind.getNextCursorName()), getCounter(fields, WATERMARK));
    }

    Map<String, Long> formatFields(StreamKind kind) {
        return kind.createWatermarkFields(watermarkMillis, nextCursor);
    }

    private static boolean isCounter(@Nullable Object value) {
        return value instanceof Number number
                && (number instanceof Long || number instanceof Integer)
                && number.longValue() >= 0
                && number.longValue() <= ByteReader.MAX_COUNTER;
    }

    private static long getCounter(Map<String, ?> fields, String name) {
        return fields.get(name) instanceof Number number ? number.longValue() : 0;
    }
}
