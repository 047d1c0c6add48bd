package org.nauset.validator.api;

import static org.nauset.validator.api.ReceiptBlock.NO_INDEX;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.validator.api.ClientDirectory.ClientState;
import org.nauset.validator.api.fairness.FairExecutor;

/**
 * One WatchReceipts call. Receipts come from the live feed and, while the stream is behind, from the recent blocks in
 * memory or from the archive. All pass through {@link #sendReceipts}, which sends only the next ordinal, so the hand-over
 * has no gap and no repeat.
 */
final class ReceiptStream {
    /**
     * Live receipts sent beyond gRPC's 32 KiB flow-control threshold before the stream falls behind: a burst of five
     * blocks for a gateway with 4,000 instructions per second.
     */
    private static final int MAX_EXCESS_BYTES = 512 << 10;

    /**
     * Reading a block costs as much for one receipt as for all, so many streams that replay separately never catch up.
     * A stream therefore reads up to this many consecutive blocks for all that need them, which merges their replays.
     */
    private static final int MAX_SHARED_BLOCKS = 64;

    private final ApiContext context;
    private final BlockFeed feed;
    private final Digest gatewayId;
    private final ResponseStream<ReceiptBatch> responses;
    private final CallStep memoryStep;
    private final CallStep archiveStep;

    // The monitor of this object guards these fields. It is never held during an archive read.
    private long nextOrdinal;
    private long excessBytes;
    private @Nullable ArchiveMiss miss;
    private volatile boolean isBehind;

    // Only archiveStep uses these fields. The end is exclusive.
    private long sharedHeight;
    private long sharedEndHeight;

    ReceiptStream(
            ApiContext context,
            FairExecutor archiveExecutor,
            BlockFeed feed,
            long fromOrdinal,
            ResponseStream<ReceiptBatch> responses) {
        this.context = context;
        this.feed = feed;
        this.responses = responses;
        CallSession session = responses.getSession();
        gatewayId = session.getClientId();
        nextOrdinal = fromOrdinal;
        memoryStep = new CallStep(context, session.connection().getCallExecutor(), responses, this::replayFromMemory);
        archiveStep = new CallStep(context, archiveExecutor, responses, this::replayFromArchive);
    }

    Digest getGatewayId() {
        return gatewayId;
    }

    /** Call when the live feed may have passed receipts by: at the start, after a jump in heights, or for a surplus stream. */
    synchronized void resynchronizeStream() {
        isBehind = true;
        if (!finishCatchUp()) {
            memoryStep.requestStep();
        }
    }

    void handleReady() {
        if (isBehind) {
            memoryStep.requestStep();
        }
    }

    /** The block must already be among the feed's recent ones. */
    void deliverLiveBlock(ReceiptBlock block) {
        int firstIndex = block.findFirstIndex(gatewayId);
        if (firstIndex == NO_INDEX) {
            return;
        }
        synchronized (this) {
            if (responses.isReady()) {
                excessBytes = 0;
            }
            if (excessBytes > MAX_EXCESS_BYTES || block.getLeaf(firstIndex).ordinal() > nextOrdinal) {
                resynchronizeStream();
            } else {
                excessBytes += sendReceipts(block, firstIndex, /* isLive= */ true);
                isBehind = false;
            }
        }
    }

    /** Sends as many receipts as flow control allows, if the stream is behind and needs this block next. */
    boolean tryReplayBlock(ReceiptBlock block) {
        int firstIndex = isBehind ? block.findFirstIndex(gatewayId) : NO_INDEX;
        if (firstIndex == NO_INDEX) {
            return false;
        }
        synchronized (this) {
            return block.getLeaf(firstIndex).ordinal() <= nextOrdinal
                    && sendReceipts(block, firstIndex, /* isLive= */ false) > 0;
        }
    }

    /** Runs on the connection's event loop, so a stream that stops being ready stays so until {@link #handleReady}. */
    private synchronized void replayFromMemory() {
        if (canReplay() && !feed.getRecentBlocks().searchBlocks(this::tryReplayRecentBlocks)) {
            archiveStep.requestStep();
        }
    }

    private boolean canReplay() {
        return isBehind && !finishCatchUp() && responses.isReady();
    }

