package org.nauset.gateway.internal.migration;

import org.nauset.protocol.block.Receipt;

/** What the migration needs to know about the cluster's epochs before protocol version 4. No method blocks on the network. */
public interface VerifiedHistory {
    /** Whether the block at height was ordered in a protocol version with tags. */
    boolean hasTags(long height);

    /** Whether the cluster has had tags since it was new, so that no release before 0.3.0 has served on it. */
    boolean hasStartedWithTags();

    /** Whether the genesis is known to have protocol version 4 or later, so that no entry has an earlier format. */
    default boolean hasStartedWithSessions() {
        return false;
    }

    boolean isValidReceipt(Receipt receipt);
}
