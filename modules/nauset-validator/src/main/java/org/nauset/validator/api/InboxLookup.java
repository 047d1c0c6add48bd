package org.nauset.validator.api;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.InboxProof;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * What a validator can serve of one member's inbox. Its methods may block on the disk.
 *
 * @param removalHeader the last header that has the inbox, or null unless the member is removed
 */
public record InboxLookup(
        BlockArchive archive, int memberIndex, @Nullable BlockHeader removalHeader) {
    public static InboxLookup create(BlockArchive archive, EpochChain epochs, int memberIndex) {
        return new InboxLookup(archive, memberIndex, epochs.findRemovalHeader(memberIndex));
    }

    /** The inbox's newest head up to the block newest, or null if the block with that head is not stored. */
    public @Nullable InboxProof findHead(CertifiedBlock newest) {
        CertifiedBlock block = removalHeader != null && removalHeader.height() < newest.getHeight()
                ? archive.readBlock(removalHeader.height())
                : newest;
        return block == null ? null : block.createInboxProof(memberIndex);
    }

    /** Whether the inbox is known to have no such ordinal up to the block newest. */
    public boolean isBeyondEnd(CertifiedBlock newest, long ordinal) {
        if (removalHeader == null) {
            return ordinal >= newest.inboxes().getEndOrdinal(memberIndex);
        }
        InboxProof proof = findHead(newest);
        return proof != null && ordinal >= proof.head().endOrdinal();
    }

    /** Whether no block after newest can add to the inbox. */
    public boolean isFinal(CertifiedBlock newest) {
        return removalHeader != null && removalHeader.height() <= newest.getHeight();
    }

    /** The slice that holds ordinal, or null if it is not stored. */
    public @Nullable InboxSlice findSlice(CertifiedBlock newest, long ordinal) {
        InboxSlice slice = newest.findInboxSlice(memberIndex, ordinal);
        return slice != null ? slice : archive.readInboxSlice(memberIndex, ordinal);
    }

    /** Returns null unless retention has deleted the ordinal. */
    public @Nullable ApiError findPrunedError(@Nullable CertifiedBlock newest, long ordinal) {
        if (removalHeader != null && removalHeader.height() < archive.getFirstRetainedHeight()) {
            // The block newest may be the last one with the inbox, and outlast its stored copy.
            InboxProof proof = newest == null ? null : findHead(newest);
            return ArchiveMiss.createPrunedError(archive).toBuilder()
                    .setFirstRetainedOrdinal(proof == null ? 0 : proof.head().endOrdinal())
                    .setMessage("retention has deleted the whole inbox of the removed memberIndex=" + memberIndex)
                    .build();
        }
        CertifiedBlock first =
                archive.getFirstRetainedPosition() == 0 ? null : archive.readBlock(archive.getFirstRetainedHeight());
        return first == null || ordinal >= first.inboxes().getFirstOrdinal(memberIndex)
                ? null
                : createPrunedError(first, "retention has deleted the inbox's entries");
    }

    /** For an ordinal that {@link #findSlice} misses although it is final, and that retention has not deleted. */
    public ApiError createMissError(long ordinal) {
        CertifiedBlock later = ArchiveMiss.findBlockAfterGap(
                archive,
                ordinal,
                block ->
                        isAfterRemoval(block) ? Long.MAX_VALUE : block.inboxes().getFirstOrdinal(memberIndex),
                block ->
                        isAfterRemoval(block) ? Long.MAX_VALUE : block.inboxes().getEndOrdinal(memberIndex));
        return later == null || isAfterRemoval(later)
                ? ArchiveMiss.createMissingError(archive, "ordinal=" + ordinal + " of the inbox")
                : createPrunedError(later, "no peer supplies the inbox's entries that this validator lacks");
    }

    private boolean isAfterRemoval(CertifiedBlock block) {
        return removalHeader != null && block.getHeight() > removalHeader.height();
    }

    private ApiError createPrunedError(CertifiedBlock nextStored, String cause) {
        long firstOrdinal = nextStored.inboxes().getFirstOrdinal(memberIndex);
        return ApiError.newBuilder()
                .setCode(ErrorCode.PRUNED)
                .setMessage(cause + " below firstRetainedOrdinal=" + firstOrdinal)
                .setFirstRetainedPosition(nextStored.getHeader().firstPosition())
                .setFirstRetainedOrdinal(firstOrdinal)
                .build();
    }
}
