package org.nauset.consensus.block;

import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.Digest;

/**
 * Stops a validator whose history differs from the one that its peers have certified, so that it never serves both. That
 * takes more than f faults, such as a restore of most validators from backups.
 */
public final class ChainConflicts {
    private ChainConflicts() {}

    /**
     * Checks a verified header against the stored block below it, if there is one. A snapshot skips this link, so backfill
     * must check it. May block on the disk.
     */
    public static void checkStoredPredecessor(BlockArchive archive, BlockHeader header) {
        CertifiedBlock stored = header.height() == 1 ? null : archive.readBlock(header.height() - 1);
        if (stored != null) {
            checkPredecessor(stored.getHeader().computeDigest(), header);
        }
    }

    static void checkPredecessor(Digest ownDigest, BlockHeader header) {
        if (!header.previousDigest().equals(ownDigest)) {
            throw createFailure("certified header=" + header + " does not follow the own headerDigest=" + ownDigest);
        }
    }

    static void checkOwnHeader(BlockHeader built, BlockHeader certified) {
        if (!built.equals(certified)) {
            throw createFailure("own header=" + built + " differs from certified header=" + certified);
        }
    }

    static IllegalStateException createFailure(String evidence) {
        return new IllegalStateException("this validator's chain conflicts with the one that its peers have certified: "
                + evidence + ". Keep its data directory: receipts may exist for both chains");
    }
}
