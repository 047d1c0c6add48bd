package org.nauset.consensus.dag;

/** From which peer and at which monotonic time a unit came. An own or replayed unit comes from its creator. */
public record Arrival(int sourcePeer, long receivedMillis) {}
