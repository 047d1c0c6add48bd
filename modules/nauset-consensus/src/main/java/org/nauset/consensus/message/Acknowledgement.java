package org.nauset.consensus.message;

import java.util.ArrayList;
import java.util.List;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.unit.UnitReference;

/**
 * The sender has admitted these units, and has checked those with unusually many envelopes. Consecutive items of one round
 * share its encoding, and then take 10 bytes each.
 */
public record Acknowledgement(List<Item> items) implements PeerMessage {
    public static final int MAX_ITEM_COUNT = 1024;
    /** The heavySize of a unit of max_unit_bytes. */
    public static final int MAX_HEAVY_SIZE = 63;

    private static final int FETCHED_FLAG = 0x40;
    /** The item's round follows, because it differs from that of the previous item. */
    private static final int ROUND_FLAG = 0x80;

    /**
     * @param digestPrefix the first eight bytes of the unit's digest. A collision costs only time.
     * @param isFetched true if the sender's copy came from a peer other than creator
     * @param heavySize 0 unless the unit is heavy at the sender and too large to relay. Otherwise its payload's share of {@link #MAX_HEAVY_SIZE},
     *     rounded up.
     */
    public record Item(int creator, long round, long digestPrefix, boolean isFetched, int heavySize) {
        public Item(UnitReference unit, boolean isFetched, int heavySize) {
            this(unit.creator(), unit.round(), unit.digest().word0(), isFetched, heavySize);
        }
    }

    static Acknowledgement read(ByteReader reader) {
        int itemCount = reader.readCount("items", MAX_ITEM_COUNT);
        List<Item> items = new ArrayList<>();
        long round = 0;
        while (items.size() < itemCount) {
            int flags = reader.readUnsignedByte();
            if ((flags & ROUND_FLAG) != 0) {
                long nextRound = reader.readCounter("round");
                if (nextRound == round) {
                    throw new MalformedException("round=" + round + " repeats that of the previous item");
                }
                round = nextRound;
            }
            items.add(new Item(
                    reader.readUnsignedByte(),
                    round,
                    reader.readLong(),
                    (flags & FETCHED_FLAG) != 0,
                    flags & MAX_HEAVY_SIZE));
        }
        return new Acknowledgement(List.copyOf(items));
    }

    @Override
    public PeerMessage.Type getType() {
        return PeerMessage.Type.ACKNOWLEDGEMENT;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeInt(items.size());
        long round = 0;
        for (Item item : items) {
            writer.writeUnsignedByte(item.heavySize()
                    | (item.isFetched() ? FETCHED_FLAG : 0)
                    | (item.round() != round ? ROUND_FLAG : 0));
            if (item.round() != round) {
                round = item.round();
                writer.writeLong(round);
            }
            writer.writeUnsignedByte(item.creator()).writeLong(item.digestPrefix());
        }
    }
}
