package org.nauset.client.reader;

import org.nauset.protocol.genesis.ClientIdentity;

/**
 * A gateway or reader, as one validator reports it.
 *
 * @param lowestOpenSequence every lower sequence number is final
 * @param nextOrdinal the number of the client's entries
 */
public record RegisteredClient(ClientIdentity identity, boolean isRevoked, long lowestOpenSequence, long nextOrdinal) {}
