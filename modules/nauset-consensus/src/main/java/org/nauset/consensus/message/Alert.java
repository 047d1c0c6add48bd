package org.nauset.consensus.message;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.unit.UnitReference;

/** Units of forkers that sender has admitted without a certificate: at least one, in ascending order. */
public record Alert(int sender, List<UnitReference> units) implements PeerMessage {
    /** Holds the units of one forker: twice the largest gc_depth plus the rounds that may be undecided. */
    public static final int MAX_UNIT_COUNT = 2500;

    public Digest computeDigest() {
        return Digest.compute(Domain.ALERT, encode());
    }

    /** The message that checkpoint shares sign to certify an alert. */
    public static byte[] createSignedMessage(SigningContext context, Digest alertDigest) {
        return context.createMessage(Domain.ALERT, alertDigest.toBytes());
    }

    public BitSet collectForkers() {
        BitSet forkers = new BitSet();
        units.forEach(unit -> forkers.set(unit.creator()));
        return forkers;
    }

    public boolean hasVariants() {
        return !listExtraVariants().isEmpty();
    }

    /** The units with the round and creator of their predecessor. */
    public List<UnitReference> listExtraVariants() {
        return IntStream.range(1, units.size())
                .filter(index -> units.get(index).round()
                                == units.get(index - 1).round()
                        && units.get(index).creator() == units.get(index - 1).creator())
                .mapToObj(units::get)
                .toList();
    }

    public long getHighestRound() {
        return units.getLast().round();
    }

    public boolean listsUnit(UnitReference unit) {
        return Collections.binarySearch(units, unit) >= 0;
    }

    static Alert read(ByteReader reader) {
        return new Alert(reader.readUnsignedShort(), reader.readList("units", MAX_UNIT_COUNT, UnitReference::read));
    }

    @Override
    public Type getType() {
        return hasVariants() ? Type.VARIANT_ALERT : Type.ALERT;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeUnsignedShort(sender);
        writer.writeList(units, UnitReference::write);
    }
}
