package org.nauset.consensus.block;

import java.util.HashMap;
import java.util.Map;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * Bounds what one block takes from each creator. A creator can reveal gc_depth rounds of units at once, and a forker
 * several variants of each. One instance serves one batch. See journal/batch-limit.md.
 */
public final class BatchLimit {
    /** A protocol rule. An honest creator has about one unit in a batch, and about four after a retransmission. */
    public static final long MAX_FULL_UNIT_COUNT = 8;

    private static final class Usage {
        long payloadBytes;
        long envelopeCount;
        long instructionCount;
    }

    private final ProtocolParameters parameters;
    private final Map<Integer, Usage> usageByCreator = new HashMap<>();

    public BatchLimit(ProtocolParameters parameters) {
        this.parameters = parameters;
    }

    /** Call for each of a creator's units, in batch order. Returns false if the block omits the unit's envelopes. */
    public boolean tryAddUnit(AdmittedUnit unit) {
        Usage usage = usageByCreator.computeIfAbsent(unit.getReference().creator(), _ -> new Usage());
        usage.payloadBytes += unit.getPayloadBytes();
        usage.envelopeCount += unit.getEnvelopeCount();
        usage.instructionCount += unit.getInstructionCount();
        return usage.payloadBytes <= MAX_FULL_UNIT_COUNT * parameters.maxUnitBytes()
                && usage.envelopeCount <= MAX_FULL_UNIT_COUNT * parameters.maxUnitEnvelopes()
                && usage.instructionCount <= MAX_FULL_UNIT_COUNT * parameters.maxUnitInstructions();
    }
}
