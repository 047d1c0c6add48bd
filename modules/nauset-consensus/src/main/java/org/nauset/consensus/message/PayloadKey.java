package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/**
 * Names a staged payload, or in a vote for a unit, that unit.
 *
 * @param round of the unit with which the payload was staged
 * @param digestPrefix the first eight bytes of the digest. A collision costs only time.
 */
public record PayloadKey(int creator, long round, long digestPrefix) {
    static PayloadKey read(ByteReader reader) {
        return new PayloadKey(reader.readUnsignedByte(), reader.readCounter("round"), reader.readLong());
    }

    void write(ByteWriter writer) {
        writer.writeUnsignedByte(creator).writeLong(round).writeLong(digestPrefix);
    }
}
