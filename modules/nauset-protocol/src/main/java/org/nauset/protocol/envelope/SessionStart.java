package org.nauset.protocol.envelope;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/**
 * What the ledger records in the entry that opens a session.
 *
 * @param firstSequence the gateway's highest final sequence number plus 1
 * @param usedSession the number of the newest earlier session that used a sequence number, or 0
 */
public record SessionStart(SessionId sessionId, long firstSequence, long usedSession) {
    static final int SIZE_BYTES = SessionId.SIZE_BYTES + 2 * Long.BYTES;

    public static SessionStart read(ByteReader reader) {
        return new SessionStart(
                SessionId.read(reader), reader.readCounter("firstSequence"), reader.readCounter("usedSession"));
    }

    public void write(ByteWriter writer) {
        sessionId.write(writer);
        writer.writeLong(firstSequence).writeLong(usedSession);
    }
}
