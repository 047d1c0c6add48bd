package org.nauset.storage.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxHead;
import org.nauset.protocol.block.InboxProof;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.file.FileBuilder;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.Varints;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.EntryLocator;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.LogCursor;

/**
 * The part of an index with which one inbox's entries are read without the rest of their block: the block's heads, and per member
 * the locators of its entries. It only saves work, so any failure leads to a read of the whole block, which also finds damage.
 */
public final class InboxLocators {
    /** Reading an entry by itself costs about as much as reading this many in a whole block. */
    private static final int MIN_BLOCK_ENTRIES_PER_LOCATOR = 4;

    /** An index is built in memory. Its later blocks get no locators once it has this size. */
    private static final int MAX_INDEX_BYTES = 32 << 20;

    private InboxLocators() {}

    /** Returns nothing unless the index of the row's file has locators that lead to the certified slice with that ordinal. */
    public static Optional<InboxSlice> readSlice(LogCursor cursor, BlockRow row, int memberIndex, long ordinal) {
        try (IndexFile index = new IndexFile(cursor.getFiles(), FileKind.INDEX, row.getFileNumber())) {
            List<ClientRange> ranges = index.findRanges(new EntryKey(computeLocatorId(memberIndex), true, ordinal));
            if (ranges.isEmpty()) {
                return Optional.empty();
            }
            ByteReader reader = new ByteReader(
                    index.readRecord(ranges.getFirst().postingsOffset()).getBody());
            InboxProof proof = index.readRecord(reader.readInt())
                    .decodeBody(RecordType.INBOX_HEADS, heads -> readProof(heads, memberIndex));
            List<Entry> entries = new ArrayList<>();
            long position = row.firstPosition();
            for (long location = row.location(); reader.getRemainingBytes() > 0; ) {
                position += Varints.readVarint(reader);
                EntryLocator locator = EntryLocator.read(reader, location);
                entries.add(locator.readEntry(cursor, position));
                location = locator.location();
            }
            InboxSlice slice = new InboxSlice(proof, Collections.unmodifiableList(entries));
            slice.verifyContent();
            return Optional.of(slice);
        } catch (IOException | MalformedException exception) {
            return Optional.empty();
        }
    }

    /**
     * Whether locators would save work for some inbox. A block with fewer entries than heads is smaller than its heads.
     *
     * @param entryIndexes see {@link InboxLengths#routeEntries}
     */
    static boolean needsLocators(int[][] entryIndexes, int entryCount) {
        return entryCount >= entryIndexes.length
                && Arrays.stream(entryIndexes).anyMatch(indexes -> isSmallShare(indexes, entryCount));
    }

    /** Reads the blocks of headsByHeight again, adds their records to builder, and returns the ranges that lead to those. */
    static List<ClientRange> addRecords(
            StoreFiles files, FileTable table, Map<Long, List<InboxHead>> headsByHeight, FileBuilder builder)
            throws IOException {
        List<ClientRange> ranges = new ArrayList<>();
        try (LogCursor cursor = new LogCursor(files)) {
            for (BlockRow row : table.blocks()) {
                List<InboxHead> heads = headsByHeight.get(row.height());
                if (heads != null && builder.getContent().getLength() < MAX_INDEX_BYTES) {
                    ranges.addAll(addBlock(cursor, row, heads, builder));
                }
            }
        }
        return ranges;
    }

    private static List<ClientRange> addBlock(
            LogCursor cursor, BlockRow row, List<InboxHead> heads, FileBuilder builder) {
        EntryLocator[] locators = new EntryLocator[row.entryCount()];
        BlockRecords.BlockContent block;
        try {
            block = BlockRecords.locateEntries(cursor, row, locators);
        } catch (IOException exception) {
            return List.of();
        }
        int headsOffset = builder.addRecord(RecordType.INBOX_HEADS, writer -> {
            block.checkpoint().write(writer);
            writer.writeList(heads, InboxHead::write);
        });
        int[][] entryIndexes = block.inboxLengths().routeEntries(block.entries());
        List<ClientRange> ranges = new ArrayList<>();
        for (int headIndex = 0; headIndex < heads.size(); headIndex++) {
            int[] indexes = entryIndexes[headIndex];
            if (isSmallShare(indexes, row.entryCount())) {
                InboxHead head = heads.get(headIndex);
                int offset = builder.addRecord(
                        RecordType.INBOX_LOCATORS,
                        writer -> writeLocators(writer.writeInt(headsOffset), row, indexes, locators));
                ranges.add(new ClientRange(
                        computeLocatorId(head.memberIndex()),
                        head.endOrdinal() - indexes.length,
                        head.endOrdinal() - 1,
                        0,
                        -1,
                        offset));
            }
        }
        return ranges;
    }

    private static void writeLocators(ByteWriter writer, BlockRow row, int[] entryIndexes, EntryLocator[] locators) {
        int previousIndex = 0;
        long previousLocation = row.location();
        for (int entryIndex : entryIndexes) {
            Varints.writeVarint(writer, entryIndex - previousIndex);
            locators[entryIndex].write(writer, previousLocation);
            previousIndex = entryIndex;
            previousLocation = locators[entryIndex].location();
        }
    }

    private static InboxProof readProof(ByteReader reader, int memberIndex) {
        InboxProof proof = InboxProof.create(
                Checkpoint.read(reader),
                reader.readList("headCount", Genesis.MAX_VALIDATOR_COUNT, InboxHead::read),
                memberIndex);
        if (proof == null) {
            throw new MalformedException("the heads lack memberIndex=" + memberIndex);
        }
        return proof;
    }

    private static boolean isSmallShare(int[] entryIndexes, int entryCount) {
        return entryIndexes.length > 0 && entryIndexes.length <= entryCount / MIN_BLOCK_ENTRIES_PER_LOCATOR;
    }

    /** The ID under which the index lists the member's locators. It differs from every client's and inbox's. */
    private static Digest computeLocatorId(int memberIndex) {
        return Digest.compute(Domain.INBOX, EntryKey.computeInboxId(memberIndex).toBytes());
    }
}
