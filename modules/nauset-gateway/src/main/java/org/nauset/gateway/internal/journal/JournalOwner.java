package org.nauset.gateway.internal.journal;

/**
 * The gateway key to which a journal belongs.
 *
 * @param name names the cluster and the gateway
 * @param firstOrdinal the ordinal of the key's first instruction
 * @param maxPendingSpan how many numbers above its lowest open one any instance may have signed
 */
public record JournalOwner(String name, long firstOrdinal, int maxPendingSpan) {}
