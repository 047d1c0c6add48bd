package org.nauset.storage.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.BlockInboxes;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.EntryList;
import org.nauset.protocol.block.EntryRun;
import org.nauset.protocol.block.InboxHead;
import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.log.BlockReader;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.LogCursor;

/** The postings of a segment or block file that has no index file yet. Thread-safe. */
public final class MemoryRun {
    private final Map<Digest, List<PostingChunk>> chunksByClient = new LinkedHashMap<>();

    /** The heads of the blocks that get {@link InboxLocators}, which spares hashing those blocks again. */
    private final Map<Long, List<InboxHead>> headsByHeight = new HashMap<>();

    public void addBlock(CertifiedBlock block) {
        addBlock(new BlockContent(block), block::inboxes);
    }

    private synchronized void addBlock(BlockContent block, Supplier<BlockInboxes> inboxes) {
        InboxLengths lengths = block.inboxLengths();
        int[][] entryIndexes = lengths.routeEntries(block.entries());
        for (EntryRun run : EntryList.listRuns(block.entries())) {
            List<PostingChunk> chunks = getClientChunks(run.clientId());
            for (int index = 0; index < run.getEntryCount(); index++) {
                getOpenChunk(chunks, run.clientId())
                        .addPosting(
                                run.position() + index, run.ordinal() + index, EntryKey.getIndexedSequence(run, index));
            }
        }
        long firstPosition = block.checkpoint().header().firstPosition();
        if (InboxLocators.needsLocators(entryIndexes, block.entries().size())) {
            headsByHeight.put(block.getHeight(), inboxes.get().getHeads());
        }
        for (int headIndex = 0; headIndex < entryIndexes.length; headIndex++) {
            long ordinal = lengths.getEndOrdinal(headIndex) - entryIndexes[headIndex].length;
            Digest inboxId = EntryKey.computeInboxId(lengths.getMemberIndex(headIndex));
            for (int entryIndex : entryIndexes[headIndex]) {
                getOpenChunk(getClientChunks(inboxId), inboxId)
                        .addPosting(firstPosition + entryIndex, ordinal++, EntryKey.NO_SEQUENCE);
            }
        }
    }

    /** Adds the entries of the blocks of table that are not damaged, and returns the table of those blocks. */
    public FileTable addReadableBlocks(StoreFiles files, FileTable table, BlockReader<BlockContent> reader)
            throws IOException {
        List<BlockRow> readableRows = new ArrayList<>();
        try (LogCursor cursor = new LogCursor(files)) {
            for (BlockRow row : table.blocks()) {
                try {
                    BlockContent block = reader.readRow(cursor, row);
                    addBlock(
                            block,
                            () -> BlockInboxes.compute(
                                    block.inboxLengths(), block.entries(), new MerkleTree(block.entries())));
                    readableRows.add(row);
                } catch (DamageException | MalformedException damage) {
                    // The block is missing from the result, which is how the store records its loss.
                }
            }
        }
        return table.withBlocks(readableRows);
    }

    public synchronized long findPosition(EntryKey key) {
        for (PostingChunk chunk : chunksByClient.getOrDefault(key.clientId(), List.of())) {
            long position = chunk.createRange(0).mayContain(key)
                    ? PostingChunk.findPosition(chunk.getPostings(), key)
                    : BlockArchive.NOT_FOUND;
            if (position != BlockArchive.NOT_FOUND) {
                return position;
            }
        }
        return BlockArchive.NOT_FOUND;
    }

    /** Call it only after the last {@link #addBlock}. */
    synchronized List<PostingChunk> getChunks() {
        return chunksByClient.values().stream().flatMap(List::stream).toList();
    }

    synchronized Map<Long, List<InboxHead>> getHeadsByHeight() {
        return Map.copyOf(headsByHeight);
    }

    private List<PostingChunk> getClientChunks(Digest clientId) {
        return chunksByClient.computeIfAbsent(clientId, _ -> new ArrayList<>(1));
    }

    private static PostingChunk getOpenChunk(List<PostingChunk> chunks, Digest clientId) {
        if (chunks.isEmpty() || chunks.getLast().isFull()) {
            chunks.add(new PostingChunk(clientId));
        }
        return chunks.getLast();
    }
}
