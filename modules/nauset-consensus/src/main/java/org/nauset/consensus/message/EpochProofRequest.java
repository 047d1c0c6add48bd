package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.MalformedException;

/** Asks for the proof that starts epoch. A peer that lacks it does not reply. */
public record EpochProofRequest(int epoch) implements PeerMessage {
    static EpochProofRequest read(ByteReader reader) {
        return new EpochProofRequest(
                (int) MalformedException.checkRange("epoch", reader.readInt(), 1, Integer.MAX_VALUE));
    }

    @Override
    public Type getType() {
        return Type.EPOCH_PROOF_REQUEST;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeInt(epoch);
    }
}
