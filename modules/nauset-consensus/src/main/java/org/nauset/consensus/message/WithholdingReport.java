package org.nauset.consensus.message;

import java.util.BitSet;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.genesis.Genesis;

/** The creators that have recently omitted the sender from their broadcasts. It replaces the sender's previous report. */
public record WithholdingReport(BitSet creators) implements PeerMessage {
    static WithholdingReport read(ByteReader reader) {
        return new WithholdingReport(reader.readBitSet("creators", Genesis.MAX_VALIDATOR_COUNT));
    }

    @Override
    public Type getType() {
        return Type.WITHHOLDING_REPORT;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeBitSet(creators);
    }
}
