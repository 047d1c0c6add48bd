package org.nauset.protocol.envelope;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

/**
 * Identifies one session of a gateway.
 *
 * @param number how many sessions the gateway has opened, this one included
 * @param nonce the payload of the entry that opened the session
 */
public record SessionId(long number, long nonce) {
    public static final int SIZE_BYTES = 2 * Long.BYTES;

    /** What a client without a session signs, and every gateway's initial ID. */
    public static final SessionId NONE = new SessionId(0, 0);

    public SessionId {
        MalformedException.checkRange("sessionNumber", number, nonce == 0 ? 0 : 1, ByteReader.MAX_COUNTER);
    }

    public static SessionId read(ByteReader reader) {
        long number = reader.readLong();
        long nonce = reader.readLong();
        return number == 0 && nonce == 0 ? NONE : new SessionId(number, nonce);
    }

    public void write(ByteWriter writer) {
        writer.writeLong(number).writeLong(nonce);
    }

    public Bytes encode() {
        ByteWriter writer = new ByteWriter(SIZE_BYTES);
        write(writer);
        return writer.toBytes();
    }

    public boolean isNone() {
        return number == 0;
    }

    /** The ID of the session that replaces this one. */
    public SessionId createSuccessor(long nextNonce) {
        return new SessionId(number + 1, nextNonce);
    }
}
