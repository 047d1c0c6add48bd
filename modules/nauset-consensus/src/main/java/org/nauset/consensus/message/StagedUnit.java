package org.nauset.consensus.message;

import java.util.List;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;

/** Replaces the {@link UnitMessage} of a unit whose payload is the {@link StagedPayload} of key, with clockLeadMillis. */
public record StagedUnit(List<Digest> strongParentDigests, SignedHeader header, PayloadKey key, long clockLeadMillis)
        implements PeerMessage {
    public StagedUnit(List<Digest> strongParentDigests, Unit unit, PayloadKey key) {
        this(
                strongParentDigests,
                unit.signedHeader(),
                key,
                UnitPayload.readClockMillis(unit) - unit.getHeader().timestampMillis());
    }

    static StagedUnit read(ByteReader reader) {
        return new StagedUnit(
                reader.readList("strongParentDigests", Genesis.MAX_VALIDATOR_COUNT, ByteReader::readDigest),
                SignedHeader.read(reader),
                PayloadKey.read(reader),
                reader.readCounter("clockLeadMillis"));
    }

    @Override
    public Type getType() {
        return Type.STAGED_UNIT;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeList(strongParentDigests, (digest, output) -> output.writeDigest(digest));
        header.write(writer);
        key.write(writer);
        writer.writeLong(clockLeadMillis);
    }
}
