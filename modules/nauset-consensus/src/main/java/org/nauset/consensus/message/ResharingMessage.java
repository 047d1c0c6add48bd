package org.nauset.consensus.message;

import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

/**
 * One step of resharing. A worker decodes the body.
 *
 * @param epoch the epoch that orders the change
 * @param counter the counter of the change state while the change runs
 */
public record ResharingMessage(int epoch, long counter, Kind kind, Bytes body) implements PeerMessage {
    /** The ordinal is the encoded value. */
    public enum Kind {
        /** To a dealer: an encryption key and its signature. */
        REQUEST(HpkeKeys.PUBLIC_KEY_SIZE_BYTES + Ed25519Keys.SIGNATURE_SIZE_BYTES),
        /** To a recipient: the commitments and its encrypted shares, 50 kB for 256 validators. */
        DEALING(64 << 10),
        /** To a dealer: a signature of its dealing record. */
        ACKNOWLEDGEMENT(Ed25519Keys.SIGNATURE_SIZE_BYTES),
        /** To the validators that are in both committees: a signature of the ready record. */
        READY(Ed25519Keys.SIGNATURE_SIZE_BYTES),
        /** To the current validators: a complete dealing or ready record that the sender's own units have not got ordered. */
        RECORD(128 << 10);

        private final int maxBodyBytes;

        Kind(int maxBodyBytes) {
            this.maxBodyBytes = maxBodyBytes;
        }
    }

    @SuppressWarnings("EnumOrdinal")
    static ResharingMessage read(ByteReader reader) {
        int epoch = reader.readCount("epoch", Integer.MAX_VALUE);
        long counter = reader.readCounter("counter");
        Kind kind = Kind.values()[
                (int) MalformedException.checkRange("kind", reader.readUnsignedByte(), 0, Kind.values().length - 1L)];
        return new ResharingMessage(
                epoch, counter, kind, reader.copyFixedBytes(reader.readCount("bodyBytes", kind.maxBodyBytes)));
    }

    @Override
    public Type getType() {
        return kind == Kind.RECORD ? Type.RESHARING_RECORD : Type.RESHARING;
    }

    @Override
    @SuppressWarnings("EnumOrdinal")
    public void writeBody(ByteWriter writer) {
        writer.writeInt(epoch)
                .writeLong(counter)
                .writeUnsignedByte(kind.ordinal())
                .writeBytes(body);
    }
}
