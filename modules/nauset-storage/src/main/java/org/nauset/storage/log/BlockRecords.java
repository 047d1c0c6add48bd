package org.nauset.storage.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.ValidatorStore.EntrySource;
import org.nauset.protocol.block.Batch;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.EntryList;
import org.nauset.protocol.block.EntryRun;
import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.block.PayloadRun;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.SessionStart;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreTasks;
import org.nauset.storage.file.StoredRecord;
import org.nauset.storage.file.Varints;

/**
 * The bodies of block records. Both kinds hold the checkpoint, the entry sources, the batch and, from protocol version 4 on, the inboxes' lengths. A whole block has no
 * sources and continues with its entries; a built block continues with what its units lack: each entry's member
 * index and ordinal, and from protocol version 4 on its kind and any session start. After epoch 0, the rules for parsing its units precede those.
 */
public final class BlockRecords {
    /** A decoded block whose content has not been compared with its checkpoint. */
    public record BlockContent(
            Checkpoint checkpoint,
            List<BatchUnit> batch,
            List<ControlRecord> records,
            InboxLengths inboxLengths,
            List<Entry> entries) {
        public BlockContent(CertifiedBlock block) {
            this(
                    block.checkpoint(),
                    block.batch(),
                    block.records(),
                    block.inboxes().getLengths(),
                    block.entries());
        }

        public long getHeight() {
            return checkpoint.header().height();
        }

        /** The approximate size of the block with its payloads. */
        public int estimateBytes() {
            return Math.toIntExact(estimateBodyBytes(
                            this, Entry.getOverheadBytes(checkpoint.header().format()))
                    + checkpoint.header().payloadBytes());
        }
    }

    /** Buffer estimates; a longer body only costs a copy. */
    private static final int FIXED_BYTES = 512;

    private static final int BYTES_PER_UNIT = 128;
    private static final int BYTES_PER_BUILT_ENTRY = 8;

    /** In place of the kind of a stale entry, from protocol version 5 on. */
    private static final int STALE_KIND_CODE = 0xFF;

    private BlockRecords() {}

    /** Returns the record's location. */
    public static long appendBuiltBlock(
            LogWriter log, BlockContent block, List<EntrySource> sources, EpochRules rules) {
        int sourceEntryCount = sources.stream()
                .mapToInt(source -> source.includedInstructions().cardinality())
                .sum();
        if (sourceEntryCount != block.entries().size()) {
            throw new IllegalArgumentException("sources at height=" + block.getHeight() + " select entryCount="
                    + sourceEntryCount + "; expected " + block.entries().size());
        }
        RecordType type = rules.isImplied() ? RecordType.BUILT_BLOCK : RecordType.EPOCH_BLOCK;
        return log.appendRecord(type, estimateBodyBytes(block, BYTES_PER_BUILT_ENTRY), writer -> {
            writePrefix(block, sources, writer);
            if (type == RecordType.EPOCH_BLOCK) {
                rules.write(writer);
            }
            EntryList.listRuns(block.entries()).forEach(run -> writeBuiltEntries(writer, run));
        });
    }

    /** Returns the record's location. */
    public static long appendWholeBlock(LogWriter log, BlockContent block) {
        return log.appendRecord(
                RecordType.WHOLE_BLOCK, block.estimateBytes(), writer -> writeWholeBlock(block, writer));
    }

    /** The result depends on the block alone, so it is the same at every validator. */
    public static void writeWholeBlock(BlockContent block, ByteWriter writer) {
        writePrefix(block, List.of(), writer);
        block.entries().forEach(entry -> entry.write(writer));
    }

    static BlockRow readRow(StoredRecord record) {
        ByteReader reader = new ByteReader(record.getBody());
        return BlockRow.create(Checkpoint.read(reader).header(), record.location(), readSources(reader));
    }

    /** Reads a block, hashes it and compares it with its checkpoint's header. */
    public static CertifiedBlock readBlock(LogCursor cursor, BlockRow row) throws IOException {
        return verifyRecord(cursor, row, cursor.readRecord(row.location()));
    }

    /** Like {@link #readBlock}, for a record that the caller has read. */
    public static CertifiedBlock verifyRecord(LogCursor cursor, BlockRow row, StoredRecord record) throws IOException {
        return runDecoder(cursor, row, () -> {
            BlockContent content = decodeContent(cursor, row, record);
            return CertifiedBlock.verifyContent(
                    content.checkpoint(),
                    content.batch(),
                    content.records(),
                    content.inboxLengths(),
                    content.entries());
        });
    }

    public static BlockContent readVerifiedContent(LogCursor cursor, BlockRow row) throws IOException {
        return new BlockContent(readBlock(cursor, row));
    }

    /** Reads only the block's own record. */
    public static Checkpoint readCheckpoint(LogCursor cursor, BlockRow row) throws IOException {
        return runDecoder(
                cursor,
                row,
                () -> Checkpoint.read(
                        new ByteReader(cursor.readRecord(row.location()).getBody())));
    }

