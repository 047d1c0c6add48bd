package org.nauset.consensus.port;

import org.nauset.consensus.crypto.ClusterContext;

/** Called on the consensus thread before each core is created, also the first. */
@FunctionalInterface
public interface EpochListener {
    /**
     * @param committeeIndex the own index in the epoch's committee, or -1
     * @return the decorator of the core, which is used only if the validator votes in this epoch
     */
    CoreDecorator handleEpochStart(ClusterContext cluster, int committeeIndex);
}
