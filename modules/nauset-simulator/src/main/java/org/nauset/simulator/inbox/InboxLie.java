package org.nauset.simulator.inbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxHead;
import org.nauset.protocol.block.InboxProof;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.simulator.engine.SeededRandom;

/** What a validator makes of the true slices of one ReadInbox call. Every checkpoint stays a real one. */
enum InboxLie {
    NONE,
    OMIT_BLOCK,
    REORDER_BLOCKS,
    REPEAT_BLOCK,
    OMIT_ENTRY,
    REORDER_ENTRIES,

    /** Omits the last entry of a block, and lowers the head to match. */
    SHORTEN_HEAD,

    /** Keeps the call open and sends nothing, while its heads stay true. */
    STALL;

    /** @param slices at least one */
    List<InboxSlice> alterSlices(List<InboxSlice> slices, SeededRandom random) {
        List<InboxSlice> altered = new ArrayList<>(slices);
        int index = random.nextInt(slices.size());
        InboxSlice slice = slices.get(index);
        List<Entry> entries = new ArrayList<>(slice.entries());
        switch (this) {
            case NONE -> {}
            case OMIT_BLOCK -> altered.remove(index);
            case REORDER_BLOCKS -> Collections.swap(altered, index, slices.size() - 1);
            case REPEAT_BLOCK -> altered.add(index, slice);
            case OMIT_ENTRY -> {
                entries.remove(random.nextInt(entries.size()));
                altered.set(index, new InboxSlice(slice.proof(), entries));
            }
            case REORDER_ENTRIES -> altered.set(index, new InboxSlice(slice.proof(), entries.reversed()));
            case SHORTEN_HEAD -> altered.set(index, shortenSlice(slice));
            case STALL -> altered.clear();
        }
        altered.removeIf(candidate -> candidate.entries().isEmpty());
        return altered;
    }

    InboxProof alterHead(InboxProof proof) {
        InboxHead head = proof.head();
        return this == SHORTEN_HEAD && head.endOrdinal() > 0
                ? replaceHead(proof, head.endOrdinal() - 1, head.entriesDigest())
                : proof;
    }

    private static InboxSlice shortenSlice(InboxSlice slice) {
        List<Entry> entries = slice.entries().subList(0, slice.entries().size() - 1);
        ByteWriter leafDigests = new ByteWriter();
        entries.forEach(entry -> leafDigests.writeDigest(entry.computeLeaf().computeDigest()));
        return new InboxSlice(
                replaceHead(
                        slice.proof(),
                        slice.getEndOrdinal() - 1,
                        InboxHead.computeEntriesDigest(leafDigests.toBytes())),
                entries);
    }

    private static InboxProof replaceHead(InboxProof proof, long endOrdinal, Digest entriesDigest) {
        return new InboxProof(
                proof.checkpoint(),
                new InboxHead(proof.head().memberIndex(), endOrdinal, entriesDigest),
                proof.headIndex(),
                proof.headCount(),
                proof.merklePath());
    }
}
