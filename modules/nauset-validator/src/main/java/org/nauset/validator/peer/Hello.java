package org.nauset.validator.peer;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;

/** The first frame in each direction of a connection. */
record Hello(Digest clusterId, Lane lane) {
    /** Leaves room for later versions, so that they are refused by version rather than by size. */
    static final int MAX_FRAME_BYTES = 256;

    /** @throws MalformedException if frame has another format version or cluster ID */
    static Hello decode(Bytes frame, Digest expectedClusterId) {
        return ByteReader.decode(frame, reader -> {
            int formatVersion = reader.readUnsignedShort();
            if (formatVersion != SigningContext.FORMAT_VERSION) {
                throw new MalformedException(
                        "formatVersion=%s; expected %s".formatted(formatVersion, SigningContext.FORMAT_VERSION));
            }
            Digest clusterId = reader.readDigest();
            if (!clusterId.equals(expectedClusterId)) {
                throw new MalformedException("clusterId=%s; expected %s".formatted(clusterId, expectedClusterId));
            }
            return new Hello(clusterId, reader.readBoolean() ? Lane.BULK : Lane.LIVE);
        });
    }

    Bytes encode() {
        return new ByteWriter()
                .writeUnsignedShort(SigningContext.FORMAT_VERSION)
                .writeDigest(clusterId)
                .writeBoolean(lane == Lane.BULK)
                .toBytes();
    }
}
