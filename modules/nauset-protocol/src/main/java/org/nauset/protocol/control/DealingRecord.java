package org.nauset.protocol.control;

import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;

/** Certifies that every recipient durably holds valid values of one dealing. Each signs with its next validator key. */
public record DealingRecord(
        long counter, Digest proposalDigest, int dealerMemberIndex, Digest commitmentsDigest, Signatures signatures)
        implements ControlRecord {
    static final int TYPE = 2;

    @Override
    public DealingRecord withSignatures(Signatures newSignatures) {
        return new DealingRecord(counter, proposalDigest, dealerMemberIndex, commitmentsDigest, newSignatures);
    }

    @Override
    public void writeStatement(ByteWriter writer) {
        writer.writeUnsignedByte(TYPE)
                .writeLong(counter)
                .writeDigest(proposalDigest)
                .writeUnsignedShort(dealerMemberIndex)
                .writeDigest(commitmentsDigest);
    }
}
