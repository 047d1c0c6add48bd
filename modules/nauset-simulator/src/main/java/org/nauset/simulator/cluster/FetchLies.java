package org.nauset.simulator.cluster;

/**
 * The simulated times from which the liars that aim at fetching send no shares, and no units. Between the two, they complete
 * rounds that only the honest validators together can certify.
 */
public record FetchLies(long shareEndMicros, long unitEndMicros) {}