    /** Reads a block without hashing it. */
    public static BlockContent readContent(LogCursor cursor, BlockRow row) throws IOException {
        return runDecoder(cursor, row, () -> decodeContent(cursor, row, cursor.readRecord(row.location())));
    }

    /** Compares a block's records with their checksums, through buffer. Returns the bytes read. */
    public static long checkRecords(LogCursor cursor, BlockRow row, byte[] buffer) throws IOException {
        if (row.sourceSegments().isEmpty()) {
            return cursor.checkRecord(row.location(), buffer);
        }
        return runDecoder(cursor, row, () -> {
            ByteReader reader = new ByteReader(cursor.readRecord(row.location()).getBody());
            long totalBytes = reader.getRemainingBytes();
            Checkpoint.read(reader);
            for (long location : sortUnitLocations(readSources(reader))) {
                totalBytes += cursor.checkRecord(location, buffer);
            }
            return totalBytes;
        });
    }

    /** A record with valid checksums and malformed content is damage too. */
    private static <T> T runDecoder(LogCursor cursor, BlockRow row, StoreTasks.DiskQuery<T> decoder)
            throws IOException {
        try {
            return decoder.run();
        } catch (MalformedException exception) {
            throw new DamageException(
                    cursor.getDataKind(), row.getFileNumber(), String.valueOf(exception.getMessage()));
        }
    }

    /** Like {@link #readContent}, for a record that the caller has read. */
    public static BlockContent decodeContent(LogCursor cursor, BlockRow row, StoredRecord record) throws IOException {
        return decodeContent(cursor, row, record, null);
    }

    /** Like {@link #readContent}. Also puts the locator of each addressed entry into locators, whose size is the entry count. */
    public static BlockContent locateEntries(LogCursor cursor, BlockRow row, EntryLocator[] locators)
            throws IOException {
        return runDecoder(cursor, row, () -> decodeContent(cursor, row, cursor.readRecord(row.location()), locators));
    }

    private static BlockContent decodeContent(
            LogCursor cursor, BlockRow row, StoredRecord record, EntryLocator @Nullable [] locators)
            throws IOException {
        ByteReader reader = new ByteReader(record.getBody());
        Checkpoint checkpoint = Checkpoint.read(reader);
        List<EntrySource> sources = readSources(reader);
        Batch batch = Batch.read(reader);
        InboxLengths inboxLengths =
                InboxLengths.read(reader, checkpoint.header().format());
        EpochRules rules = record.getType() == RecordType.EPOCH_BLOCK
                ? EpochRules.read(reader)
                : EpochRules.createImplied(cursor.getParameters());
        BlockHeader header = checkpoint.header();
        MalformedException.checkRange("height", header.height(), row.height(), row.height());
        List<EntryRun> runs = new ArrayList<>();
        int entryCount = 0;
        if (record.getType() == RecordType.WHOLE_BLOCK) {
            for (long position = header.firstPosition(); position < header.getEndPosition(); position++) {
                long location = record.getEndLocation() - Integer.BYTES - reader.getRemainingBytes();
                Entry entry = Entry.read(reader, position);
                if (locators != null) {
                    locators[entryCount] = new EntryLocator.Whole(location, entry.getEncodedBytes());
                }
                runs.add(entry);
                entryCount++;
            }
        }
        Map<Long, StoredRecord> unitRecords = new HashMap<>();
        for (long location : sortUnitLocations(sources)) {
            unitRecords.put(location, cursor.readRecord(location));
        }
        for (EntrySource source : sources) {
            StoredRecord unitRecord = Objects.requireNonNull(unitRecords.get(source.unitLocation()));
            Unit unit = UnitRecords.readUnit(unitRecord).unit();
            int instructionIndex = 0;
            for (Envelope envelope :
                    UnitPayload.parseEnvelopes(unit.payload(), rules.parameters(), rules.protocolVersion())) {
                int nextIndex = source.includedInstructions().nextSetBit(instructionIndex);
                while (nextIndex >= 0 && nextIndex < instructionIndex + envelope.getPayloadCount()) {
                    int payloadIndex = nextIndex - instructionIndex;
                    boolean needsLocator = locators != null && envelope.hasRecipients();
                    int maxCount =
                            needsLocator ? 1 : source.includedInstructions().nextClearBit(nextIndex) - nextIndex;
                    EntryRun run = readBuiltRun(reader, header, entryCount, envelope, payloadIndex, maxCount);
                    if (locators != null
                            && !run.getAttributes(0).getRecipients().isEmpty()) {
                        locators[entryCount] = locateBuiltEntry(unitRecord, envelope, payloadIndex, run.getEntry(0));
                    }
                    runs.add(run);
                    entryCount += run.getEntryCount();
                    nextIndex = source.includedInstructions().nextSetBit(nextIndex + run.getEntryCount());
                }
                instructionIndex += envelope.getPayloadCount();
            }
        }
        MalformedException.checkRange("entryCount", entryCount, header.entryCount(), header.entryCount());
        return new BlockContent(checkpoint, batch.units(), batch.records(), inboxLengths, new EntryList(runs));
    }

