package org.nauset.consensus.block;

import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.encoding.Digest;

/** What the next block needs from its predecessor. */
record Tip(long height, Digest headerDigest, long nextPosition) {
    Tip(BlockHeader header) {
        this(header.height(), header.computeDigest(), header.getEndPosition());
    }
}
