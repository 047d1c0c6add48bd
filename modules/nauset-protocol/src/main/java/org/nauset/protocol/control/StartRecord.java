package org.nauset.protocol.control;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.EpochKeys;

/** Starts a change. The signatures are approvals by the current members' keys. */
public record StartRecord(Proposal proposal, Signatures signatures) implements ControlRecord {
    static final int TYPE = 0;

    /** Reads the encoding of {@link ControlRecord#write}. */
    public static StartRecord read(ByteReader reader) {
        if (ControlRecord.read(reader) instanceof StartRecord start) {
            return start;
        }
        throw new MalformedException("the control record is not a start record");
    }

    /** The unsigned statement that a dealer's commitments for this change are acknowledged. */
    public DealingRecord createDealingRecord(int dealerMemberIndex, Digest commitmentsDigest) {
        return new DealingRecord(
                counter() + 1, computeStatementDigest(), dealerMemberIndex, commitmentsDigest, Signatures.NONE);
    }

    /** The unsigned statement that completes this change. */
    public ReadyRecord createReadyRecord(EpochKeys keys) {
        return new ReadyRecord(counter() + 1, computeStatementDigest(), keys, Signatures.NONE);
    }

    @Override
    public long counter() {
        return proposal.counter();
    }

    @Override
    public StartRecord withSignatures(Signatures newSignatures) {
        return new StartRecord(proposal, newSignatures);
    }

    @Override
    public void writeStatement(ByteWriter writer) {
        proposal.write(writer.writeUnsignedByte(TYPE));
    }
}
