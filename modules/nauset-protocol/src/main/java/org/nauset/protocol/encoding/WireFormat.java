package org.nauset.protocol.encoding;

import org.nauset.protocol.version.ProtocolRules;

/** The encoding of envelopes, entries, leaves, block headers and unit payloads, named after its first protocol version. */
public enum WireFormat {
    /** Protocol versions 1 to 3. It has no prefix. */
    V1,
    /** Starts with a byte with which no structure of {@link #V1} starts. */
    V4;

    /** The format of the newest protocol version. */
    public static final WireFormat NEWEST = forRules(ProtocolRules.NEWEST);

    private static final int V4_PREFIX = 0x84;

    public static WireFormat forRules(ProtocolRules rules) {
        return rules.hasAttributes() ? V4 : V1;
    }

    /** Consumes the prefix, if there is one. */
    public static WireFormat readPrefix(ByteReader reader) {
        return reader.consumeByteIfEqual(V4_PREFIX) ? V4 : V1;
    }

    public ByteWriter writePrefix(ByteWriter writer) {
        return this == V4 ? writer.writeUnsignedByte(V4_PREFIX) : writer;
    }
}
