package org.nauset.client;

import java.util.List;

/**
 * How an instruction's envelope has travelled.
 *
 * @param validatorIndexes the validators to which it was sent, in that order; after many resends, the last ones
 * @param resendCount the transmissions after the first
 * @param creditMillis from the envelope's creation to its first transmission: the wait for a connection, credit and the signature
 * @param clusterMillis from then to the verified receipt
 */
public record Delivery(List<Integer> validatorIndexes, int resendCount, long creditMillis, long clusterMillis) {}
