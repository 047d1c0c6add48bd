package org.nauset.validator.api;

import static org.nauset.validator.api.ReceiptBlock.NO_INDEX;

import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.validator.api.ClientDirectory.ClientState;
import org.nauset.validator.api.fairness.FairExecutor;

/** One GetReceipt call. It answers NOT_FOUND only if this validator is current. Its state lists every final number, also before backfill has ended. */
final class ReceiptQuery {
    /** Bounds the search in memory, which runs on an event loop, to about 1 ms. */
    private static final int MAX_SEARCHED_ENTRY_COUNT = 32_768;

    private final ApiContext context;
    private final BlockFeed feed;
    private final Digest gatewayId;
    private final long sequence;
    private final Supplier<@Nullable ApiError> stalenessCheck;
    private final ResponseStream<ReceiptBatch> responses;
    private final ArchiveMiss miss;
    private final CallStep memoryStep;
    private final CallStep archiveStep;

    /** The gateway's state at a time when sequence was final. Null until a search of the archive has missed. */
    private volatile @Nullable ClientState finalState;

    ReceiptQuery(
            ApiContext context,
            FairExecutor archiveExecutor,
            BlockFeed feed,
            Digest gatewayId,
            long sequence,
            Supplier<@Nullable ApiError> stalenessCheck,
            ResponseStream<ReceiptBatch> responses) {
        this.context = context;
        this.feed = feed;
        this.sequence = sequence;
        this.stalenessCheck = stalenessCheck;
        this.responses = responses;
        CallSession session = responses.getSession();
        this.gatewayId = gatewayId;
        miss = new ArchiveMiss(context);
        memoryStep = new CallStep(context, session.connection().getCallExecutor(), responses, this::searchMemory);
        archiveStep = new CallStep(context, archiveExecutor, responses, this::searchArchive);
    }

    void startQuery() {
        memoryStep.requestStep();
    }

    private void searchMemory() throws RefusalException {
        if (!context.clients().isSequenceFinal(gatewayId, sequence)) {
            checkSequenceMayBeFinal();
        }
        // The entry is final by now, so a later revocation follows it.
        context.checkReaderAccess(responses.getSession());
        if (!feed.getRecentBlocks().searchBlocks(this::trySendRecentReceipt)) {
            archiveStep.requestStep();
        }
    }

    private boolean trySendRecentReceipt(List<ReceiptBlock> blocks) {
        int remainingCount = MAX_SEARCHED_ENTRY_COUNT;
        for (ReceiptBlock block : blocks.reversed()) {
            int index = block.findFirstIndex(gatewayId);
            for (; index != NO_INDEX && remainingCount > 0; index = block.getNextIndex(index), remainingCount--) {
                EntryLeaf leaf = block.getLeaf(index);
                if (leaf.sequence() == sequence && leaf.kind().usesGatewaySequence()) {
                    responses.sendOnlyMessage(block.createBatch()
                            .addProofs(block.createProof(index))
                            .build());
                    return true;
                }
            }
        }
        return false;
    }

    private void searchArchive() throws RefusalException {
        boolean hasExpired = miss.hasExpired();
        ApiError missError = miss.findError();
        BlockArchive archive = context.archive();
        long position = archive.findPositionBySequence(gatewayId, sequence);
        Receipt receipt = ArchiveQueries.findReceipt(archive, position);
        if (receipt != null) {
            responses.sendOnlyMessage(ApiMessages.encodeReceipts(List.of(receipt)));
            return;
        }
        checkSequenceMayBeFinal();
        if (isFreedGap(archive)) {
            throw new RefusalException(
                    ErrorCode.NOT_FOUND, "sequence=" + sequence + " has no entry: the start of a session has freed it");
        }
        RefusalException.throwIfPresent(miss.confirmError(missError, position));
        if (hasExpired) {
            throw new RefusalException(ServiceStatus.createUnavailableError(
                    "the block of sequence=" + sequence + " is not certified yet"));
        }
        memoryStep.scheduleRetry(miss);
    }

    /** True if the archive holds every entry that could have used the final sequence number, and none has. */
    private boolean isFreedGap(BlockArchive archive) {
        ClientState gateway = Objects.requireNonNullElseGet(
                finalState, () -> context.clients().getClient(gatewayId));
        finalState = gateway;
        if (gateway.sessionId().isNone()) {
            return false;
        }
        long lastPosition = archive.findPositionByOrdinal(gatewayId, gateway.nextOrdinal() - 1);
        long lastHeight =
                lastPosition == BlockArchive.NOT_FOUND ? BlockArchive.NOT_FOUND : archive.findHeight(lastPosition);
        // Backfill may add a block during the lookup, and the lookup may discover damage.
        return lastHeight != BlockArchive.NOT_FOUND
                && hasAllBlocks(archive, lastHeight)
                && archive.findPositionBySequence(gatewayId, sequence) == BlockArchive.NOT_FOUND
                && hasAllBlocks(archive, lastHeight);
    }

    private static boolean hasAllBlocks(BlockArchive archive, long lastHeight) {
        return archive.findMissingHeight(1) > lastHeight
                && archive.getFirstRetainedHeight() == 1
                && !archive.hasUnreadableBlocks();
    }

    private void checkSequenceMayBeFinal() throws RefusalException {
        RefusalException.throwIfPresent(stalenessCheck.get());
        if (!context.clients().isSequenceFinal(gatewayId, sequence)) {
            throw new RefusalException(ErrorCode.NOT_FOUND, "sequence=" + sequence + " is not final at this validator");
        }
    }
}
