package org.nauset.consensus.message;

import java.util.BitSet;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.genesis.Genesis;

/** Asks the recipient to forward each unit of creators when it admits it. It replaces the sender's previous subscription. */
public record RelaySubscription(BitSet creators) implements PeerMessage {
    static RelaySubscription read(ByteReader reader) {
        return new RelaySubscription(reader.readBitSet("creators", Genesis.MAX_VALIDATOR_COUNT));
    }

    @Override
    public Type getType() {
        return Type.RELAY_SUBSCRIPTION;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeBitSet(creators);
    }
}
