package org.nauset.consensus.message;

import java.util.ArrayList;
import java.util.List;
import org.nauset.protocol.block.Batch;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.genesis.Genesis;

/**
 * Consecutive blocks from the requested one; the last may be incomplete. Empty if the sender lacks the first.
 */
public record BlockReply(long requestId, List<Part> parts) implements PeerMessage {
    /** Above the size of a checkpoint with a part's counts, and of one batch unit of the largest cluster. */
    private static final int PART_OVERHEAD_BYTES = 512;

    private static final int MAX_BATCH_UNIT_BYTES = 96;
    /** A change has a few records per validator, and ends its epoch. An unsigned one decodes to nine times its size. */
    private static final int MAX_RECORD_COUNT = 16 * Genesis.MAX_VALIDATOR_COUNT;

    /** @param batch empty unless firstEntryIndex is 0; likewise records and inboxLengths */
    public record Part(
            Checkpoint checkpoint,
            List<BatchUnit> batch,
            List<ControlRecord> records,
            InboxLengths inboxLengths,
            int firstEntryIndex,
            List<Entry> entries) {
        /** The whole block. */
        public Part(CertifiedBlock block) {
            this(
                    block.checkpoint(),
                    block.batch(),
                    block.records(),
                    block.inboxes().getLengths(),
                    0,
                    block.entries());
        }

        /** A part without control records and inboxes. */
        public Part(Checkpoint checkpoint, List<BatchUnit> batch, int firstEntryIndex, List<Entry> entries) {
            this(checkpoint, batch, List.of(), InboxLengths.NONE, firstEntryIndex, entries);
        }

        static Part read(ByteReader reader) {
            Checkpoint checkpoint = Checkpoint.read(reader);
            Batch batch = Batch.read(reader, MAX_RECORD_COUNT);
            InboxLengths inboxLengths =
                    InboxLengths.read(reader, checkpoint.header().format());
            int firstEntryIndex =
                    reader.readCount("firstEntryIndex", checkpoint.header().entryCount());
            int entryCount = reader.readCount("entryCount", checkpoint.header().entryCount() - firstEntryIndex);
            List<Entry> entries = new ArrayList<>();
            for (int index = firstEntryIndex; index < firstEntryIndex + entryCount; index++) {
                entries.add(Entry.read(reader, checkpoint.header().firstPosition() + index));
            }
            return new Part(checkpoint, batch.units(), batch.records(), inboxLengths, firstEntryIndex, entries);
        }

        void write(ByteWriter writer) {
            checkpoint.write(writer);
            new Batch(batch, records).write(writer);
            inboxLengths.write(writer, checkpoint.header().format());
            writer.writeInt(firstEntryIndex).writeList(entries, Entry::write);
        }
    }

    static BlockReply read(ByteReader reader) {
        return new BlockReply(reader.readLong(), reader.readList("parts", BlockRequest.MAX_BLOCK_COUNT, Part::read));
    }

    @Override
    public Type getType() {
        return Type.BLOCK_REPLY;
    }

    /** An upper bound, so that the buffer never doubles. The sizes in a header that is not verified yet may have any value. */
    @Override
    public int estimateEncodedBytes() {
        long sizeBytes = PART_OVERHEAD_BYTES
                + parts.stream().mapToLong(part -> estimatePartBytes(part)).sum();
        return Math.clamp(sizeBytes, PART_OVERHEAD_BYTES, MAX_FRAME_BYTES);
    }

    /** An upper bound on the encoded size of a part without its control records. */
    public static long estimatePartBytes(Part part) {
        BlockHeader header = part.checkpoint().header();
        long entryBytes = part.entries().size() == header.entryCount()
                ? header.computeEntryBytes()
                : part.entries().stream().mapToLong(Entry::getEncodedBytes).sum();
        return PART_OVERHEAD_BYTES
                + part.inboxLengths().getContentBytes()
                + (long) MAX_BATCH_UNIT_BYTES * part.batch().size()
                + entryBytes;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(requestId);
        writer.writeList(parts, Part::write);
    }
}
