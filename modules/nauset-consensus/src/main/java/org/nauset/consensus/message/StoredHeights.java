package org.nauset.consensus.message;

import java.util.Comparator;
import java.util.List;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/** The blocks that the sender serves from its log or its archive. It is an unproven claim. */
public record StoredHeights(LongRanges heights) implements PeerMessage {
    static final int MAX_RANGE_COUNT = 128;

    /** Omits the shortest ranges, but never the newest, if there are too many. */
    public static StoredHeights createBounded(LongRanges heights) {
        List<LongRanges.Range> ranges = heights.listRanges();
        if (ranges.size() <= MAX_RANGE_COUNT) {
            return new StoredHeights(heights);
        }
        return new StoredHeights(LongRanges.ofRanges(ranges.stream()
                .sorted(Comparator.comparingLong(
                        range -> range.equals(ranges.getLast()) ? Long.MIN_VALUE : range.first() - range.last()))
                .limit(MAX_RANGE_COUNT)));
    }

    static StoredHeights read(ByteReader reader) {
        return new StoredHeights(LongRanges.read(reader, MAX_RANGE_COUNT));
    }

    @Override
    public Type getType() {
        return Type.STORED_HEIGHTS;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        heights.write(writer);
    }
}
