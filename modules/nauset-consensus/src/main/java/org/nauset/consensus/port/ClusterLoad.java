package org.nauset.consensus.port;

/**
 * The cluster's load when an own unit is created.
 *
 * @param newEnvelopeCount the envelopes in all units that were admitted for verification since the previous own unit
 * @param newInstructionCount the instructions in those envelopes, without copies and those that could add no entry
 * @param newPayloadBytes the envelopes' encoded size
 * @param mergeDelayMillis how long an envelope should wait for its gateway's next ones
 * @param stoppedCreatorCount the validators from which no unit was admitted for a few rounds, at most f
 * @param isUplinkFull true if own envelopes exceed their part of this validator's uplink
 * @param maxTakenBytes the next list takes no further envelope once their content has this size, because the uplink is saturated
 */
public record ClusterLoad(
        long newEnvelopeCount,
        long newInstructionCount,
        long newPayloadBytes,
        long mergeDelayMillis,
        int stoppedCreatorCount,
        boolean isUplinkFull,
        long maxTakenBytes) {
    public ClusterLoad(long newEnvelopeCount, long newInstructionCount, long newPayloadBytes, long mergeDelayMillis) {
        this(newEnvelopeCount, newInstructionCount, newPayloadBytes, mergeDelayMillis, 0, false, Long.MAX_VALUE);
    }

    public ClusterLoad withFullUplink() {
        return new ClusterLoad(
                newEnvelopeCount,
                newInstructionCount,
                newPayloadBytes,
                mergeDelayMillis,
                stoppedCreatorCount,
                true,
                maxTakenBytes);
    }

    public ClusterLoad withMaxTakenBytes(long sizeBytes) {
        return new ClusterLoad(
                newEnvelopeCount,
                newInstructionCount,
                newPayloadBytes,
                mergeDelayMillis,
                stoppedCreatorCount,
                isUplinkFull,
                sizeBytes);
    }
}