    /** Returns false if the next receipt is older than blocks. */
    private boolean tryReplayRecentBlocks(List<ReceiptBlock> blocks) {
        boolean hasLaterReceipt = false;
        for (int blockIndex = blocks.size() - 1; blockIndex >= 0; blockIndex--) {
            ReceiptBlock block = blocks.get(blockIndex);
            int firstIndex = block.findFirstIndex(gatewayId);
            if (firstIndex != NO_INDEX && block.getLeaf(firstIndex).ordinal() <= nextOrdinal) {
                for (int index = blockIndex; index < blocks.size() && responses.isReady(); index++) {
                    tryReplayBlock(blocks.get(index));
                }
                isBehind = !responses.isReady();
                return true;
            }
            hasLaterReceipt |= firstIndex != NO_INDEX;
        }
        if (hasLaterReceipt || nextOrdinal < context.clients().getMinCertifiedEntryCount(gatewayId)) {
            return false;
        }
        // An entry of the gateway awaits its checkpoint. Its live block shows whether anything older is missing.
        isBehind = false;
        return true;
    }

    /** Reads one block. */
    private void replayFromArchive() throws RefusalException {
        if (sharedHeight < sharedEndHeight) {
            shareNextBlock();
        } else if (!replayOwnBlock()) {
            return;
        }
        (sharedHeight < sharedEndHeight ? archiveStep : memoryStep).requestStep();
    }

    /** Returns false if the stream has caught up or has to wait. */
    private boolean replayOwnBlock() throws RefusalException {
        long ordinal;
        ArchiveMiss earlierMiss;
        synchronized (this) {
            if (!canReplay()) {
                return false;
            }
            ordinal = nextOrdinal;
            earlierMiss = miss;
        }
        ApiError earlierError = earlierMiss == null ? null : earlierMiss.findError();
        long position = context.archive().findPositionByOrdinal(gatewayId, ordinal);
        CertifiedBlock block = ArchiveQueries.findBlock(context.archive(), position);
        if (block != null) {
            if (feed.shareReplayedBlock(block) > 1) {
                sharedHeight = block.getHeight() + 1;
                sharedEndHeight = Math.min(
                        sharedHeight + MAX_SHARED_BLOCKS, feed.getRecentBlocks().getFirstHeight());
            }
            return true;
        }
        ApiError missError = earlierMiss == null ? null : earlierMiss.confirmError(earlierError, position);
        if (missError != null && missError.equals(earlierError)) {
            missError = ArchiveMiss.addPrunedEndMillis(context.archive(), missError);
        }
        synchronized (this) {
            if (ordinal == nextOrdinal) {
                RefusalException.throwIfPresent(missError);
                miss = miss == null ? new ArchiveMiss(context) : miss;
                memoryStep.scheduleRetry(miss);
            }
            return ordinal != nextOrdinal;
        }
    }

    private void shareNextBlock() {
        CertifiedBlock block = context.archive().readBlock(sharedHeight++);
        if (block == null || (!block.entries().isEmpty() && feed.shareReplayedBlock(block) == 0)) {
            sharedEndHeight = sharedHeight;
        }
    }

    /** The directory reflects each block before the live feed does, so every later receipt will arrive live. */
    private boolean finishCatchUp() {
        ClientState gateway = context.clients().getClient(gatewayId);
        if (nextOrdinal < gateway.nextOrdinal()) {
            return false;
        }
        isBehind = false;
        if (gateway.isRevoked()) {
            responses.completeCall();
        }
        return true;
    }

    /** Sends the block's receipts from nextOrdinal on, and returns their size in bytes. */
    private long sendReceipts(ReceiptBlock block, int firstIndex, boolean isLive) {
        long ordinal = block.getLeaf(firstIndex).ordinal();
        if (ordinal > nextOrdinal) {
            throw new IllegalStateException("ordinal=" + ordinal + "; expected at most nextOrdinal=" + nextOrdinal);
        }
        long sentBytes = 0;
        int lastIndex = firstIndex;
        for (int index = firstIndex; index != NO_INDEX && (isLive || responses.isReady()); ) {
            ReceiptBatch.Builder batch = block.createBatch().setEpoch(context.getNewestEpoch());
            for (; index != NO_INDEX && batch.getProofsCount() < ApiMessages.MAX_BATCH_RECEIPTS; ordinal++) {
                if (ordinal >= nextOrdinal) {
                    batch.addProofs(block.createProof(index));
                }
                lastIndex = index;
                index = block.getNextIndex(index);
            }
            if (ordinal > nextOrdinal) {
                ReceiptBatch message = batch.build();
                responses.sendMessage(message);
                sentBytes += message.getSerializedSize();
                nextOrdinal = ordinal;
                miss = null;
            }
        }
        if (block.getLeaf(lastIndex).kind() == EntryKind.REVOCATION) {
            responses.completeCall();
        }
        return sentBytes;
    }
}
