package org.nauset.consensus.message;

import java.util.BitSet;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.genesis.Genesis;

/**
 * The sender's part in ordering, for the recipient's maintenance check. It is an unproven claim.
 *
 * @param queryMillis that of the {@link SignerQuery}, which dates the report by the recipient's clock
 * @param millisSinceSigning ByteReader.MAX_COUNTER if the sender's process has signed no unit in this epoch
 * @param connectedPeers by committee index
 */
public record SignerReport(long queryMillis, long millisSinceSigning, BitSet connectedPeers) implements PeerMessage {
    static SignerReport read(ByteReader reader) {
        return new SignerReport(
                reader.readLong(),
                reader.readCounter("millisSinceSigning"),
                reader.readBitSet("connectedPeers", Genesis.MAX_VALIDATOR_COUNT));
    }

    @Override
    public Type getType() {
        return Type.SIGNER_REPORT;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(queryMillis);
        writer.writeLong(millisSinceSigning);
        writer.writeBitSet(connectedPeers);
    }
}
