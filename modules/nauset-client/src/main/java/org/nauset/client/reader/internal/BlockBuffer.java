package org.nauset.client.reader.internal;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Puts the blocks of several streams in position order, and counts the bytes that the application has yet to take. */
final class BlockBuffer {
    private final Consumer<VerifiedBlock> output;
    /** The blocks above a gap, by first position. */
    private final NavigableMap<Long, VerifiedBlock> earlyBlocks = new TreeMap<>();

    private long consumedPosition;
    private long receivedPosition;
    private long deliveredBytes;
    private long totalBytes;

    BlockBuffer(long fromPosition, Consumer<VerifiedBlock> output) {
        consumedPosition = fromPosition;
        receivedPosition = fromPosition;
        this.output = output;
    }

    /** Returns false if block, which must be whole, is a duplicate. */
    boolean addBlock(VerifiedBlock block) {
        if (block.getEndPosition() <= receivedPosition
                || earlyBlocks.putIfAbsent(block.firstPosition(), block) != null) {
            return false;
        }
        totalBytes += block.sizeBytes();
        while (getGapEndPosition() <= receivedPosition) {
            deliverBlock(earlyBlocks.pollFirstEntry().getValue());
        }
        return true;
    }

    void recordConsumption(VerifiedBlock block) {
        consumedPosition = block.getEndPosition();
        deliveredBytes -= block.sizeBytes();
        totalBytes -= block.sizeBytes();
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

    private void deliverBlock(VerifiedBlock block) {
        VerifiedBlock remainder = block.dropEntriesBelow(receivedPosition);
        receivedPosition = block.getEndPosition();
        deliveredBytes += block.sizeBytes();
        output.accept(remainder);
    }
}
