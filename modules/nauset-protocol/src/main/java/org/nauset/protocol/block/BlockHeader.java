package org.nauset.protocol.block;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;

/**
 * The header of the block at one height. Heights start at 1 and have no gaps.
 *
 * @param previousDigest the digest of the previous header; the cluster ID at height 1
 * @param payloadBytes the sum of {@link Entry#getContentBytes}, which bounds a download before it is verified
 * @param snapshotDigest the digest of the state after this block, or zero if this height has no snapshot
 * @param snapshotBytes the size of that snapshot, or 0
 * @param inboxRoot see {@link InboxHead#computeRoot}; zero in {@link WireFormat#V1}
 * @param directoryDigest the {@link DirectoryDigest} after this block; zero in {@link WireFormat#V1}
 */
public record BlockHeader(
        WireFormat format,
        long height,
        Digest previousDigest,
        long firstPosition,
        int entryCount,
        long payloadBytes,
        Digest entryRoot,
        Digest batchDigest,
        long timestampMillis,
        Digest snapshotDigest,
        int snapshotBytes,
        Digest inboxRoot,
        Digest directoryDigest) {

    private static final int V1_SIZE_BYTES = 4 * Long.BYTES + 2 * Integer.BYTES + 4 * Digest.SIZE_BYTES;

    public BlockHeader {
        if (format == WireFormat.V1 && !(inboxRoot.equals(Digest.ZERO) && directoryDigest.equals(Digest.ZERO))) {
            throw new MalformedException("a header of format=" + format + " has no inboxRoot or directoryDigest");
        }
    }

    /** A header of {@link WireFormat#NEWEST} whose inbox root and directory digest are zero. */
    public BlockHeader(
            long height,
            Digest previousDigest,
            long firstPosition,
            int entryCount,
            long payloadBytes,
            Digest entryRoot,
            Digest batchDigest,
            long timestampMillis,
            Digest snapshotDigest,
            int snapshotBytes) {
        this(
                WireFormat.NEWEST,
                height,
                previousDigest,
                firstPosition,
                entryCount,
                payloadBytes,
                entryRoot,
                batchDigest,
                timestampMillis,
                snapshotDigest,
                snapshotBytes,
                Digest.ZERO,
                Digest.ZERO);
    }

    public static BlockHeader read(ByteReader reader) {
        WireFormat format = WireFormat.readPrefix(reader);
        return new BlockHeader(
                format,
                reader.readCounter("height"),
                reader.readDigest(),
                reader.readCounter("firstPosition"),
                reader.readCount("entryCount", Integer.MAX_VALUE),
                reader.readCounter("payloadBytes"),
                reader.readDigest(),
                reader.readDigest(),
                reader.readCounter("timestampMillis"),
                reader.readDigest(),
                reader.readCount("snapshotBytes", Integer.MAX_VALUE),
                format == WireFormat.V1 ? Digest.ZERO : reader.readDigest(),
                format == WireFormat.V1 ? Digest.ZERO : reader.readDigest());
    }

    public void write(ByteWriter writer) {
        format.writePrefix(writer)
                .writeLong(height)
                .writeDigest(previousDigest)
                .writeLong(firstPosition)
                .writeInt(entryCount)
                .writeLong(payloadBytes)
                .writeDigest(entryRoot)
                .writeDigest(batchDigest)
                .writeLong(timestampMillis)
                .writeDigest(snapshotDigest)
                .writeInt(snapshotBytes);
        if (format != WireFormat.V1) {
            writer.writeDigest(inboxRoot).writeDigest(directoryDigest);
        }
    }

    public int getEncodedBytes() {
        return V1_SIZE_BYTES + (format == WireFormat.V1 ? 0 : 1 + 2 * Digest.SIZE_BYTES);
    }

    public Digest computeDigest() {
        ByteWriter writer = new ByteWriter(getEncodedBytes());
        write(writer);
        return Digest.compute(Domain.BLOCK, writer.toBytes());
    }

    /** The exact size of the block's encoded entries. */
    public long computeEntriesBytes() {
        return payloadBytes + (long) entryCount * Entry.getOverheadBytes(format);
    }

    /** The position after this block's last entry. */
    public long getEndPosition() {
        return firstPosition + entryCount;
    }

    /** The encoded size of the block's entries. */
    public long computeEntryBytes() {
        return (long) entryCount * Entry.getOverheadBytes(format) + payloadBytes;
    }

    public boolean hasSnapshot() {
        return snapshotBytes > 0;
    }
}
