package org.nauset.consensus.block;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.CertifiedBlock;

/** What a {@link CertifiedChain} needs from the builder of the heights above it. The defaults are those of a process that builds none. */
interface UncertifiedBlocks {
    /** Returns the block at height if it is built and not yet certified. */
    default CheckpointExchange.@Nullable OpenBlock findBlock(long height) {
        return null;
    }

    /** The height of the replicated state once the running work has ended. */
    default long getFinalStateHeight(long decidedHeight) {
        return decidedHeight;
    }

    /** A snapshot is about to replace the state. */
    default void discardDrafts() {}

    /** A block from a peer has taken the place of all stages. See {@link CertifiedChain#offerFetchedBlock}. */
    default void handleFetchedBlock(CertifiedBlock block, boolean isRecent) {}

    default void handleCertifiedTip(Tip tip) {}
}
