package org.nauset.lab.simulation.check;

import java.util.List;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.lab.simulation.engine.InvariantViolation;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;

/** Compares a validator's stored blocks and indexes with the agreed chain. */
public final class ArchiveChecker {
    private ArchiveChecker() {}

    /** True if the archive lacks a block up to lastHeight that backfill must obtain from the cluster's archives. */
    public static boolean hasGap(BlockArchive archive, long lastHeight, List<BlockArchive> clusterArchives) {
        for (long height = archive.findMissingHeight(1);
                height <= lastHeight;
                height = archive.findMissingHeight(height + 1)) {
            if (!isRemovedByRetention(height, clusterArchives)) {
                return true;
            }
        }
        return false;
    }

    /** Checks every retained height up to lastHeight. */
    public static void checkArchive(
            LedgerChecker ledger,
            int validatorIndex,
            BlockArchive archive,
            long lastHeight,
            List<BlockArchive> clusterArchives) {
        for (long height = archive.getFirstRetainedHeight(); height <= lastHeight; height++) {
            if (isRemovedByRetention(height, clusterArchives)) {
                continue;
            }
            CertifiedBlock block = archive.readBlock(height);
            if (block == null || block.getHeight() != height) {
                throw new InvariantViolation(
                        "durable_blocks", "validator=" + validatorIndex + " lacks the block at height=" + height);
            }
            ledger.checkReportedBlock(validatorIndex, block);
            LedgerChecker.checkBlockContent(block);
            if (!block.entries().isEmpty()) {
                checkIndexes(validatorIndex, archive, height, block.entries().getFirst());
                checkIndexes(validatorIndex, archive, height, block.entries().getLast());
            }
        }
    }

    /** True if retention has deleted the block somewhere and no archive holds it. */
    private static boolean isRemovedByRetention(long height, List<BlockArchive> archives) {
        return archives.stream().anyMatch(archive -> height < archive.getFirstRetainedHeight())
                && archives.stream()
                        .allMatch(archive -> height < archive.getFirstRetainedHeight()
                                || archive.findMissingHeight(height) == height);
    }

    private static void checkIndexes(int validatorIndex, BlockArchive archive, long height, Entry entry) {
        long foundHeight = archive.findHeight(entry.position());
        long positionByOrdinal = archive.findPositionByOrdinal(entry.clientId(), entry.ordinal());
        long positionBySequence = entry.kind().isRegistration()
                ? entry.position()
                : archive.findPositionBySequence(entry.clientId(), entry.sequence());
        if (foundHeight != height || positionByOrdinal != entry.position() || positionBySequence != entry.position()) {
            throw new InvariantViolation(
                    "archive_indexes",
                    "validator=%s has height=%s, positionByOrdinal=%s, positionBySequence=%s for %s at height=%s"
                            .formatted(
                                    validatorIndex, foundHeight, positionByOrdinal, positionBySequence, entry, height));
        }
    }
}
