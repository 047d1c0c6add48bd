package org.nauset.protocol.api;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxProof;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.InboxChunk;

/**
 * Collects the chunks of one ReadInbox call into slices that continue the inbox without a gap. The caller must then verify each
 * slice's content and checkpoint; until then, its entry count is only a claim. For one thread.
 */
public final class InboxAssembler {
    private final int memberIndex;
    private long nextOrdinal;

    // The incomplete slice.
    private @Nullable InboxProof proof;
    private int entryCount;
    private List<Entry> entries = new ArrayList<>();
    private long entriesBytes;

    public InboxAssembler(int memberIndex, long fromOrdinal) {
        this.memberIndex = memberIndex;
        nextOrdinal = fromOrdinal;
    }

    /**
     * Returns the slice that chunk completes, or null. The header bounds the memory of an incomplete slice, so verify
     * {@link #getCheckpoint} before the next call.
     *
     * @throws MalformedException if the chunk is invalid, or its block does not hold the next ordinal
     */
    public @Nullable InboxSlice addChunk(InboxChunk chunk) {
        if (chunk.hasHead() == (proof != null)) {
            throw new MalformedException("expected a head in exactly the first chunk of each block");
        }
        InboxProof current = proof != null ? proof : startSlice(chunk);
        addEntries(chunk, current.checkpoint().header());
        if (entries.size() < entryCount) {
            proof = current;
            return null;
        }
        InboxSlice slice = new InboxSlice(current, Collections.unmodifiableList(entries));
        proof = null;
        entries = new ArrayList<>();
        entriesBytes = 0;
        nextOrdinal = slice.getEndOrdinal();
        return slice;
    }

    /** The unverified checkpoint of the incomplete slice, or null. */
    public @Nullable Checkpoint getCheckpoint() {
        return proof == null ? null : proof.checkpoint();
    }

    private InboxProof startSlice(InboxChunk chunk) {
        InboxProof started = InboxMessages.decodeProof(chunk.getHead(), memberIndex);
        entryCount = (int) MalformedException.checkRange(
                "entryCount",
                chunk.getEntryCount(),
                1,
                started.checkpoint().header().entryCount());
        long endOrdinal = started.head().endOrdinal();
        // Only this check reveals an omitted, repeated or reordered block.
        MalformedException.checkRange("nextOrdinal", nextOrdinal, endOrdinal - entryCount, endOrdinal - 1);
        return started;
    }

    private void addEntries(InboxChunk chunk, BlockHeader header) {
        MalformedException.checkRange("chunkEntryCount", chunk.getEntryIndexesCount(), 1, entryCount - entries.size());
        entriesBytes += chunk.getEntries().size();
        MalformedException.checkRange("entriesBytes", entriesBytes, 0, header.computeEntriesBytes());
        ByteReader reader = new ByteReader(ApiMessages.toBytes(chunk.getEntries()));
        for (int entryIndex : chunk.getEntryIndexesList()) {
            entries.add(Entry.read(
                    reader,
                    header.firstPosition()
                            + MalformedException.checkRange("entryIndex", entryIndex, 0, header.entryCount() - 1L)));
        }
        MalformedException.checkRange("trailingBytes", reader.getRemainingBytes(), 0, 0);
    }
}
