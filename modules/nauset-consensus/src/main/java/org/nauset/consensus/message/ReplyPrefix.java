package org.nauset.consensus.message;

import java.util.OptionalLong;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

/** Reads the request ID of a {@link BlockReply} or {@link SnapshotReply} without decoding the megabytes that follow it. */
public final class ReplyPrefix {
    private ReplyPrefix() {}

    /**
     * Returns an empty value for any other type of message.
     *
     * @throws MalformedException if frame ends within the prefix
     */
    @SuppressWarnings("EnumOrdinal")
    public static OptionalLong findRequestId(Bytes frame) {
        ByteReader reader = new ByteReader(EpochFrame.decode(frame).message());
        int code = reader.readUnsignedByte();
        return code == PeerMessage.Type.BLOCK_REPLY.ordinal() || code == PeerMessage.Type.SNAPSHOT_REPLY.ordinal()
                ? OptionalLong.of(reader.readLong())
                : OptionalLong.empty();
    }
}