    /** Reads in this order let the kernel read ahead in a segment that has left the page cache. */
    private static long[] sortUnitLocations(List<EntrySource> sources) {
        return sources.stream().mapToLong(EntrySource::unitLocation).sorted().toArray();
    }

    private static EntryLocator locateBuiltEntry(
            StoredRecord unitRecord, Envelope envelope, int payloadIndex, Entry entry) {
        Bytes attributes = envelope.getAttributes(payloadIndex).getEncoded();
        return new EntryLocator.Built(
                unitRecord.locatePart(attributes),
                attributes.getLength() + Integer.BYTES + entry.payload().getLength(),
                unitRecord.locatePart(envelope.getEncoded()),
                entry.memberIndex(),
                entry.ordinal(),
                entry.sequence());
    }

    private static void writeBuiltEntries(ByteWriter writer, EntryRun run) {
        for (int index = 0; index < run.getEntryCount(); index++) {
            Varints.writeVarint(writer, run.memberIndex());
            // Both numbers count the client's entries, so their difference is small.
            Varints.writeVarint(writer, run.ordinal() - run.sequence());
            if (run.format() != WireFormat.V1) {
                writer.writeUnsignedByte(
                        run instanceof Entry entry && entry.isStale()
                                ? STALE_KIND_CODE
                                : run.kind().getCode());
            }
        }
        if (run.kind() == EntryKind.OPEN_SESSION) {
            Objects.requireNonNull(run.getAttributes(0).getSessionStart()).write(writer);
        }
    }

    /** Reads up to maxCount entries of envelope. Those of one run have equal fields in the record. */
    private static EntryRun readBuiltRun(
            ByteReader reader, BlockHeader header, int entryIndex, Envelope envelope, int payloadIndex, int maxCount) {
        int startPosition = reader.getPosition();
        Entry first = readBuiltEntry(reader, header, entryIndex, envelope, payloadIndex);
        Bytes fields = reader.getBytesSince(startPosition);
        int entryCount = 1;
        while (entryCount < Math.min(maxCount, envelope.getPayloadCount() - payloadIndex)
                && first.kind() == envelope.getKind()
                && !first.isStale()
                && !envelope.isExpired(payloadIndex + entryCount, header.timestampMillis())
                && reader.consumeBytesIfEqual(fields)) {
            entryCount++;
        }
        return entryCount == 1
                ? first
                : new PayloadRun(
                        first.position(),
                        first.memberIndex(),
                        first.clientId(),
                        first.ordinal(),
                        envelope,
                        payloadIndex,
                        entryCount);
    }

    private static Entry readBuiltEntry(
            ByteReader reader, BlockHeader header, int entryIndex, Envelope envelope, int payloadIndex) {
        long sequence = envelope.getFirstSequence() + payloadIndex;
        int memberIndex = (int) Varints.readVarint(reader);
        long ordinal = sequence + Varints.readVarint(reader);
        Entry entry = Entry.create(
                header.firstPosition() + entryIndex,
                memberIndex,
                envelope.getClientId(),
                ordinal,
                envelope,
                payloadIndex,
                header.timestampMillis());
        if (entry.format() == WireFormat.V1) {
            return entry;
        }
        if (reader.consumeByteIfEqual(STALE_KIND_CODE)) {
            return entry.toStale();
        }
        return switch (EntryKind.read(reader, entry.format())) {
            case OPEN_SESSION -> entry.withSessionStart(SessionStart.read(reader));
            case UNDELIVERABLE -> entry.toUndeliverable();
            default -> entry;
        };
    }

    private static void writePrefix(BlockContent block, List<EntrySource> sources, ByteWriter writer) {
        block.checkpoint().write(writer);
        writer.writeList(
                sources,
                (source, output) -> output.writeLong(source.unitLocation()).writeBitSet(source.includedInstructions()));
        new Batch(block.batch(), block.records()).write(writer);
        block.inboxLengths().write(writer, block.checkpoint().header().format());
    }

    private static List<EntrySource> readSources(ByteReader reader) {
        return reader.readList(
                "sourceCount",
                Integer.MAX_VALUE,
                input -> new EntrySource(
                        input.readLong(), BitSet.valueOf(input.readBytes().toByteBuffer())));
    }

    private static int estimateBodyBytes(BlockContent block, int bytesPerEntry) {
        return FIXED_BYTES
                + block.inboxLengths().getContentBytes()
                + block.batch().size() * BYTES_PER_UNIT
                + block.entries().size() * bytesPerEntry;
    }
}
