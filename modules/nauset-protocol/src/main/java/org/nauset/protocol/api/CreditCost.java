package org.nauset.protocol.api;

import org.nauset.protocol.block.EntryRun;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;

/** The unit of credit. It depends only on payloads, so batching and merging envelopes do not change it. */
public final class CreditCost {
    /** Counted per instruction beside its payload: its leaf, and its part of an envelope. */
    private static final int INSTRUCTION_OVERHEAD_BYTES = 128;

    private CreditCost() {}

    public static int computeCost(Bytes payload) {
        return INSTRUCTION_OVERHEAD_BYTES + payload.getLength();
    }

    public static int computeCost(Envelope envelope) {
        int cost = 0;
        for (int index = 0; index < envelope.getPayloadCount(); index++) {
            cost += INSTRUCTION_OVERHEAD_BYTES + envelope.getPayloadBytes(index);
        }
        return cost;
    }

    public static int computeCost(EntryRun run) {
        return run.getEntryCount() * INSTRUCTION_OVERHEAD_BYTES + run.getPayloadBytes();
    }
}
