package org.nauset.validator.api;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.validator.api.ClientDirectory.ClientState;

/** The lookups behind the unary calls. They may block on the disk. */
final class ArchiveQueries {
    private ArchiveQueries() {}

    /** Returns null if position is NOT_FOUND or its block is not stored. */
    static @Nullable CertifiedBlock findBlock(BlockArchive archive, long position) {
        long height = position == BlockArchive.NOT_FOUND ? BlockArchive.NOT_FOUND : archive.findHeight(position);
        return height == BlockArchive.NOT_FOUND ? null : archive.readBlock(height);
    }

    /** Returns null if position is NOT_FOUND or its block is not stored. */
    static @Nullable Receipt findReceipt(BlockArchive archive, long position) {
        CertifiedBlock block = findBlock(archive, position);
        return block == null
                ? null
                : block.createReceipt((int) (position - block.getHeader().firstPosition()));
    }

    static ClientState findClient(ApiContext context, Digest clientId) throws RefusalException {
        ClientState client = context.clients().findClient(clientId);
        if (client == null) {
            RefusalException.throwIfPresent(context.getStatus().findStalenessError());
            throw new RefusalException(ErrorCode.NOT_FOUND, "clientId=" + clientId + " is not registered");
        }
        return client;
    }

    /**
     * Refuses a revoked reader, unless only the removal of its member has revoked it. A removed member takes REVOKED for the end of its
     * inbox, so a validator that cannot tell the cause of the revocation gives another error.
     */
    static void checkInboxAccess(ApiContext context, CallSession session) throws RefusalException {
        if (!context.isRevoked(session)) {
            return;
        }
        InboxLookup inbox = context.createInboxLookup(session);
        BlockHeader removal = inbox.removalHeader();
        if (removal == null) {
            throw new RefusalException(session.createRevokedError());
        }
        Digest readerId = session.getClientId();
        ClientState reader = context.clients().getClient(readerId);
        // A revocation is its client's last entry. One that still awaits its checkpoint follows every block that is
        // served.
        if (!reader.isRevoked() || context.clients().getMinCertifiedEntryCount(readerId) < reader.nextOrdinal()) {
            return;
        }
        // A block can become visible during the lookup, and the lookup can find a block unreadable.
        boolean hadLaterBlocks = hasBlocksAfter(context, removal);
        long position = context.archive().findPositionByOrdinal(readerId, reader.nextOrdinal() - 1);
        if (position == BlockArchive.NOT_FOUND) {
            RefusalException.throwIfPresent(inbox.findPrunedError(/* newest= */ null, Long.MAX_VALUE));
            if (!hadLaterBlocks || !hasBlocksAfter(context, removal)) {
                throw new RefusalException(
                        ArchiveMiss.createMissingError(context.archive(), "the reader's revocation"));
            }
        }
        if (position < removal.getEndPosition()) {
            throw new RefusalException(session.createRevokedError());
        }
    }

    /** Whether at least one block follows header, and all certified ones are stored. The status lags behind the registry. */
    private static boolean hasBlocksAfter(ApiContext context, BlockHeader header) {
        return context.archive().findMissingHeight(header.height() + 1)
                > Math.max(header.height() + 1, context.getStatus().core().certifiedHeight());
    }
}
