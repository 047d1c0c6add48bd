package org.nauset.http.reader;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.nauset.client.line.StreamKind;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/**
 * The lines of one response.
 *
 * @param nextCursor after the last line, but never after an undecided one
 * @param watermarkMillis no entry from nextCursor on is dated before it
 * @param isComplete no entry will ever follow, because the inbox's member is removed
 */
record Page(List<EncodedLine> lines, long nextCursor, long watermarkMillis, boolean isComplete) {
    /** A page ends with the line that reaches this size. */
    static final int MAX_BYTES = 4 << 20;

    private static final int MAX_FRAME_BYTES = 256;

    int computeMaxSizeBytes() {
        return MAX_FRAME_BYTES
                + lines.stream().mapToInt(line -> line.json().getLength() + 1).sum();
    }

    Bytes encodeJson(StreamKind kind, String streamId) {
        ByteWriter writer = new ByteWriter(computeMaxSizeBytes()).writeFixedBytes(encodeText("{\"entries\":["));
        for (int index = 0; index < lines.size(); index++) {
            if (index > 0) {
                writer.writeUnsignedByte(',');
            }
            writer.writeFixedBytes(lines.get(index).json());
        }
        return writer.writeFixedBytes(encodeText(
                        "],\"" + kind.getNextCursorName() + "\":" + nextCursor + ",\"watermark\":" + watermarkMillis
                                + ",\"stream\":\"" + streamId + (isComplete ? "\",\"is_complete\":true}\n" : "\"}\n")))
                .toBytes();
    }

    private static Bytes encodeText(String text) {
        return Bytes.wrap(text.getBytes(StandardCharsets.UTF_8));
    }
}
