package org.nauset.simulator.check;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxHead;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.storage.StoreSettings;

/**
 * Checks that no history is lost. A block is recoverable if an honest validator still has an intact copy, or would have one
 * had it discarded nothing that it must keep. Every directory that should hold such a block must hold it.
 */
public final class ArchiveChecker {
    /**
     * One running, honest validator.
     *
     * @param dataHeights the intact blocks in the files of its data directory, as read offline; likewise archiveHeights
     * @param keptHeights the blocks that it must still have, according to the simulator's own record
     */
    public record Holder(
            StoreSettings settings,
            BlockArchive blocks,
            LongRanges dataHeights,
            LongRanges archiveHeights,
            LongRanges keptHeights) {
        LongRanges getIntactHeights() {
            return dataHeights.intersect(getRetainedHeights()).unite(archiveHeights);
        }

        /** The heights that belong in the data directory. Files may outlast their removal by retention. */
        LongRanges getRetainedHeights() {
            return settings.retentionBytes() == StoreSettings.UNLIMITED_RETENTION
                    ? LongRanges.from(1)
                    : blocks.getLogHeights();
        }
    }

    private final long lastHeight;
    private final LongRanges recoverableHeights;

    /** @param holders the validators of the newest committee, and those that have just left it */
    public ArchiveChecker(List<Holder> holders, long lastHeight) {
        this.lastHeight = lastHeight;
        recoverableHeights = holders.stream()
                .map(holder -> holder.getIntactHeights().unite(holder.keptHeights()))
                .reduce(LongRanges.EMPTY, LongRanges::unite)
                .intersect(LongRanges.of(1, lastHeight));
    }

    /** Reads nothing through the store, so only the store's own scrub can have found any damage. */
    public @Nullable InvariantViolation findLackingBlocks(Holder holder) {
        LongRanges dataGaps =
                recoverableHeights.intersect(holder.getRetainedHeights()).subtract(holder.dataHeights());
        // The newest file is published once it is complete.
        long lastArchivedHeight = holder.settings().archiveDisk() == null
                ? 0
                : lastHeight - holder.settings().fileBlockCount();
        LongRanges archiveGaps = recoverableHeights
                .intersect(LongRanges.of(1, lastArchivedHeight))
                .subtract(holder.archiveHeights());
        LongRanges unservedHeights = selectServedHeights(holder)
                .subtract(holder.blocks().getStoredHeights().intersect(holder.getIntactHeights()));
        return dataGaps.unite(archiveGaps).unite(unservedHeights).isEmpty()
                ? null
                : new InvariantViolation(
                        "repaired_history",
                        String.format(
                                Locale.ROOT,
                                "validator=%d has dataGaps=%s, archiveGaps=%s, unservedHeights=%s",
                                holder.settings().validatorIndex(),
                                dataGaps,
                                archiveGaps,
                                unservedHeights));
    }

    /** Compares what the store serves, and its indexes, with the agreed chain. */
    public void checkServedBlocks(LedgerChecker ledger, Holder holder) {
        int validatorIndex = holder.settings().validatorIndex();
        for (long height : selectServedHeights(holder)) {
            CertifiedBlock block = holder.blocks().readBlock(height);
            if (block == null || block.getHeight() != height) {
                throw new InvariantViolation(
                        "durable_blocks", "validator=" + validatorIndex + " lacks the block at height=" + height);
            }
            ledger.checkReportedBlock(validatorIndex, block);
            LedgerChecker.checkBlockContent(block);
            checkInboxIndex(validatorIndex, holder.blocks(), block);
            if (!block.entries().isEmpty()) {
                checkIndexes(
                        validatorIndex, holder.blocks(), height, block.entries().getFirst());
                checkIndexes(
                        validatorIndex, holder.blocks(), height, block.entries().getLast());
            }
        }
    }

    private LongRanges selectServedHeights(Holder holder) {
        return recoverableHeights.intersect(LongRanges.from(holder.blocks().getFirstRetainedHeight()));
    }

    private static void checkInboxIndex(int validatorIndex, BlockArchive archive, CertifiedBlock block) {
        for (InboxHead head : block.inboxes().getHeads()) {
            InboxSlice expected = block.findInboxSlice(head.memberIndex(), head.endOrdinal() - 1);
            if (expected != null
                    && !expected.equals(archive.readInboxSlice(head.memberIndex(), head.endOrdinal() - 1))) {
                throw new InvariantViolation(
                        "archive_indexes",
                        "validator=" + validatorIndex + " lacks the entries of " + head + " at height="
                                + block.getHeight());
            }
        }
    }

    private static void checkIndexes(int validatorIndex, BlockArchive archive, long height, Entry entry) {
        long foundHeight = archive.findHeight(entry.position());
        long positionByOrdinal = archive.findPositionByOrdinal(entry.clientId(), entry.ordinal());
        long positionBySequence = entry.kind().usesGatewaySequence()
                ? archive.findPositionBySequence(entry.clientId(), entry.sequence())
                : entry.position();
        if (foundHeight != height || positionByOrdinal != entry.position() || positionBySequence != entry.position()) {
            throw new InvariantViolation(
                    "archive_indexes",
                    "validator=%s has height=%s, positionByOrdinal=%s, positionBySequence=%s for %s at height=%s"
                            .formatted(
                                    validatorIndex, foundHeight, positionByOrdinal, positionBySequence, entry, height));
        }
    }
}
