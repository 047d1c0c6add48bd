package org.nauset.protocol.block;

import java.util.List;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;

/**
 * What one block certifies about one member's inbox.
 *
 * @param endOrdinal the number of entries in the inbox after the block
 * @param entriesDigest see {@link #computeEntriesDigest}
 */
public record InboxHead(int memberIndex, long endOrdinal, Digest entriesDigest) {
    /** @param leafDigests those of the entries that the block adds to the inbox, concatenated in order */
    public static Digest computeEntriesDigest(Bytes leafDigests) {
        return leafDigests.isEmpty() ? Digest.ZERO : Digest.compute(Domain.INBOX_ENTRIES, leafDigests);
    }

    /** @param heads one per member of the block's committee, by ascending member index */
    public static Digest computeRoot(List<InboxHead> heads) {
        return heads.isEmpty() ? Digest.ZERO : buildTree(heads).getRoot();
    }

    static DigestTree buildTree(List<InboxHead> heads) {
        return new DigestTree(heads.stream().map(InboxHead::computeDigest).toList());
    }

    public static InboxHead read(ByteReader reader) {
        return new InboxHead(reader.readUnsignedShort(), reader.readCounter("endOrdinal"), reader.readDigest());
    }

    public void write(ByteWriter writer) {
        writer.writeUnsignedShort(memberIndex).writeLong(endOrdinal).writeDigest(entriesDigest);
    }

    public Digest computeDigest() {
        ByteWriter writer = new ByteWriter(Short.BYTES + Long.BYTES + Digest.SIZE_BYTES);
        write(writer);
        return Digest.compute(Domain.INBOX, writer.toBytes());
    }
}
