package org.nauset.protocol.encoding;

/** Binds a signature to one cluster, epoch and format version. Checkpoints and all that clients sign use epoch 0. */
public record SigningContext(Digest clusterId, int epoch) {
    public static final int FORMAT_VERSION = 1;

    /** The bytes to sign: tag, format version, cluster ID, epoch, body. */
    public byte[] createMessage(Domain domain, Bytes body) {
        Bytes tag = domain.getTag();
        return new ByteWriter(tag.getLength() + Short.BYTES + Digest.SIZE_BYTES + Integer.BYTES + body.getLength())
                .writeFixedBytes(tag)
                .writeUnsignedShort(FORMAT_VERSION)
                .writeDigest(clusterId)
                .writeInt(epoch)
                .writeFixedBytes(body)
                .toBytes()
                .getArray();
    }
}
