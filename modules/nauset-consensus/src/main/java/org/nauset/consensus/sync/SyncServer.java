package org.nauset.consensus.sync;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.nauset.consensus.context.ServingBudget;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.encoding.Bytes;

/** Answers block and snapshot requests on workers: one waiting request per peer, within a shared budget. */
public final class SyncServer {
    /** Bounds the memory and disk reads that serving takes from ordering. */
    private static final int MAX_OPEN_TASK_COUNT = 2;

    /** What a peer can download from all of its sources together: about eight times the standard load. */
    private static final long DOWNLOAD_BYTES_PER_MILLISECOND = 128 << 10;
    /** A peer is served while it owes less than this. */
    private static final long BURST_BYTES = PeerMessage.SYNC_REPLY_BYTES;

    private static final int PEAK_RATE_FACTOR = 2;
    private static final long POLL_INTERVAL_MILLIS = 20;

    private final CorePorts ports;
    private final BlockArchive archive;
    private final ServingBudget budget;
    /** One account for all peers, so that their bursts do not add up. */
    private final ServingBudget peakBudget;

    private final SnapshotLeases snapshotLeases;

    /** By peer, the action that starts the reply. */
    private final Map<Integer, Runnable> waitingRequests = new LinkedHashMap<>();

    private int openTaskCount;

    /** Encoding megabytes would stall the consensus thread, so the worker does it (journal/flooding.md). */
    public record Reply(PeerMessage message, Bytes encoded, long costBytes) {
        Reply(PeerMessage message, long costBytes) {
            this(message, message.encode(), costBytes);
        }
    }

    public SyncServer(int validatorCount, CorePorts ports) {
        this(validatorCount, computeBytesPerMillisecond(validatorCount), ports);
    }

    public SyncServer(int validatorCount, long bytesPerMillisecond, CorePorts ports) {
        this.ports = ports;
        archive = ports.store().getArchive();

        budget = new ServingBudget(validatorCount, ports.clock(), bytesPerMillisecond, bytesPerMillisecond);
        peakBudget = new ServingBudget(
                1, ports.clock(), PEAK_RATE_FACTOR * bytesPerMillisecond, PEAK_RATE_FACTOR * bytesPerMillisecond);
        // One request may be served at the start of its timeout, and the next at the end of its own.
        snapshotLeases = new SnapshotLeases(
                archive::readNewestSnapshot, 2 * PeerPool.computeContinuationTimeoutMillis(validatorCount));
    }

    public void handleBlockRequest(int peer, BlockRequest request) {
        waitingRequests.put(peer, () -> startReply(peer, () -> readBlocks(archive, request)));
    }

    /** The peer is told that there is no snapshot if it is above maxHeight. */
    public void handleSnapshotRequest(int peer, SnapshotRequest request, long maxHeight) {
        waitingRequests.put(peer, () -> {
            SnapshotReply chunk =
                    snapshotLeases.serveChunk(peer, request, ports.clock().getMonotonicMillis());
            Checkpoint checkpoint = chunk.checkpoint();
            SnapshotReply reply = checkpoint != null && checkpoint.header().height() > maxHeight
                    ? new SnapshotReply(request.requestId(), null, Bytes.EMPTY)
                    : chunk;
            startReply(peer, () -> new Reply(reply, reply.chunk().getLength()));
        });
    }

    /** A peer needs the blocks above this height to continue from the snapshot that it has been served. */
    public long getLowestLeasedHeight() {
        return snapshotLeases.getLowestLeasedHeight();
    }

    /** Starts the requests that the budget allows, the least indebted peer's first. Returns when to call it again. */
    public long serveRequests() {
        long nowMillis = ports.clock().getMonotonicMillis();
        snapshotLeases.expireLeases(nowMillis);
        if (waitingRequests.isEmpty()) {
            return Long.MAX_VALUE;
        }
        for (int peer : waitingRequests.keySet().stream()
                .map(peer -> Map.entry(peer, budget.getDebtBytes(peer)))
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList()) {
            if (openTaskCount < MAX_OPEN_TASK_COUNT
                    && peakBudget.getDebtBytes(0) < BURST_BYTES
                    && budget.getDebtBytes(peer) < BURST_BYTES) {
                Objects.requireNonNull(waitingRequests.remove(peer)).run();
            }
        }
        return waitingRequests.isEmpty() ? Long.MAX_VALUE : nowMillis + POLL_INTERVAL_MILLIS;
    }

    /** How long the request after a full reply waits for the budget while faultBound other peers flood. */
    static long computeMaxWaitMillis(int validatorCount, int faultBound) {
        return (faultBound + 1L) * PeerMessage.SYNC_REPLY_BYTES / computeBytesPerMillisecond(validatorCount);
    }

    static long computeBytesPerMillisecond(int validatorCount) {
        return DOWNLOAD_BYTES_PER_MILLISECOND / Math.clamp(validatorCount - 1, 1, BlockSynchronizer.MAX_DOWNLOADS);
    }

    private void startReply(int peer, Supplier<Reply> task) {
        openTaskCount++;
        ports.tasks().runTask(TaskRunner.Priority.BACKGROUND, task, reply -> {
            openTaskCount--;
            budget.addDebt(peer, reply.costBytes());
            peakBudget.addDebt(0, reply.costBytes());
            ports.network().sendEncoded(peer, reply.message(), reply.encoded());
        });
    }

    /** Whole blocks up to the reply size. Only the first is split, if it alone exceeds that size. */
    public static Reply readBlocks(BlockArchive archive, BlockRequest request) {
        List<BlockReply.Part> parts = new ArrayList<>();
        long replyBytes = 0;
        while (parts.size() < request.blockCount() && replyBytes < PeerMessage.SYNC_REPLY_BYTES) {
            CertifiedBlock block = archive.readBlock(request.firstHeight() + parts.size());
            if (block == null) {
                break;
            }
            BlockReply.Part part = createPart(
                    block,
                    parts.isEmpty()
                            ? Math.min(
                                    request.firstEntryIndex(), block.entries().size())
                            : 0);
            if (parts.isEmpty() || part.entries().size() == block.entries().size()) {
                parts.add(part);
            }
            // Charging each part for the whole block would delay the next part beyond the requester's timeout.
            replyBytes +=
                    Math.min(BlockReply.estimatePartBytes(new BlockReply.Part(block)), PeerMessage.SYNC_REPLY_BYTES);
            replyBytes += part.records().stream()
                    .mapToInt(record -> record.encode().getLength())
                    .sum();
        }
        return new Reply(new BlockReply(request.requestId(), parts), replyBytes);
    }

    private static BlockReply.Part createPart(CertifiedBlock block, int firstEntryIndex) {
        int endIndex = firstEntryIndex;
        for (long partBytes = 0;
                endIndex < block.entries().size() && partBytes < PeerMessage.SYNC_REPLY_BYTES;
                endIndex++) {
            partBytes += block.entries().get(endIndex).getEncodedBytes();
        }
        return new BlockReply.Part(
                block.checkpoint(),
                firstEntryIndex == 0 ? block.batch() : List.of(),
                firstEntryIndex == 0 ? block.records() : List.of(),
                firstEntryIndex == 0 ? block.inboxes().getLengths() : InboxLengths.NONE,
                firstEntryIndex,
                block.entries().subList(firstEntryIndex, endIndex));
    }
}
