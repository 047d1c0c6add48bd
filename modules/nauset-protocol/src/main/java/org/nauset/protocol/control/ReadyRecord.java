package org.nauset.protocol.control;

import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.EpochKeys;

/** Certifies that the recipients can run the next epoch with these keys. Its block is the last of the current epoch. */
public record ReadyRecord(long counter, Digest proposalDigest, EpochKeys keys, Signatures signatures)
        implements ControlRecord {
    static final int TYPE = 3;

    @Override
    public ReadyRecord withSignatures(Signatures newSignatures) {
        return new ReadyRecord(counter, proposalDigest, keys, newSignatures);
    }

    @Override
    public void writeStatement(ByteWriter writer) {
        keys.write(writer.writeUnsignedByte(TYPE).writeLong(counter).writeDigest(proposalDigest));
    }
}
