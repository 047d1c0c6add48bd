package org.nauset.admin.audit;

import java.util.List;
import java.util.stream.Stream;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.unit.ForkProof;

/** One validator's data, from its directories or its API. */
public interface ValidatorSource {
    String getName();

    /** The caller verifies them. */
    List<ForkProof> readForkProofs();

    /** The verified epochs that came with this source's data so far. */
    EpochChain readEpochs();

    /**
     * Its certified headers by ascending height, each checked against the block's entries. Empty blocks may be omitted, except the
     * newest. Close the stream.
     */
    Stream<BlockHeader> readHeaders();
}
