package org.nauset.protocol.envelope;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;

/**
 * The payload of an {@link EntryKind#ENCRYPTION_KEY} entry.
 *
 * @param publicKey an X25519 key, whose validity the ledger checks
 * @param retiresPrevious if true, an instruction that is sealed for the member's previous key is undeliverable
 */
public record KeyPublication(int memberIndex, Bytes publicKey, boolean retiresPrevious) {
    public static final int PUBLIC_KEY_BYTES = 32;

    /** A protocol rule. It bounds the growth of snapshots, which hold every key. */
    public static final int MAX_KEYS_PER_MEMBER_AND_EPOCH = 64;

    public KeyPublication {
        MalformedException.checkRange("publicKeyBytes", publicKey.getLength(), PUBLIC_KEY_BYTES, PUBLIC_KEY_BYTES);
    }

    /** The client ID of a member's publications. */
    public static Digest computeClientId(int memberIndex) {
        return Digest.compute(
                Domain.MEMBER_ID,
                new ByteWriter(Short.BYTES).writeUnsignedShort(memberIndex).toBytes());
    }

    public static KeyPublication read(ByteReader reader) {
        return new KeyPublication(
                reader.readUnsignedShort(), reader.copyFixedBytes(PUBLIC_KEY_BYTES), reader.readBoolean());
    }

    public void write(ByteWriter writer) {
        writer.writeUnsignedShort(memberIndex).writeFixedBytes(publicKey).writeBoolean(retiresPrevious);
    }

    public Bytes encode() {
        ByteWriter writer = new ByteWriter(Short.BYTES + PUBLIC_KEY_BYTES + 1);
        write(writer);
        return writer.toBytes();
    }
}
