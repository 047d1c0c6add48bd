package org.nauset.http.reader;

import org.nauset.client.line.Line;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.JsonDocuments;

/** A {@link Line} that is formatted once for all consumers. */
record EncodedLine(Bytes json, long timestampMillis, boolean isUndecided) {
    static EncodedLine encodeLine(Line line) {
        return new EncodedLine(Bytes.wrap(JsonDocuments.encodeDocument(line)), line.timestamp(), line.isUndecided());
    }
}
