package org.nauset.consensus.staging;

import com.google.common.primitives.Ints;
import java.util.List;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;

/**
 * What a payload costs every validator.
 *
 * @param sizeBytes its length, or more if it has many short instructions
 */
public record PayloadCost(int sizeBytes, int envelopeCount) {
    /** By default, max_unit_bytes / max_unit_instructions. */
    private static final int MIN_INSTRUCTION_BYTES = 128;

    public PayloadCost(int payloadBytes, int envelopeCount, int instructionCount) {
        this(
                Math.max(payloadBytes, Ints.saturatedCast((long) instructionCount * MIN_INSTRUCTION_BYTES)),
                envelopeCount);
    }

    public static PayloadCost computeForUnit(AdmittedUnit unit) {
        return new PayloadCost(unit.getPayloadBytes(), unit.getEnvelopeCount(), unit.getInstructionCount());
    }

    public static PayloadCost computeForPayload(Bytes encoded, List<Envelope> envelopes) {
        int instructionCount = 0;
        for (Envelope envelope : envelopes) {
            instructionCount += envelope.getPayloadCount();
        }
        return new PayloadCost(encoded.getLength(), envelopes.size(), instructionCount);
    }
}
