package org.nauset.protocol.block;

import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;

/** A block header and the threshold signature of a quorum over it. */
public record Checkpoint(BlockHeader header, Bytes signature) {
    /** The size of a BLS signature or share. */
    public static final int SIGNATURE_BYTES = 48;

    /** The message that the checkpoint shares of a header sign. */
    public static byte[] createMessage(SigningContext context, Digest headerDigest) {
        return context.createMessage(Domain.CHECKPOINT, headerDigest.toBytes());
    }

    public static Checkpoint read(ByteReader reader) {
        return new Checkpoint(BlockHeader.read(reader), reader.copyFixedBytes(SIGNATURE_BYTES));
    }

    public void write(ByteWriter writer) {
        header.write(writer);
        writer.writeFixedBytes(signature);
    }

    public Bytes encode() {
        ByteWriter writer = new ByteWriter(header.getEncodedBytes() + SIGNATURE_BYTES);
        write(writer);
        return writer.toBytes();
    }

    /**
     * Costs one pairing check, about a millisecond.
     *
     * @throws MalformedException if the signature is invalid
     */
    public void verifySignature(SigningContext context, VerifyingKey checkpointKey) {
        if (!checkpointKey.verify(createMessage(context, header.computeDigest()), signature.toByteArray())) {
            throw new MalformedException(
                    "checkpoint signature at height=" + header.height() + " is invalid for the genesis with clusterId="
                            + context.clusterId().toHex());
        }
    }
}
