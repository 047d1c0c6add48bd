package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

/**
 * An encoded message and the epoch of its sender. After epoch 0, a marker that is no message type and the epoch precede the
 * message. Messages that {@link PeerMessage.Type#isValidInAnyEpoch} may omit them.
 */
public record EpochFrame(int epoch, Bytes message) {
    public static final int PREFIX_BYTES = 1 + Integer.BYTES;

    private static final int MARKER = 0xFF;

    /** @throws MalformedException if the prefix is incomplete */
    public static EpochFrame decode(Bytes frame) {
        ByteReader reader = new ByteReader(frame);
        if (reader.readUnsignedByte() != MARKER) {
            return new EpochFrame(0, frame);
        }
        int epoch = (int) MalformedException.checkRange("epoch", reader.readInt(), 1, Integer.MAX_VALUE);
        return new EpochFrame(epoch, reader.readFixedBytes(reader.getRemainingBytes()));
    }

    public Bytes encode() {
        return epoch == 0
                ? message
                : new ByteWriter(PREFIX_BYTES + message.getLength())
                        .writeUnsignedByte(MARKER)
                        .writeInt(epoch)
                        .writeFixedBytes(message)
                        .toBytes();
    }
}
