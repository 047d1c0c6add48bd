package org.nauset.client.reader.internal;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.nauset.client.reader.EntryBlock;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Entry;

/** Puts the blocks of several streams in position order, and counts the bytes that the application has yet to take. */
final class BlockBuffer {
    private final Consumer<EntryBlock> output;
    /** The blocks above a gap, by first position. */
    private final NavigableMap<Long, EntryBlock> earlyBlocks = new TreeMap<>();

    private long consumedPosition;
    private long receivedPosition;
    private long deliveredBytes;
    private long totalBytes;

    BlockBuffer(long fromPosition, Consumer<EntryBlock> output) {
        consumedPosition = fromPosition;
        receivedPosition = fromPosition;
        this.output = output;
    }

    /** Returns false if block, which must be whole, is a duplicate. */
    boolean addBlock(EntryBlock block) {
        BlockHeader header = block.checkpoint().header();
        if (header.getEndPosition() <= receivedPosition
                || earlyBlocks.putIfAbsent(header.firstPosition(), block) != null) {
            return false;
        }
        totalBytes += header.computeEntriesBytes();
        while (getGapEndPosition() <= receivedPosition) {
            deliverBlock(earlyBlocks.pollFirstEntry().getValue());
        }
        return true;
    }

    void recordConsumption(BlockHeader header) {
        consumedPosition = header.getEndPosition();
        deliveredBytes -= header.computeEntriesBytes();
        totalBytes -= header.computeEntriesBytes();
    }

    long getConsumedPosition() {
        return consumedPosition;
    }

    /** The lowest position that no stream has supplied. */
    long getReceivedPosition() {
        return receivedPosition;
    }

    /** The first position of the lowest early block, or Long.MAX_VALUE. */
    long getGapEndPosition() {
        return earlyBlocks.isEmpty() ? Long.MAX_VALUE : earlyBlocks.firstKey();
    }

    /** Excludes the early blocks. */
    long getDeliveredBytes() {
        return deliveredBytes;
    }

    long getTotalBytes() {
        return totalBytes;
    }

    private void deliverBlock(EntryBlock block) {
        BlockHeader header = block.checkpoint().header();
        List<Entry> entries =
                block.entries().subList((int) (receivedPosition - header.firstPosition()), header.entryCount());
        receivedPosition = header.getEndPosition();
        deliveredBytes += header.computeEntriesBytes();
        output.accept(new EntryBlock(block.checkpoint(), entries));
    }
}
