package org.nauset.protocol.control;

import org.nauset.protocol.encoding.ByteWriter;

/** Ends the running change, if any, and invalidates all earlier approvals. It is approved like a {@link StartRecord}. */
public record CancelRecord(long counter, Signatures signatures) implements ControlRecord {
    static final int TYPE = 1;

    @Override
    public CancelRecord withSignatures(Signatures newSignatures) {
        return new CancelRecord(counter, newSignatures);
    }

    @Override
    public void writeStatement(ByteWriter writer) {
        writer.writeUnsignedByte(TYPE).writeLong(counter);
    }
}
