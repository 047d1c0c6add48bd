package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.epoch.EpochProof;

/** An epoch proof that the recipient has yet to verify. */
public record EpochProofReply(EpochProof proof) implements PeerMessage {
    static EpochProofReply read(ByteReader reader) {
        return new EpochProofReply(EpochProof.read(reader));
    }

    @Override
    public Type getType() {
        return Type.EPOCH_PROOF_REPLY;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        proof.write(writer);
    }
}
