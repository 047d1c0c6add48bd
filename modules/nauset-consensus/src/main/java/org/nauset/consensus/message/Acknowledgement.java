package org.nauset.consensus.message;

import java.util.List;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.unit.UnitReference;

/** The sender has admitted these units, and has checked those with unusually many envelopes. */
public record Acknowledgement(List<Item> items) implements PeerMessage {
    public static final int MAX_ITEM_COUNT = 1024;

    /**
     * @param digestPrefix the first eight bytes of the unit's digest. A collision costs only time.
     * @param isFetched true if the sender's copy came from a peer other than creator
     */
    public record Item(int creator, long round, long digestPrefix, boolean isFetched) {
        public Item(UnitReference unit, boolean isFetched) {
            this(unit.creator(), unit.round(), unit.digest().word0(), isFetched);
        }

        static Item read(ByteReader reader) {
            return new Item(
                    reader.readUnsignedShort(), reader.readCounter("round"), reader.readLong(), reader.readBoolean());
        }

        void write(ByteWriter writer) {
            writer.writeUnsignedShort(creator)
                    .writeLong(round)
                    .writeLong(digestPrefix)
                    .writeBoolean(isFetched);
        }
    }

    static Acknowledgement read(ByteReader reader) {
        return new Acknowledgement(reader.readList("items", MAX_ITEM_COUNT, Item::read));
    }

    @Override
    public PeerMessage.Type getType() {
        return PeerMessage.Type.ACKNOWLEDGEMENT;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeList(items, Item::write);
    }
}
