package org.nauset.consensus.port;

/**
 * The cluster's load when an own unit is created.
 *
 * @param newEnvelopeCount the envelopes in all units that were admitted for verification since the previous own unit
 * @param newInstructionCount the instructions in those envelopes
 * @param newPayloadBytes their encoded size
 * @param mergeDelayMillis how long an envelope should wait for its gateway's next ones
 */
public record ClusterLoad(
        long newEnvelopeCount, long newInstructionCount, long newPayloadBytes, long mergeDelayMillis) {}
