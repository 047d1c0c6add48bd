package org.nauset.storage.object;

import java.io.IOException;
import java.util.List;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;

/**
 * The start of an object: a skippable zstd frame that lists the compressed frames after it. So {@code zstd -d} restores the file.
 */
record FrameTable(ContentIdentity identity, List<Frame> frames) {
    /**
     * @param offset counts from the end of the table
     * @param digest the SHA-256 of the uncompressed content
     */
    record Frame(long offset, int compressedBytes, Digest digest) {}

    /** The uncompressed size of every frame but the last. It is part of the format: a block of the standard load spans at most two. */
    static final int FRAME_BYTES = 1 << 20;

    private static final int SKIPPABLE_MAGIC = 0x184D2A50;
    private static final int FORMAT_VERSION = 1;
    private static final int PREAMBLE_BYTES = 2 * Integer.BYTES;

    /** A record's location limits a file to 64 GiB. */
    private static final int MAX_FRAME_COUNT = 1 << 16;

    private static final int MAX_TABLE_BYTES = 64 * MAX_FRAME_COUNT;

    /** Holds the table of a file of 350 MB. */
    private static final int FIRST_READ_BYTES = 16 << 10;

    static FrameTable create(long sizeBytes, Bytes header, List<Frame> frames) {
        ByteWriter digests = new ByteWriter();
        frames.forEach(frame -> digests.writeDigest(frame.digest()));
        return new FrameTable(new ContentIdentity(sizeBytes, header, computeDigest(digests.toBytes())), frames);
    }

    static Digest computeDigest(Bytes content) {
        return Digest.computeSha256(Bytes.EMPTY, content);
    }

    static FrameTable readFromStore(ObjectStore store, String key) throws IOException {
        Bytes start = store.readRange(key, 0, FIRST_READ_BYTES);
        try {
            ByteReader preamble = new ByteReader(start);
            MalformedException.checkRange(
                    "magic", Integer.reverseBytes(preamble.readInt()), SKIPPABLE_MAGIC, SKIPPABLE_MAGIC);
            int bodyBytes = (int) MalformedException.checkRange(
                    "tableBytes", Integer.reverseBytes(preamble.readInt()), Digest.SIZE_BYTES, MAX_TABLE_BYTES);
            ByteReader reader = bodyBytes <= preamble.getRemainingBytes()
                    ? preamble
                    : new ByteReader(store.readRange(key, PREAMBLE_BYTES, bodyBytes));
            Bytes body = reader.copyFixedBytes(bodyBytes - Digest.SIZE_BYTES);
            if (!reader.readDigest().equals(computeDigest(body))) {
                throw new MalformedException("its digest differs");
            }
            // An intact table of a later format is no damage, so that its object is never replaced.
            int version = new ByteReader(body).readInt();
            if (version != FORMAT_VERSION) {
                throw new ObjectConflictException(key, "has formatVersion=" + version + "; expected " + FORMAT_VERSION);
            }
            return ByteReader.decode(body, FrameTable::readBody);
        } catch (MalformedException exception) {
            throw new ObjectDamageException(key, "has an invalid frame table: " + exception.getMessage());
        }
    }

    Bytes encode() {
        ByteWriter writer = new ByteWriter()
                .writeInt(FORMAT_VERSION)
                .writeLong(identity.sizeBytes())
                .writeBytes(identity.header())
                .writeList(
                        frames,
                        (frame, output) -> output.writeLong(frame.offset())
                                .writeInt(frame.compressedBytes())
                                .writeDigest(frame.digest()));
        Bytes body = writer.toBytes();
        return new ByteWriter()
                .writeInt(Integer.reverseBytes(SKIPPABLE_MAGIC))
                .writeInt(Integer.reverseBytes(body.getLength() + Digest.SIZE_BYTES))
                .writeFixedBytes(body)
                .writeDigest(computeDigest(body))
                .toBytes();
    }

    int getContentBytes(int frameIndex) {
        return (int) Math.min(FRAME_BYTES, identity.sizeBytes() - (long) frameIndex * FRAME_BYTES);
    }

    private static FrameTable readBody(ByteReader reader) {
        reader.readInt();
        long sizeBytes = reader.readCounter("sizeBytes");
        Bytes header = reader.readBytes();
        List<Frame> frames = reader.readList(
                "frameCount",
                MAX_FRAME_COUNT,
                input -> new Frame(
                        input.readCounter("offset"),
                        input.readCount("compressedBytes", 2 * FRAME_BYTES),
                        input.readDigest()));
        long frameCount = Math.ceilDiv(sizeBytes, FRAME_BYTES);
        MalformedException.checkRange("frameCount", frames.size(), frameCount, frameCount);
        MalformedException.checkRange("headerBytes", header.getLength(), 0, sizeBytes);
        return create(sizeBytes, header, frames);
    }
}
