package org.nauset.simulator.inbox;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.InboxProof;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.simulator.cluster.SimulatedProcess;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.validator.api.InboxLookup;

/**
 * What one validator's real store and {@link InboxLookup} answer to GetInboxHead, ReadInbox and GetDirectory.
 *
 * @param error what ends the stream after slices, or null if it would stay open
 * @param storedHeights the validator's readable blocks after the lookups
 * @param logHeights those of storedHeights that are not only in the archive
 */
record InboxReply(
        CertifiedBlock newest,
        @Nullable InboxProof head,
        List<InboxSlice> slices,
        @Nullable ApiError error,
        @Nullable List<KeyPublication> directory,
        LongRanges storedHeights,
        LongRanges logHeights) {
    /** Returns null if the validator is down, paused or without a block, or stops during the request. */
    static @Nullable InboxReply request(
            SimulatedValidator validator, int memberIndex, long fromOrdinal, int maxSliceCount) {
        SimulatedProcess process = validator.findProcess();
        if (process == null || validator.isPaused() || process.findStatus() == null) {
            return null;
        }
        AtomicReference<@Nullable InboxReply> reply = new AtomicReference<>();
        process.runAction(() -> reply.set(read(process, memberIndex, fromOrdinal, maxSliceCount)));
        return process.equals(validator.findProcess()) ? reply.get() : null;
    }

    private static @Nullable InboxReply read(
            SimulatedProcess process, int memberIndex, long fromOrdinal, int maxSliceCount) {
        CertifiedBlock newest = process.readNewestBlock();
        if (newest == null) {
            return null;
        }
        InboxLookup inbox = InboxLookup.create(process.getArchive(), process.getEpochChain(), memberIndex);
        List<InboxSlice> slices = new ArrayList<>();
        ApiError error = null;
        for (long ordinal = fromOrdinal;
                error == null && slices.size() < maxSliceCount && !inbox.isBeyondEnd(newest, ordinal); ) {
            InboxSlice slice = inbox.findSlice(newest, ordinal);
            if (slice == null) {
                error = inbox.findPrunedError(newest, ordinal);
                error = error != null ? error : inbox.createMissError(ordinal);
            } else {
                slices.add(slice);
                ordinal = slice.getEndOrdinal();
            }
        }
        return new InboxReply(
                newest,
                inbox.findHead(newest),
                slices,
                error,
                process.getRegistry().findPublications(newest.getHeader().directoryDigest()),
                process.getArchive().getStoredHeights(),
                process.getArchive().getLogHeights());
    }
}
