package org.nauset.consensus.port;

/**
 * The cluster's load when an own unit is created.
 *
 * @param newEnvelopeCount the envelopes in all units that were admitted for verification since the previous own unit
 * @param mergeDelayMillis how long an envelope should wait for its gateway's next ones
 */
public record ClusterLoad(long newEnvelopeCount, long mergeDelayMillis) {}
