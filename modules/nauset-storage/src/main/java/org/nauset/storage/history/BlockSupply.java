package org.nauset.storage.history;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.log.BlockReader;
import org.nauset.storage.log.BlockRecords.BlockContent;

/** The blocks that this validator can copy to a set of block files without asking a peer. */
interface BlockSupply {
    LongRanges getHeights();

    /** The one of candidateHeights whose file is the most urgent. */
    long chooseHeight(LongRanges candidateHeights);

    /** Returns null, and no longer offers the height, if the block turns out to be unreadable. */
    @Nullable
    BlockContent readBlock(long height, BlockReader<BlockContent> reader);
}
