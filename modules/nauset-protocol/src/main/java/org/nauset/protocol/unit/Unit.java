package org.nauset.protocol.unit;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** A signed header and its payload, which {@link UnitPayload} encodes. */
public record Unit(SignedHeader signedHeader, Bytes payload) {
    /** Checks neither the signature nor the payload digest. The payload is a slice of the reader's input. */
    public static Unit read(ByteReader reader) {
        return new Unit(SignedHeader.read(reader), reader.readBytes());
    }

    public void write(ByteWriter writer) {
        writePayloadPrefix(writer);
        writer.writeFixedBytes(payload);
    }

    /** Writes the part of the encoding that precedes the payload's bytes. */
    public void writePayloadPrefix(ByteWriter writer) {
        signedHeader.write(writer);
        writer.writeInt(payload.getLength());
    }

    public UnitHeader getHeader() {
        return signedHeader.getHeader();
    }

    public UnitReference getReference() {
        return signedHeader.getReference();
    }
}
